{{/* The rows of a query like "diff", without any text that is longer than $2 by itself, and whether each has lost one. */}}
{{define "bounded changes"}}
SELECT CASE WHEN octet_length(key) > $2 THEN left(key, 1024) || '...' ELSE key END,
    CASE WHEN octet_length(before::text) > $2 THEN '{}' ELSE before END, CASE WHEN octet_length(after::text) > $2 THEN '{}' ELSE after END,
    greatest(octet_length(key), octet_length(before::text), octet_length(after::text)) > $2, total
FROM ({{.}}) changes (key, before, after, total)
{{end}}

{{/* How many of the rows of the first table the second lacks: by key if both have one, and else by number. The argument is a pair of tableAts. */}}
{{define "rows lost"}}
{{- $keyed := and (index . 0).Key (index . 1).Key}}
SELECT coalesce(sum(lost), 0)::int8 FROM (
    SELECT greatest(sum(weight), 0) AS lost FROM ({{range $i, $side := .}}{{if $i}} UNION ALL{{end}}
        SELECT {{if $keyed}}{{digest .KeyColumns "r"}}{{else}}''{{end}} AS key, {{if $i}}-{{end}}tine_weight AS weight FROM ({{template "rows" .}}) r
    {{- end}}) sides GROUP BY key) keys
{{end}}
