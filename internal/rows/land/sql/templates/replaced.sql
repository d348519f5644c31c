{{/* The text of some columns in the rows that land. See replaced.go. */}}
{{define "landing values"}}
SELECT DISTINCT ARRAY[{{range $i, $c := .Columns}}{{if $i}}, {{end}}CASE num_nulls({{quote .Name}}) WHEN 0 THEN format('%s', {{quote .Name}}) COLLATE "C" END{{end}}]
FROM ({{template "delta" .Landing}}) d, LATERAL ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row WHERE tine_weight > 0
{{end}}
