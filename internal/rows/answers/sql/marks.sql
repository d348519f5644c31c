{{/* Each query finds the keys that some writes touched, and returns every value that a row with
one of those keys may show. Its first result says whether it could still see all that it needed.
The tables are named in the order in which a branch's reads lock them. */}}

{{/* $1 is the reader, $2 and $3 its layers and their snapshots, $4 its cut of main, and $5 the layers that wrote. */}}
{{define "layers"}}
WITH keys AS MATERIALIZED (
    SELECT {{template "key" .}} FROM {{.Versions}} r WHERE tine_branch = ANY ($5::int8[]) AND {{.Source.Sees "r"}} LIMIT {{.Most}}
)
SELECT NOT tine.fenced($1) AND tine.own_generation($1) IS NULL, {{template "values" .}} FROM keys k, LATERAL (
    SELECT {{template "in versions" .}} FROM {{.Versions}} r WHERE {{template "same" .}} AND {{.Source.Sees "r"}}
{{- if .Private}}
    AND ({{.Source.Cut}} IS NOT NULL)
{{- else}}
    UNION ALL SELECT {{template "in main" .}} FROM {{.Live}} r WHERE {{template "same" .}}
    UNION ALL SELECT {{template "in main" .}} FROM {{.History}} r WHERE {{template "same" .}} AND {{.Source.Kept "r"}}
{{- end}}
    OFFSET 0
) r
{{end}}

{{/* $1 and $2 are branches that keep the history of two cuts of main, which are $3 and $4. */}}
{{define "between"}}
WITH keys AS MATERIALIZED (
    SELECT {{template "key" .}} FROM {{.History}} r
    WHERE {{template "differs" .}}
    LIMIT {{.Most}}
)
SELECT NOT tine.fenced($1) AND NOT tine.fenced($2), {{template "values" .}} FROM keys k, LATERAL (
    SELECT {{template "in main" .}} FROM {{.Live}} r WHERE {{template "same" .}}
    UNION ALL SELECT {{template "in main" .}} FROM {{.History}} r
    WHERE {{template "same" .}} AND tine_to >= least(pg_snapshot_xmin($3), pg_snapshot_xmin($4))
      AND (pg_visible_in_snapshot(tine_from, $3) AND NOT pg_visible_in_snapshot(tine_to, $3)
        OR pg_visible_in_snapshot(tine_from, $4) AND NOT pg_visible_in_snapshot(tine_to, $4))
    OFFSET 0
) r
{{end}}

{{define "differs"}}(true OR EXISTS (SELECT FROM {{.Versions}} v, {{.Live}} l))
      AND tine_to >= least(pg_snapshot_xmin($3::pg_snapshot), pg_snapshot_xmin($4::pg_snapshot))
      AND tine_to < greatest(pg_snapshot_xmax($3), pg_snapshot_xmax($4))
      AND pg_visible_in_snapshot(tine_to, $3) <> pg_visible_in_snapshot(tine_to, $4)
{{- end}}
{{define "key"}}{{range $i, $c := .KeyColumns}}{{if $i}}, {{end}}r.{{$c.Field}}{{end}}{{end}}
{{define "same"}}{{range $i, $c := .KeyColumns}}{{if $i}} AND {{end}}r.{{$c.Field}} {{$c.Equal}} k.{{$c.Field}}{{end}}{{end}}
{{define "in versions"}}true{{range .Watched}}, {{.FromVersion "r"}} AS {{.Field}}{{end}}{{end}}
{{define "in main"}}true{{range .Watched}}, {{.FromMain "r"}} AS {{.Field}}{{end}}{{end}}
{{define "values"}}pg_postmaster_start_time(), 
    -- A long value is not worth its memory, and makes the table count as wholly rewritten.
    CASE WHEN bool_or(false{{range .Watched}} OR octet_length(r.{{.Field}}::text) > {{$.Longest}}{{end}}) THEN {{.Most}} ELSE (SELECT count(*) FROM keys) END
    {{- range .Watched}}, array_agg(r.{{.Field}}::text) FILTER (WHERE octet_length(r.{{.Field}}::text) <= {{$.Longest}}){{end}}{{end}}
