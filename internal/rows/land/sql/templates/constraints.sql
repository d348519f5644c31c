{{/* Each query lists the source's keys that would break one constraint, with a detail and the row in their way.
     It adds the merge's delta to the target's rows, so it runs before anything is written. */}}

{{define "check"}}
SELECT tine_key, '', NULL::json FROM ({{template "delta" .Landing}}) d
WHERE tine_weight > 0 AND (SELECT ({{.Scope}}) AND NOT ({{.Expression}}) FROM ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row)
{{end}}

{{define "index keys"}}
SELECT tine_key, tine_weight, tine_keys.* FROM ({{template "delta" .Landing}}) d, LATERAL (
    SELECT {{range $i, $k := .Index.Keys}}{{if $i}}, {{end}}{{.Operand .Expression}}{{collate .Collation}} AS k{{$i}}{{end}}
    FROM ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row WHERE {{.Scope}} OFFSET 0) tine_keys
{{- if not .Index.NullsNotDistinct}} WHERE num_nulls({{numbered "k" (len .Index.Keys)}}) = 0{{end}}
{{end}}

{{define "holders"}}
FROM (SELECT tine_weight, {{aliased (columns .Landing.Theirs.Table) "t"}} FROM ({{template "rows" .Landing.Theirs}}) t) tine_row
WHERE ({{.Scope}}) {{range $i, $k := .Index.Keys}}
  AND ({{.Operand .Expression}}{{collate .Collation}} {{.Operator}} tine_new.k{{$i}}
       {{- if $.Index.NullsNotDistinct}} OR ({{.Expression}}) IS NULL AND tine_new.k{{$i}} IS NULL{{end}})
{{- end}}{{end}}

{{define "unique"}}
SELECT tine_key, '', (SELECT (SELECT row_to_json(j.*) FROM (SELECT {{names (columns .Landing.Theirs.Table)}}) j) {{template "holders" .}} AND tine_weight > 0 LIMIT 1)
FROM (SELECT *, sum(tine_weight) OVER (PARTITION BY {{numbered "k" (len .Index.Keys)}}) AS tine_change FROM ({{template "index keys" .}}) k) tine_new
WHERE CASE WHEN tine_weight > 0 AND tine_change > 0 THEN tine_change + (SELECT coalesce(sum(tine_weight), 0) {{template "holders" .}}) > 1 END
{{end}}

{{/* The row itself is among those that are counted, unless an operator such as <> does not match it. */}}
{{define "exclusion"}}
WITH tine_keys AS ({{template "index keys" .}})
SELECT tine_key, '', NULL::json FROM tine_keys tine_new
WHERE CASE WHEN tine_weight > 0 THEN (SELECT coalesce(sum(tine_weight), 0) {{template "holders" .}}) + (
    SELECT coalesce(sum(other.tine_weight), 0) FROM tine_keys other
    WHERE true {{range $i, $k := .Index.Keys}} AND other.k{{$i}} {{.Operator}} tine_new.k{{$i}}{{end}})
    > (true {{- if .Index.Excludes}}{{range $i, $k := .Index.Keys}} AND tine_new.k{{$i}} {{.Operator}} tine_new.k{{$i}}{{end}}{{end}})::int END
{{end}}

{{/* The values of one end of a foreign key that the merge adds or removes. */}}
{{define "touched"}}
SELECT {{.IsChild}} AS is_child, tine_key, sum(tine_weight) AS weight
    {{- range $i, $c := .Columns}}, d.{{.Field}}{{.Referring (index $.Referenced $i)}}{{collate (index $.Referenced $i).Collation}} AS k{{$i}}{{end}}
FROM ({{template "delta" .Landing}}) d WHERE {{template "in scope" .}}
GROUP BY tine_key {{range .Columns}}, d.{{.Field}}{{end}} HAVING sum(tine_weight) <> 0
{{end}}

{{define "in scope"}}{{if .Scope}}(SELECT {{.Scope}} FROM ({{named (columns .Rows.Table) "d"}}) tine_row){{else}}true{{end}}{{end}}

{{/* On main, a parent that is found stays locked, as PostgreSQL's own check would leave it. */}}
{{define "foreign key"}}
SELECT tine_key, CASE WHEN is_child THEN 'child' ELSE 'parent' END, NULL::json FROM (
    SELECT *, coalesce(sum(weight) FILTER (WHERE is_child) OVER same, 0) AS children,
              coalesce(sum(weight) FILTER (WHERE NOT is_child) OVER same, 0) AS parents
    FROM ({{if .Child.Landing}}{{template "touched" .Child}}{{end}}
          {{- if and .Child.Landing .Parent.Landing}} UNION ALL {{end}}
          {{- if .Parent.Landing}}{{template "touched" .Parent}}{{end}}) touched
    WHERE num_nulls({{numbered "k" (len .Operators)}}) = 0
    WINDOW same AS (PARTITION BY {{numbered "k" (len .Operators)}})
) tine_new
WHERE CASE WHEN is_child <> (weight > 0) OR parents > 0 THEN false
WHEN parents + (SELECT coalesce(sum(tine_weight), 0) FROM (
{{- if .Parent.IsBranchsKey}}
    SELECT tine_weight FROM (SELECT {{range $i, $c := .Parent.Columns}}{{if $i}}, {{end}}tine_new.k{{$i}} AS {{.Field}}{{end}}) o,
        LATERAL ({{template "row by key" .Parent.Rows.KeyedAs .Parent.Rows.Table}}) d WHERE {{template "in scope" .Parent}}
{{- else}}
    SELECT tine_weight FROM ({{template "rows" .Parent.Rows}}) d WHERE {{template "in scope" .Parent}}
    {{- range $i, $c := .Parent.Columns}} AND d.{{.Field}} {{index $.Equalities $i}} tine_new.k{{$i}}{{end}}
    {{if .Parent.Rows.Layers.IsMainNow}}FOR KEY SHARE{{end}}
{{- end}}) found) > 0 THEN false
{{- with .Sparing}}
WHEN is_child AND (SELECT coalesce(sum(tine_weight), 0) FROM ({{template "rows" .Rows}}) d WHERE true
    {{- range $i, $c := .Columns}} AND d.{{.Field}} {{index $.Equalities $i}} tine_new.k{{$i}}{{end}}) <= 0 THEN false
{{- end}}
ELSE children + (
    SELECT coalesce(sum(tine_weight), 0) FROM ({{template "rows" .Child.Rows}}) d WHERE {{template "in scope" .Child}}
    {{- range $i, $c := .Child.Columns}} AND tine_new.k{{$i}}{{collate .Collation}} {{index $.Operators $i}} d.{{.Field}}{{.Referring (index $.Parent.Columns $i)}}{{end}}) > 0 END
{{end}}

{{/* Locks main's rows whose referenced values go, so that no child can appear after the check. */}}
{{define "lock parents"}}
SELECT count(*) FROM ({{template "touched" .Parent}}) tine_new, LATERAL (
    SELECT FROM {{.Parent.Rows.Live}} d
    WHERE tine_new.weight < 0 {{range $i, $c := .Parent.Columns}} AND d.{{.Field}} {{index $.Equalities $i}} tine_new.k{{$i}}{{end}} FOR UPDATE) locked
{{end}}
