{{/* The text of some columns in the rows that land, in those that the target has written, and in all that it has. See replaced.go. */}}
{{define "landing values"}}{{template "distinct values" .}} FROM ({{template "delta" .Landing}}) d, {{template "that are added" .}}{{end}}

{{/* A ledger does not say which those are. */}}
{{define "target's values"}}{{template "distinct values" .}} FROM {{with .Landing}}
{{- if .Theirs.Key}}({{template "target writes" .}}) o, LATERAL ({{template "their row" .}}){{else}}(
    SELECT * FROM (SELECT *, sum(tine_weight) OVER (PARTITION BY {{digest (columns .Theirs.Table) "t"}}) AS tine_net FROM ({{template "rows" .Theirs}}) t) t WHERE tine_net > 0)
{{- end}}{{end}} d, {{template "that are added" .}}
{{end}}

{{define "all values"}}{{template "distinct values" .}} FROM ({{template "plain rows" .Landing.Theirs}}) tine_row{{end}}

{{define "distinct values"}}
SELECT DISTINCT ARRAY[{{range $i, $c := .Columns}}{{if $i}}, {{end}}CASE num_nulls(tine_row.{{quote .Name}}) WHEN 0 THEN format('%s', tine_row.{{quote .Name}}) COLLATE "C" END{{end}}]
{{- end}}

{{define "that are added"}}LATERAL ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row WHERE d.tine_weight > 0{{end}}
