{{/* What earlier merges have left out. The argument is a landing; see omit.go. */}}

{{/* The keys of ours whose version at a base is not one that both sides started from. */}}
{{define "unshared bases"}}
{{- range $j, $side := .BothSides}}{{range $i, $base := .BaseStretches}}{{if or $i $j}} UNION {{end}}
SELECT {{$.KeyOf "o"}} FROM ({{template "ours" $}}) o, LATERAL ({{template "stamp" $base}}) s
WHERE NOT {{$side.Saw "s.tine_branch" "s.tine_from" "s.tine_origin_branch" "s.tine_origin_from"}}
{{- end}}{{end}}{{end}}
