{{/* What earlier merges have left out. The argument is a landing; see omit.go. */}}

{{/* The keys of ours whose version at a base is not one that both sides started from. */}}
{{define "unshared bases"}}
{{- range $j, $side := .BothSides}}{{range $i, $base := .BaseStretches}}{{if or $i $j}} UNION {{end}}
SELECT {{$.KeyOf "o"}} FROM ({{template "ours" $}}) o, LATERAL ({{template "stamp" $base}}) s
WHERE NOT {{$side.Saw "s.tine_branch" "s.tine_from" "s.tine_origin_branch" "s.tine_origin_from"}}
{{- end}}{{end}}{{end}}

{{/* Up to $1 of the keys that a revert writes, and that another branch's work wrote too. The argument is a foreignQuery. */}}
{{define "foreign writes"}}{{$l := .Landing}}{{$t := $l.Ours.Table}}
SELECT {{$l.KeyOf "o"}} FROM (SELECT DISTINCT {{template "key fields" $t}} {{template "undone writes" $l}}) o WHERE EXISTS (
{{- if eq .Until.Branch 1}}
    SELECT FROM {{$t.History}} h WHERE {{within $t $t "o"}} AND {{.Until.Sees "h.tine_to"}} AND NOT {{.Since.Has "1" "h.tine_to"}} {{historyOrder $t}} OFFSET 0
) OR EXISTS (
    SELECT FROM {{$t.Origins}} m WHERE {{withinOrigins $t $t "o"}} AND {{.Until.Sees "m.tine_xid"}} AND NOT {{.Since.Has "1" "m.tine_xid"}} {{latestOrigin $t}} OFFSET 0
{{- else}}
    SELECT FROM {{$t.Versions}} v WHERE {{same $t "v" $t "o"}} AND v.tine_branch = {{.Until.Branch}}
      AND {{.Until.Sees "v.tine_from"}} AND NOT {{.Since.Has "v.tine_branch" "v.tine_from"}} ORDER BY v.tine_branch, v.tine_to OFFSET 0
{{- end}}) LIMIT $1
{{end}}

{{/* Whether the merge that a branch reverts brought a change of key, or the removal of one of the keys $1 by none of the branches $2. */}}
{{define "undoes a move"}}
SELECT EXISTS (SELECT {{template "undone writes" .}} AND (m.tine_extra ? 'tine_moved' OR m.tine_extra ? 'tine_arrived')) OR EXISTS (
    SELECT FROM (SELECT {{template "key fields" .Ours.Table}} {{template "undone writes" .}} AND tine_deleted AND tine_origin_branch <> ALL ($2::int8[])) o
    WHERE {{.KeyOf "o"}} = ANY ($1::text[]))
{{end}}
