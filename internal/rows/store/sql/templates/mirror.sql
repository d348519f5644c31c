{{/* Copying one table's versions to a mirror. The argument is a shipment. */}}

{{/* For a table with a key, every version of each key that has changed. The home may have
     pruned the very version whose end the mirror has yet to hear of, but never its successor. */}}
{{define "ship versions"}}
COPY (
    SELECT tine_branch + {{.Aside}}, tine.end_in(tine_to, '{{.Until}}') {{range .Fields}}, {{$.Value .}}{{end}} FROM
    {{- if .Replaces}} (SELECT DISTINCT {{range $i, $c := .Table.KeyColumns}}{{if $i}}, {{end}}{{.Field}}{{end}} FROM {{template "written between" .}}) changed,
    LATERAL (
        SELECT * FROM {{.Table.Versions}} v
        WHERE tine_branch IN ({{.Branch}}, {{.Records}}) AND {{same .Table "v" .Table "changed"}} AND pg_visible_in_snapshot(tine_from, '{{.Until}}') OFFSET 0) v
    {{- else}} {{template "written between" .}}{{end}}
) TO STDOUT
{{end}}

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
