{{/* Writing a landing to its target. Each statement's row count is the number of rows that it changed. */}}

{{define "real table"}}{{if not .Theirs.PartitionBy}}ONLY {{end}}{{.Theirs.SQL}}{{end}}

{{define "real key"}}{{range $i, $c := .Theirs.KeyColumns}}{{if $i}} AND {{end}}tine_row.{{quote .Name}} {{.Equal}} n.{{.Field}}{{end}}{{end}}

{{define "insert into main"}}
INSERT INTO {{.Theirs.SQL}} {{with .Writable}}({{names .}}) OVERRIDING SYSTEM VALUE{{end}}
SELECT {{range $i, $c := .Writable}}{{if $i}}, {{end}}n.{{.Field}}{{end}}
{{end}}

{{define "delete"}}
DELETE FROM {{template "real table" .}} tine_row USING ({{template "ours" .}} OFFSET 0) n WHERE n.tine_deleted AND {{template "real key" .}}
{{end}}

{{define "assignments"}}{{range $i, $c := .}}{{if $i}}, {{end}}{{quote .Name}} = n.{{.Field}}{{end}}{{end}}

{{define "update all"}}
UPDATE {{template "real table" .}} tine_row SET {{template "assignments" .Settable}}
FROM ({{template "ours" .}} OFFSET 0) n WHERE NOT n.tine_deleted AND {{template "real key" .}}
{{end}}

{{/* The rows that replace main's, and what each does to the stored columns. See stored.go. */}}
{{define "stored states"}}
SELECT o.*, {{.StoredStates}} AS tine_states FROM ({{template "ours" .}} OFFSET 0) o, LATERAL ({{template "their row" .}}) t WHERE NOT o.tine_deleted
{{end}}

{{/* A row, if one goes and one comes with the same stored value and inputs, which main would not compute. */}}
{{define "recomputed"}}
SELECT '', '', NULL::json FROM (
    SELECT *, min(tine_weight) OVER (PARTITION BY ROW({{range $i, $c := .Values}}{{if $i}}, {{end}}{{.Field}}{{end}})::text) AS tine_least
    FROM (SELECT *, sum(tine_weight) OVER (PARTITION BY tine_key) AS tine_net FROM ({{template "delta" .Landing}}) d) d
    {{if .Spares}}WHERE tine_net <> 0{{end}}) d
WHERE CASE WHEN tine_weight > 0 AND tine_least < 0 THEN (SELECT NOT ({{.Agrees}}) FROM ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row) END LIMIT 1
{{end}}

{{/* A row, if one comes with a stored value that main would not compute, and that no update spares. */}}
{{define "outdated"}}
SELECT '', '', NULL::json FROM (
    SELECT * {{if .Spares}}, min(tine_weight) OVER (PARTITION BY tine_key, ROW({{range $i, $c := .Values}}{{if $i}}, {{end}}{{.Field}}{{end}})::text) AS tine_least{{end}}
    FROM ({{template "delta" .Landing}}) d) d
WHERE CASE WHEN tine_weight > 0 {{if .Spares}}AND tine_least > 0{{end}} THEN (SELECT NOT ({{.Agrees}}) FROM ({{named (columns .Landing.Theirs.Table) "d"}}) tine_row) END LIMIT 1
{{end}}

{{/* An update of all, with some columns spared in some rows. */}}
{{define "update"}}{{if not .Sparing}}{{template "update all" .}}{{else}}
WITH n AS MATERIALIZED ({{template "stored states" .}}), tine_rest AS (
    UPDATE {{template "real table" .}} tine_row SET {{template "assignments" .Settable}}
    FROM n WHERE n.tine_states NOT IN ('' {{range .Sparing}}, '{{.States}}'{{end}}) AND {{template "real key" .}} RETURNING 1)
{{- range $i, $group := .Sparing}}, tine_group{{$i}} AS (
    UPDATE {{template "real table" $}} tine_row SET {{template "assignments" .Set}}
    FROM n WHERE n.tine_states = '{{.States}}' AND {{template "real key" $}} RETURNING 1)
{{- end}}
TABLE tine_rest {{range $i, $group := .Sparing}} UNION ALL TABLE tine_group{{$i}}{{end}}
{{end}}{{end}}

{{define "insert"}}
{{template "insert into main" .}} FROM ({{template "news" .}}) n WHERE NOT n.tine_deleted {{if .Theirs.Key}}AND NOT n.tine_existed{{end}}
{{end}}

{{define "delete all"}}
DELETE FROM {{template "real table" .}} tine_row USING ({{template "ours" .}} OFFSET 0) n WHERE {{template "real key" .}}
{{end}}

{{define "insert all"}}{{template "insert into main" .}} FROM ({{template "news" .}}) n WHERE NOT n.tine_deleted{{end}}

{{/* Several writes as one statement. Each ends in a WHERE clause, which makes it wait for the one before. */}}
{{define "in order"}}
WITH {{$last := 0}}{{range $i, $write := .}}{{if $i}}, {{end}}tine_step{{$i}} AS (
    {{$write}} {{if $i}}AND (SELECT count(*) FROM tine_step{{$last}}) >= 0{{end}} RETURNING 1){{$last = $i}}
{{- end}}
SELECT count(*) FROM tine_step{{$last}}
{{end}}

{{/* The kinds of write that land, as ddl.Events. A ledger does not know which of its changes were updates. */}}
{{define "events"}}
{{- if .Theirs.Key}}
SELECT coalesce(bit_or(CASE WHEN t.tine_weight IS NULL THEN CASE WHEN NOT o.tine_deleted THEN 4 END WHEN o.tine_deleted THEN 8 ELSE 16 END), 0)
FROM ({{template "ours" .}}) o LEFT JOIN LATERAL ({{template "their row" .}}) t ON true
{{- else}}
SELECT CASE events WHEN 12 THEN 28 ELSE events END
FROM (SELECT coalesce(bit_or(CASE WHEN tine_deleted THEN 8 ELSE 4 END), 0) FROM ({{template "ours" .}}) o) found (events)
{{- end}}{{end}}

{{/* Not an equality, which would take tine_to out of the order. */}}
{{define "own history"}}tine_to BETWEEN pg_current_xact_id() AND pg_current_xact_id(){{end}}

{{/* Whether a trigger that the merge has fired has changed a row that is still to land. */}}
{{define "overwrites a trigger"}}
SELECT EXISTS (SELECT FROM ({{template "ours" .}}) o WHERE NOT o.tine_deleted AND EXISTS (
    SELECT {{template "their history" .}} AND {{template "own history"}} {{template "in key order" .}}))
{{end}}

{{/* A row, if a column changes that no UPDATE may set. */}}
{{define "changes identity"}}
SELECT FROM ({{template "ours" .}}) o, LATERAL ({{template "their row" .}}) t WHERE NOT o.tine_deleted
    AND (false {{range .Shared}}{{if eq .Identity "a"}} OR o.{{.Field}} <> t.{{.Field}}{{end}}{{end}}) LIMIT 1
{{end}}

{{/* An update that takes every old row out before it puts any new one in. */}}
{{define "replace"}}
WITH n AS (SELECT * FROM ({{template "news" .}}) n WHERE tine_existed AND NOT tine_deleted),
gone AS (DELETE FROM {{template "real table" .}} tine_row USING n WHERE {{template "real key" .}} RETURNING 1)
{{template "insert into main" .}} FROM n WHERE (SELECT count(*) FROM gone) > 0
{{end}}

{{define "has removals"}}SELECT EXISTS (SELECT FROM ({{template "ours" .}}) o WHERE tine_deleted){{end}}

{{define "remove copies"}}
WITH {{template "removals" .}}, found AS (
    SELECT tine_table, tine_ctid, digest, row_number() OVER (PARTITION BY digest) AS copy
    FROM (SELECT tableoid AS tine_table, ctid AS tine_ctid {{range .Theirs.Columns}}, {{quote .Name}}::{{.Stored}} AS {{.Field}}{{end}}
          FROM {{template "real table" .}}) t, LATERAL (SELECT {{digest (columns .Theirs.Table) "t"}}) d (digest)
    WHERE {{template "is removed" .}}
)
DELETE FROM {{template "real table" .}} tine_row USING found
WHERE found.copy <= ((SELECT copies FROM wanted) ->> found.digest)::int8 AND tine_row.ctid = found.tine_ctid AND tine_row.tableoid = found.tine_table
{{end}}

{{/* Into a branch. A ledger takes every entry, so that each keeps its origin. */}}
{{define "write versions"}}
WITH o AS ({{template "versions" .}}), n AS ({{template "complete" .}}),
{{- if .Theirs.Key}}
closed AS (
    UPDATE {{.Theirs.Versions}} SET tine_to = pg_current_xact_id()
    WHERE ctid = ANY (ARRAY(SELECT t.tine_ctid FROM n o, LATERAL ({{template "their version" .}}) t)) RETURNING 1),
{{- end}}
written AS (
    INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_origin_branch, tine_origin_from, tine_deleted, tine_extra
        {{- range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
    SELECT {{.Left.Branch}}, tine_origin_branch, tine_origin_from, tine_deleted,
        {{if .Theirs.Key}}{{template "marked extras" .}}{{else}}{{.LandingExtras}}{{end}}
        {{- range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}}
    FROM n o {{if .Theirs.Key}}WHERE (SELECT count(*) FROM closed) >= 0{{end}}
)
SELECT count(*) FROM {{if .Theirs.Key}}n WHERE tine_existed OR NOT tine_deleted{{else}}({{template "ours" .}}) net{{end}}
{{end}}

{{/* Takes away the rows that a copy will not replace. A ledger's entries are cancelled under their own origins, so that whatever selects by origin finds neither. */}}
{{define "clear versions"}}
{{- if .Theirs.Key}}
WITH o AS MATERIALIZED (
    SELECT {{template "key fields" .Theirs}} FROM ({{template "rows" .Theirs}}) o WHERE NOT EXISTS ({{template "row by key" .Source.KeyedAs .Theirs.Table}})
), closed AS (
    UPDATE {{.Theirs.Versions}} SET tine_to = pg_current_xact_id()
    WHERE ctid = ANY (ARRAY(SELECT t.tine_ctid FROM o, LATERAL ({{template "their version" .}}) t)) RETURNING 1)
INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_deleted, {{template "key fields" .Theirs}})
SELECT {{.Left.Branch}}, true, * FROM o WHERE (SELECT count(*) FROM closed) >= 0
{{- else}}
INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_origin_branch, tine_origin_from, tine_deleted, tine_extra {{range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
SELECT {{.Left.Branch}}, tine_origin_branch, tine_origin_from, NOT tine_deleted, {{.SettlingExtras "o" "tine_settles"}}
    {{- range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}}
FROM (
    SELECT coalesce(tine_origin_branch, tine_branch) AS tine_origin_branch, coalesce(tine_origin_from, tine_from) AS tine_origin_from, tine_deleted,
        tine_extra -> 'tine_settles' AS tine_settles {{range .Theirs.Columns}}, {{.FromVersion "v"}} AS {{.Field}}{{end}}
    FROM {{.Theirs.Versions}} v WHERE {{.Theirs.Layers.Holds "v"}}) o
{{- end}}{{end}}
