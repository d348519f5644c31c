{{/* The rows of a tableAt, named by field. Each counts tine_weight times: a
     table without a key is a ledger, in which a removal weighs -1. */}}
{{define "rows"}}
{{- if .Layers.IsMainNow}}
SELECT 1 AS tine_weight {{template "main values" .}} FROM {{.Live}} m
{{- else}}
SELECT {{if .Key}}1{{else}}CASE WHEN v.tine_deleted THEN -1 ELSE 1 END{{end}} AS tine_weight
    {{- range .Columns}}, {{.FromVersion "v"}} AS {{.Field}}{{end}}
FROM {{.Versions}} v WHERE {{template "is nearest" .}} {{if .Key}}AND NOT v.tine_deleted{{end}}
{{- if not .Private}}
UNION ALL
SELECT 1 {{template "main values" .}} FROM {{.Live}} m
{{- if .Key}}
WHERE NOT EXISTS (SELECT FROM {{.History}} h WHERE {{within .Table .Table "m"}} AND {{.Layers.Main.Misses "h.tine_to"}} {{historyOrder .Table}} OFFSET 0)
  AND {{template "main shows" .}}
UNION ALL
SELECT 1 {{template "main values" .}} FROM {{.History}} m
WHERE NOT {{.Layers.Main.Sees "m.tine_to"}} AND {{.Layers.Main.Sees "m.tine_from"}} AND NOT m.tine_absent
  AND {{template "main shows" .}}
{{- else}}
UNION ALL
SELECT CASE WHEN m.tine_absent THEN -1 ELSE 1 END {{template "main values" .}} FROM {{.History}} m
WHERE {{.Layers.Main.Misses "m.tine_to"}}
{{- end}}{{end}}{{end}}{{end}}

{{/* The one of those rows that has the key of row o. The argument is a lookup. */}}
{{define "row by key"}}
{{- $o := .Of}}{{with .Rows}}
{{- if .Layers.IsMainNow}}
SELECT 1 AS tine_weight {{template "main values" .}} FROM {{.Live}} m WHERE {{same .Table "m" $o "o"}} LIMIT 1
{{- else}}
SELECT * FROM ((
    SELECT CASE WHEN NOT v.tine_deleted THEN 1 END AS tine_weight {{range .Columns}}, {{.FromVersion "v"}} AS {{.Field}}{{end}}
    FROM {{.Versions}} v WHERE {{same .Table "v" $o "o"}} AND {{.Layers.Holds "v"}} ORDER BY v.tine_branch DESC, v.tine_to DESC LIMIT 1)
{{- if not .Private}}
    UNION ALL (
    SELECT 1 {{range .Columns}}, {{.FromMain "h"}}{{end}} FROM {{.History}} h
    WHERE {{within .Table $o "o"}} AND {{.Layers.Main.Misses "h.tine_to"}} AND {{.Layers.Main.Sees "h.tine_from"}} AND NOT h.tine_absent
    {{historyOrder .Table}} LIMIT 1)
    UNION ALL
    SELECT 1 {{template "main values" .}} FROM {{.Live}} m WHERE {{same .Table "m" $o "o"}} AND NOT EXISTS (
        SELECT FROM {{.History}} h WHERE {{within .Table $o "o"}} AND {{.Layers.Main.Misses "h.tine_to"}} {{historyOrder .Table}} OFFSET 0)
    LIMIT 1
{{- end}}) nearest WHERE tine_weight = 1
{{- end}}{{end}}{{end}}

{{define "main values"}}{{range .Columns}}, {{.FromMain "m"}} AS {{.Field}}{{end}}{{end}}

{{define "main shows"}}
NOT EXISTS (SELECT FROM {{.Versions}} v WHERE {{same .Table "v" .Table "m"}} AND {{.Layers.Holds "v"}} ORDER BY v.tine_branch, v.tine_to OFFSET 0)
{{- end}}

{{/* Whether version v is the one that the layers show. A nearer branch has a greater id. */}}
{{define "is nearest"}}{{.Layers.Holds "v"}}{{template "is unshadowed" .}}{{end}}

{{define "is unshadowed"}}
{{- if and .Key (gt (len .Layers.Branches) 1)}} AND NOT EXISTS (
    SELECT FROM {{.Versions}} nearer
    WHERE {{same .Table "nearer" .Table "v"}} AND nearer.tine_branch > v.tine_branch AND {{.Layers.Holds "nearer"}}
    ORDER BY nearer.tine_branch, nearer.tine_to OFFSET 0)
{{- end}}{{end}}

{{/* The rows of a tableAt, once each and under the user's names. */}}
{{define "plain rows"}}
SELECT {{aliased (columns .Table) "r"}} FROM (
{{- if .Key}}{{template "rows" .}}) r{{else}}
    SELECT *, sum(tine_weight) OVER same AS tine_copies, row_number() OVER same AS tine_copy
    FROM ({{template "rows" .}}) r WINDOW same AS (PARTITION BY {{digest (columns .Table) "r"}})
) r WHERE tine_copy <= tine_copies
{{- end}}{{end}}
