{{/* Joining the columns of rows that both sides changed. The argument is a landing; see combine.go. */}}

{{/* The source's versions, with the values that joined rows take from elsewhere. Those rows have no origin. */}}
{{define "joined versions"}}
SELECT CASE WHEN tine_taken IS NULL THEN tine_origin_branch END AS tine_origin_branch,
       CASE WHEN tine_taken IS NULL THEN tine_origin_from END AS tine_origin_from, tine_deleted {{if .Marks}}, tine_marks{{end}}
       {{- range .Shared}}, CASE WHEN tine_taken ? '{{.Field}}' THEN (tine_taken ->> '{{.Field}}')::{{.Stored}}{{collate .Collation}} ELSE {{.Field}} END AS {{.Field}}{{end}}
FROM (SELECT *, {{.Taken}} -> {{.KeyOf "o"}} AS tine_taken FROM ({{template "unjoined versions" .}}) o OFFSET 0) o
{{end}}

{{define "lock our keys"}}
SELECT FROM ({{template "ours" .}}) o, LATERAL (
    SELECT FROM {{.Theirs.Live}} m WHERE {{same .Theirs.Table "m" .Theirs.Table "o"}} FOR NO KEY UPDATE) locked
{{end}}

{{/* Of each compared row that all three sides have: which columns each side changed, and the target's new values. */}}
{{define "changed columns"}}
SELECT tine_key, json_build_object(
    'replaced', {{template "is our other row" .}} OR {{template "marks" .TheirNetMarks}} > 0,
    'doubted', {{template "marks in doubt" .OurNetMarks.InDoubt}} | {{template "marks in doubt" .TheirMarks.InDoubt}} > 0,
    'ours', ARRAY[{{range $i, $c := .Shared}}{{if $i}}, {{end}}{{$.Changed . "o"}}{{end}}],
    'theirs', ARRAY[{{range $i, $c := .Shared}}{{if $i}}, {{end}}{{$.Changed . "t"}}{{end}}],
    'values', ARRAY[{{range $i, $c := .Shared}}{{if $i}}, {{end}}CASE WHEN {{$.Changed . "t"}} THEN {{$.Text . "t"}} END{{end}}])
FROM (
    SELECT * FROM (SELECT *, {{.KeyOf "o"}} AS tine_key FROM ({{template "ours" .WithMarks}}) o WHERE NOT tine_deleted OFFSET 0) o
    WHERE tine_key = ANY ({{texts .Compared}}) OFFSET 0) o,
{{- range $i, $base := .Bases}}
LATERAL ({{template "row by key" .KeyedAs $.Theirs.Table}}) b{{$i}},
{{- end}}
LATERAL ({{template "their row" .}}) t
{{end}}

{{/* The generated columns of the joined rows. */}}
{{define "generated values"}}
SELECT tine_key, '', json_object(ARRAY[{{range $i, $c := .Generated}}{{if $i}}, {{end}}'{{.Field}}', {{$.Text . "g"}}{{end}}])
FROM (SELECT * FROM ({{template "news" .}}) n WHERE tine_origin_from IS NULL OFFSET 0) n, LATERAL (
    SELECT {{range $i, $c := .Generated}}{{if $i}}, {{end}}({{.Default}})::{{.Stored}} AS {{.Field}}{{end}}
    FROM ({{named (columns .Theirs.Table) "n"}}) tine_row OFFSET 0) g
{{end}}
