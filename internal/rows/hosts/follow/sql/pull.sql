{{/* Spans of the transactions that this snapshot sees and snapshot $1 does not. Naming
     those that were open keeps a long transaction from widening every later search. */}}
{{define "spans"}}WITH spans (low, high) AS MATERIALIZED (
    SELECT pg_snapshot_xmax($1::text::pg_snapshot), pg_snapshot_xmax(pg_current_snapshot())
    UNION ALL
    SELECT x, x FROM pg_snapshot_xip($1::pg_snapshot) x WHERE pg_visible_in_snapshot(x, pg_current_snapshot()))
{{- end}}

{{/* The rows of a table that they wrote. Sorting is off, so the order leaves the planner one index. */}}
{{define "new"}}spans, LATERAL (SELECT * FROM {{.}} WHERE tine_to BETWEEN low AND high ORDER BY tine_to OFFSET 0) h{{end}}
{{define "new history"}}{{template "new" printf "tine_rows.h%d" .ID}}{{end}}

{{/* On main: which tables have been written. */}}
{{define "written"}}
{{template "spans"}}
SELECT array_remove(ARRAY[{{range .}}{{if not .Announced}}
    (SELECT {{.ID}} FROM {{template "new history" .}} LIMIT 1),{{end}}{{end}}
    NULL]::int8[], NULL) || ARRAY(SELECT DISTINCT side FROM {{template "new" "tine.writes"}})
{{end}}

{{define "history row"}}ROW({{list .History "h.@"}})::text{{end}}

{{/* On main: each new row of the history, and what its key holds now. */}}
{{define "fetch"}}
{{template "spans"}}
SELECT {{template "history row" .}}, (SELECT ROW(h.tine_to {{each .Live ", l.@"}})::text FROM tine_rows.l{{.ID}} l WHERE {{.SameKey "l" "h"}})
FROM {{template "new history" .}} LIMIT $2
{{end}}

{{define "backlog"}}{{template "spans"}} SELECT count(*) FROM (SELECT FROM {{template "new history" .}} LIMIT $2) some_rows{{end}}

{{/* On a host. A row's tine_xmin is no less than the id of the transaction that wrote it last.
     The plan may date from when the table was empty, so no join is left to the planner. */}}
{{define "apply"}}
WITH pulled AS MATERIALIZED (
    SELECT past::tine_rows.h{{.ID}} AS h, now::tine_main.t{{.ID}} AS t, now IS NULL AS gone FROM unnest($1::text[], $2::text[]) u (past, now)
), history AS (
    INSERT INTO tine_rows.h{{.ID}} SELECT (h).* FROM pulled WHERE {{.Vetted "(h)"}} AND {{.Vetted "(t)"}}
), deleted AS (
    DELETE FROM tine_main.t{{.ID}} WHERE ctid = ANY (ARRAY(
        SELECT found.ctid FROM pulled p, LATERAL (SELECT ctid FROM tine_main.t{{.ID}} l WHERE {{.SameKey "l" "(p.h)"}} OFFSET 0) found WHERE gone))
)
INSERT INTO tine_main.t{{.ID}} AS l
SELECT DISTINCT ON ({{list .Key "(t).@"}}) (t).* FROM pulled WHERE NOT gone ORDER BY {{list .Key "(t).@"}}, (t).tine_xmin DESC
ON CONFLICT ({{list .Key "@"}}) DO UPDATE SET tine_xmin = greatest(l.tine_xmin, excluded.tine_xmin) {{each .Live ", @ = excluded.@"}}
{{end}}

{{/* Where the rows that merges wrote came from. A merge between two branches reads that on its target's home. */}}
{{define "fetch origins"}}
{{template "spans"}}
SELECT ROW(m.*)::text, NULL FROM spans, LATERAL (
    SELECT * FROM tine_rows.o{{.ID}} WHERE tine_xid BETWEEN low AND high ORDER BY tine_xid OFFSET 0) m
{{end}}

{{define "add origins"}}INSERT INTO tine_rows.o{{.ID}} SELECT * FROM unnest($1::text[]::tine_rows.o{{.ID}}[]){{end}}

{{/* A table with no key is followed by its ledger alone: first the rows added ($2), then those removed.
     The digest leaves out trailing NULLs, so that most new columns do not change it. */}}
{{define "digest"}}sha256(textsend(rtrim(ROW({{.}})::text, ',)'))){{end}}

{{define "fetch ledger"}}
{{template "spans"}}
SELECT {{template "history row" .}}, NULL FROM {{template "new history" .}} WHERE h.tine_absent = $2 LIMIT $3
{{end}}

{{define "add to ledger"}}
WITH h AS (INSERT INTO tine_rows.h{{.ID}} SELECT * FROM unnest($1::text[]::tine_rows.h{{.ID}}[]) RETURNING *)
INSERT INTO tine_main.t{{.ID}} SELECT {{template "digest" (list .Live "h.@")}} {{each .Live ", h.@"}} FROM h WHERE {{.Vetted "h"}}
{{end}}

{{define "remove from ledger"}}
WITH h AS (INSERT INTO tine_rows.h{{.ID}} SELECT * FROM unnest($1::text[]::tine_rows.h{{.ID}}[]) RETURNING *)
DELETE FROM tine_main.t{{.ID}} WHERE ctid = ANY (ARRAY(
    SELECT found.ctid FROM (SELECT {{template "digest" (list .Live "h.@")}}, count(*) FROM h GROUP BY 1) removed (digest, copies),
    LATERAL (SELECT ctid FROM tine_main.t{{.ID}} WHERE tine_digest = digest LIMIT copies) found))
{{end}}

{{/* On main: the latest transaction that a row's xmin can mean. That is too late for a row that is billions of transactions old, which does no
     harm. It spares "finish copy" the rewriting of each row that has history, which is all of them after a load. */}}
{{define "writer"}}greatest({{template "next xid"}} - (({{template "next xid"}} - tine_xmin::text::int8) & 4294967295), 0){{end}}
{{define "next xid"}}(SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8){{end}}

{{/* These three take a cargo. */}}
{{define "live rows"}}SELECT {{if not .Key}}{{template "digest" (list .Live "@")}}{{else if .Dated}}tine_xmin{{else}}{{template "writer"}}{{end}} {{each .Live ", @"}} FROM tine_rows.l{{.ID}}{{end}}

{{define "copy live"}}
COPY ({{template "live rows" .}} {{if .Lost}}WHERE false{{else if .End}}WHERE tine_ctid >= '({{.First}},0)' AND tine_ctid < '({{.End}},0)'{{end}}) TO STDOUT
{{end}}

{{define "finish copy"}}
{{- if and .Key (not .Dated)}}
UPDATE tine_main.t{{.ID}} l SET tine_xmin = h.tine_to
FROM (SELECT {{list .Key "@"}}, max(tine_to) AS tine_to FROM tine_rows.h{{.ID}} GROUP BY {{list .Key "@"}}) h WHERE {{.SameKey "l" "h"}} AND l.tine_xmin < h.tine_to;
{{- end}}
SELECT tine.create_indexes({{.ID}}, NULL);
ANALYZE tine_main.t{{.ID}}, tine_rows.h{{.ID}}
{{end}}

{{define "vet copy"}}
{{- if ne (.Vetted "r") "true"}}
SELECT count(*) FROM tine_main.t{{.ID}} r WHERE {{.Vetted "r"}};
SELECT count(*) FROM tine_rows.h{{.ID}} r WHERE {{.Vetted "r"}}
{{- end}}
{{end}}
