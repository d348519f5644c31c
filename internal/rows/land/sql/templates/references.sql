{{/* Rows that a merge would tie to another parent, or take from one that stays. The argument is a referenceQuery. */}}

{{define "cascaded"}}
WITH kept AS MATERIALIZED (
    SELECT * FROM ({{template "touched" .AllParents}}) parent
    WHERE weight < 0 {{if not .Parent.Landing.Declined}}AND tine_key = ANY ({{texts .Parent.Landing.Skipped}}){{end}})
SELECT tine_key, 'child', NULL::json FROM ({{template "touched" .Child}}) child
WHERE weight < 0 AND EXISTS (SELECT FROM kept WHERE true {{range $i, $equal := .Operators}} AND kept.k{{$i}} {{$equal}} child.k{{$i}}{{end}})
{{end}}

{{/* A ledger does not say which of its rows the target has written, so there any will do. */}}
{{define "displaced parents"}}{{$p := .Parents}}{{$key := .Child.Rows.KeyColumns}}
WITH written AS MATERIALIZED (SELECT jsonb_object_agg({{digest $key "w"}}, true) AS keys FROM ({{template "target writes" .Children}}) w)
SELECT {{$p.KeyOf "o"}}, 'parent', NULL::json
FROM (SELECT * FROM ({{template "ours" .Parent.Landing}} OFFSET 0) o WHERE tine_marks > 0 AND NOT tine_deleted) o, LATERAL ({{template "their row" $p}}) t
WHERE {{digest $p.Rest "o"}} <> {{digest $p.Rest "t"}} AND (
    SELECT sum(tine_weight) FROM ({{template "rows" .Child.Rows}}) d
    WHERE {{template "in scope" .Child}} AND (SELECT keys FROM written) ? {{digest $key "d"}}
    {{- range $i, $c := .Child.Columns}} AND o.{{(index $.Parent.Columns $i).Field}}{{collate .Collation}} {{index $.Operators $i}} d.{{.Field}}{{end}}) > 0
{{end}}

{{/* A parent that lands is the source's, whatever the target had. */}}
{{define "strayed children"}}{{$p := .Parents}}
SELECT unnest(tine_keys), 'child', NULL::json FROM (
    SELECT array_agg(tine_key) AS tine_keys {{range $i, $c := .Parent.Columns}}, k{{$i}} AS {{.Field}}{{end}}
    FROM ({{template "touched" .Child}}) child WHERE weight > 0 GROUP BY {{numbered "k" (len .Operators)}} OFFSET 0) child,
    LATERAL (SELECT t.* FROM (SELECT child.*) o, LATERAL ({{template "their row" $p}}) t OFFSET 0) o
WHERE CASE WHEN {{template "marks" $p.TheirMarks}} {{if .Withheld}}| {{template "marks" .WithheldMarks}} {{end}}> 0 THEN EXISTS (
    SELECT FROM (SELECT 1 {{range $p.Rest}}, {{$p.Copied .}} AS {{.Field}}{{end}} FROM ({{template "row by key" $p.Source.KeyedAs $p.Theirs.Table}}) r) r
    WHERE {{digest $p.Rest "r"}} <> {{digest $p.Rest "o"}})
    {{- with .Parent.Landing}} AND {{$p.KeyOf "o"}} NOT IN (SELECT {{$p.KeyOf "o"}} FROM ({{template "ours" .}}) o){{end}} END
{{end}}
