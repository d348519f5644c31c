{{/* The values of columns that only one side has. See carry.go and returning.go. */}}

{{/* The source's movedRows. The argument is a carryQuery. */}}
{{define "moved rows"}}{{$l := .Landing}}
SELECT {{$l.KeyOf "o"}}, tine_marks,
    CASE WHEN tine_deleted THEN '' ELSE {{digest $l.Rest "o"}} END, CASE WHEN t.tine_weight IS NULL THEN '' ELSE {{digest $l.Rest "t"}} END,
    ARRAY[{{range $i, $c := .Columns}}{{if $i}}, {{end}}{{$l.Text . "t"}}{{end}}]
FROM (SELECT * FROM ({{template "ours" $l}} OFFSET 0) o WHERE tine_marks & 3 > 0) o LEFT JOIN LATERAL ({{template "their row" $l}}) t ON true
{{end}}

{{/* The argument is a successorQuery. */}}
{{define "successors"}}{{$l := .Landing}}
SELECT {{$l.KeyOf "o"}}, 'successor', NULL::json FROM (
    SELECT * FROM ({{template "ours" $l}} OFFSET 0) o
    WHERE CASE WHEN NOT tine_deleted AND tine_marks & 7 {{if .Followed}}= 4{{else}}> 0{{end}} THEN {{template "is our other row" $l}} END OFFSET 0) o,
    LATERAL ({{template "their row" $l}}) t
WHERE {{digest $l.Rest "o"}} <> {{digest $l.Rest "t"}}{{if .Columns}} AND (false {{range .Columns}}
    OR {{if .Literal}}ROW(t.{{.Column.Field}})::text <> ROW(({{.Literal}})::{{.Column.Stored}})::text{{else}}true{{end}}{{end}}){{end}}
{{end}}

{{/* Up to two of the values of the one column of a carryQuery. */}}
{{define "former values"}}
SELECT {{.Landing.Text (index .Columns 0) "t"}} FROM ({{template "rows" .Rows}}) t GROUP BY 1 HAVING sum(tine_weight) > 0 LIMIT 2
{{end}}

{{/* The argument is a stretch of main's. */}}
{{define "no key has changed"}}
SELECT NOT EXISTS (SELECT FROM {{.Rows.Origins}} WHERE {{.Floor.Misses "tine_xid"}} AND tine_after = -2)
{{end}}

{{/* From here on the argument is a landing. The target's rows that do not land, and that either side has written.
     Each has the values that its returning columns should have, and whether those are in doubt. Row b is the source's at its key.
     In a merge, 8 marks a key at which the source may have another row than the base. */}}
{{define "returning rows"}}
WITH written AS MATERIALIZED (
    SELECT *, {{template "marks" .MarksSinceCut}} {{if not .Undo}}| tine_other::int * 8{{end}} AS tine_marks FROM (
        SELECT {{template "key fields" .Theirs}}, bool_or(tine_lands) AS tine_lands, bool_or(tine_other) AS tine_other FROM (
            SELECT {{template "key fields" .Theirs}}, false AS tine_lands, false AS tine_other FROM ({{template "target writes" .}}) later
            UNION ALL SELECT {{template "key fields" .Theirs}}, {{.KeyOf "o"}} <> ALL ({{texts .Staying}}::text[]), tine_marks & 7 > 0 FROM ({{template "ours" .Offered.WithMarks}}) o
        ) keys GROUP BY {{template "key fields" .Theirs}}) o
), departed AS MATERIALIZED (
    SELECT count(*) > 0 AND bool_and(b.tine_weight IS NOT NULL AND tine_marks & 8 = 0 AND (tine_marks & 4 = 0 OR t.tine_weight IS NOT NULL))
        {{- range .Returning}} AND count(DISTINCT ARRAY[{{$.Text .Before "b"}}]) = 1{{end}} AS tine_alike
        {{- range .Returning}}, min({{$.Text .Before "b"}}) AS {{.Field}}{{end}}
    FROM (SELECT * FROM written WHERE tine_marks & 1 > 0) o
    LEFT JOIN LATERAL ({{template "row by key" .Source.KeyedAs .Theirs.Table}}) b ON true LEFT JOIN LATERAL ({{template "their row" .}}) t ON true
    WHERE b.tine_weight IS NOT NULL OR tine_marks & 2 = 0
)
SELECT {{range .Theirs.Columns}}t.{{.Field}}, {{end}}
    {{- range .Returning}}
    CASE WHEN tine_marks & 2 > 0 AND tine_alike THEN departed.{{.Field}}::{{.Stored}} WHEN tine_same THEN ({{$.Text .Before "b"}})::{{.Stored}}
    WHEN tine_marks & 10 > 0 THEN t.{{.Field}} ELSE {{with .Later}}({{.}}){{else}}t.{{.Field}}{{end}}::{{.Stored}} END AS tine_new_{{.Field}},
    {{- end}}
    CASE WHEN tine_marks & 2 > 0 THEN NOT tine_alike OR tine_marks & 4 > 0 AND (false {{range .Returning}} OR {{.IsNotLater (print "departed." .Field)}}{{end}})
    WHEN tine_same THEN tine_marks > 0 AND (false {{range .Returning}} OR {{.IsNotLater ($.Text .Before "b")}}{{end}})
    ELSE false {{range .Returning}}{{if not .Later}} OR true{{end}}{{end}} END AS tine_doubt
FROM departed, (SELECT * FROM written WHERE NOT tine_lands) o CROSS JOIN LATERAL ({{template "their row" .}}) t
LEFT JOIN LATERAL ({{template "row by key" .Source.KeyedAs .Theirs.Table}}) b ON true,
LATERAL (SELECT b.tine_weight IS NOT NULL AND {{if .Undo}}tine_marks & 3 = 0
    {{- else}}tine_marks = 0 AND EXISTS ({{template "row by key" .Base.KeyedAs .Theirs.Table}}){{end}}) identity (tine_same)
{{end}}

{{/* Those of them that the columns' definitions give other values. */}}
{{define "misfilled rows"}}
SELECT * FROM ({{template "returning rows" .}} OFFSET 0) n
WHERE ROW({{range .Returning}}tine_new_{{.Field}}, {{end}} 0)::text <> ROW({{range .Returning}}{{.Field}}, {{end}} 0)::text
{{end}}

{{define "return to main"}}
UPDATE {{template "real table" .}} tine_row SET {{range $i, $c := .Returning}}{{if $i}}, {{end}}{{quote .Name}} = n.tine_new_{{.Field}}{{end}}
FROM ({{template "misfilled rows" .}} OFFSET 0) n WHERE {{template "real key" .}}
{{end}}

{{/* A row that a choice keeps has a version of this transaction's already, which gives way. */}}
{{define "return to a branch"}}
WITH n AS MATERIALIZED (
    SELECT own.tine_ctid, own.tine_from, (
        SELECT jsonb_object_agg(key, value) FROM jsonb_each(own.tine_extra) WHERE key IN ('' {{range .MarkNames}}, '{{.}}'{{end}})) AS tine_marks
        {{- range columns .Theirs.Table}}, o.{{if $.Returns .}}tine_new_{{end}}{{.Field}} AS {{.Field}}{{end}}
    FROM ({{template "misfilled rows" .}}) o LEFT JOIN LATERAL ({{template "their version" .}}) own ON true
), closed AS (
    UPDATE {{.Theirs.Versions}} SET tine_to = pg_current_xact_id()
    WHERE ctid = ANY (ARRAY(SELECT tine_ctid FROM n WHERE tine_from <> pg_current_xact_id())) RETURNING 1
), dropped AS (
    DELETE FROM {{.Theirs.Versions}} WHERE ctid = ANY (ARRAY(SELECT tine_ctid FROM n WHERE tine_from = pg_current_xact_id())) RETURNING 1
)
INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_extra {{range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
SELECT {{.Left.Branch}}, {{extras .Theirs.Table "n"}} || coalesce(tine_marks, '{}') {{range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}}
FROM n WHERE (SELECT count(*) FROM closed) + (SELECT count(*) FROM dropped) >= 0
{{end}}
