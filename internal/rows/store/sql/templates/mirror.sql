{{/* Copying one table's versions to mirrors. The argument is a shipment, or for the first a list of those that differ only in whose they are. */}}

{{/* For a table with a key, every version of each key that has changed. The home may have
     pruned the very version whose end the mirror has yet to hear of, but never its successor. */}}
{{define "ship versions"}}
{{- $s := index . 0}}
COPY (
    SELECT v.* FROM (VALUES {{range $i, $m := .}}{{if $i}}, {{end}}({{.Branch}}::int8, {{.Records}}::int8, '{{.Since}}'::pg_snapshot, '{{.Until}}'::pg_snapshot){{end}})
        m (own, records, since, until),
    LATERAL (
        SELECT tine_branch + {{$s.Aside}}, tine.end_in(tine_to, m.until) {{range $s.Fields}}, {{$s.Value .}}{{end}} FROM
        {{- if $s.Replaces}} (SELECT DISTINCT {{range $i, $c := $s.Table.KeyColumns}}{{if $i}}, {{end}}{{.Field}}{{end}} FROM {{template "written by m" $s}}) changed,
        LATERAL (
            SELECT * FROM {{$s.Table.Versions}} v
            WHERE tine_branch IN (m.own, m.records) AND {{same $s.Table "v" $s.Table "changed"}} AND pg_visible_in_snapshot(tine_from, m.until) OFFSET 0) v
        {{- else}} {{template "written by m" $s}}{{end}} OFFSET 0) v
) TO STDOUT
{{end}}

{{define "written by m"}}{{.Table.Versions}} v WHERE tine_branch IN (m.own, m.records) AND tine.is_between(tine_from, m.since, m.until){{end}}

{{define "written between"}}{{.Table.Versions}} v WHERE tine_branch IN ({{.Branch}}, {{.Records}}) AND tine.is_between(tine_from, '{{.Since}}', '{{.Until}}'){{end}}

{{define "receive versions"}}
COPY {{.Table.Versions}} (tine_branch, tine_to {{range .Fields}}, {{.}}{{end}}) FROM STDIN
{{end}}

{{define "replace versions"}}
DELETE FROM {{.Table.Versions}} WHERE ctid = ANY (ARRAY(
    SELECT was.ctid FROM {{.Table.Versions}} n, LATERAL (
        SELECT ctid FROM {{.Table.Versions}} v WHERE v.tine_branch IN ({{.Branch}}, {{.Records}}) AND {{same .Table "v" .Table "n"}} OFFSET 0) was
    WHERE n.tine_branch = {{.Branch}} + {{.Aside}}));
UPDATE {{.Table.Versions}} SET tine_branch = tine_branch - {{.Aside}} WHERE tine_branch IN ({{.Branch}} + {{.Aside}}, {{.Records}} + {{.Aside}})
{{end}}
