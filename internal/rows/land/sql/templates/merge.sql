{{/* The three sides of one table's merge. The argument is a landing, and columns are named by the target's fields. */}}

{{/* The source's versions that the target has not received. */}}
{{define "versions"}}{{if .Joining}}{{template "joined versions" .}}{{else}}{{template "unjoined versions" .}}{{end}}{{end}}

{{define "unjoined versions"}}
SELECT * FROM (
{{- if .Undo}}{{template "replaced" .}}{{else}}
    SELECT coalesce(v.tine_origin_branch, v.tine_branch) AS tine_origin_branch,
           coalesce(v.tine_origin_from, v.tine_from) AS tine_origin_from, v.tine_deleted
           {{- range .Shared}}, {{$.Value .}} AS {{.Field}}{{end}}
           {{- if .Marks}}, {{template "marks of a version" .PassedMarks}} AS tine_marks{{end}}
    {{template "unreceived versions" .}}
    {{- if .Replaced.Table}} UNION ALL {{template "news of a refilled ledger" .}}
    {{- else if .OnMain.HasMain}} UNION ALL {{template "news of main" .}}{{end}}
    {{- if .Cancels}} UNION ALL {{template "cancellations" .}}{{end}}
{{- end}}
) o {{if .Declined}}WHERE false{{else if .Staying}}WHERE {{.KeyOf "o"}} <> ALL ({{texts .Staying}}){{end}}
{{end}}

{{/* As "news of main", without the first removal of each row that is Replaced. */}}
{{define "news of a refilled ledger"}}
SELECT 1, r.tine_to, NOT r.tine_absent {{template "found values" .}} FROM (
    SELECT *, sum(tine_weight) OVER same AS tine_replaced, count(*) FILTER (WHERE NOT tine_absent) OVER (same ORDER BY tine_order) AS tine_removal
    FROM (
        SELECT tine_to, tine_absent, tine_order, 0 AS tine_weight {{template "main values" .Ours}} FROM {{.Ours.History}} m
        WHERE {{template "is a new entry" .}}
        UNION ALL SELECT NULL, NULL, NULL, * FROM ({{template "rows" .Replaced}}) replaced
    ) o WINDOW same AS (PARTITION BY {{digest (columns .Ours.Table) "o"}})
) r WHERE tine_to IS NOT NULL AND (tine_absent OR tine_removal > tine_replaced)
{{end}}

{{/* Those that branches wrote, but for a ledger's entries that arrive as main's. */}}
{{define "unreceived versions"}}
    FROM {{.Ours.Versions}} v
    WHERE {{.Unreceived.Holds "v"}} {{template "is unshadowed" .Ours}}
      AND ({{.Offers}}{{with .Reopened}} OR {{.Has "v.tine_branch" "v.tine_from"}} AND ({{$.Owed.HasOrigin "v"}} OR {{.HasOrigin "v"}} AND EXISTS (
          SELECT FROM {{$.Ours.Versions}} merged
          WHERE {{same $.Ours.Table "merged" $.Ours.Table "v"}} AND merged.tine_branch = v.tine_branch + {{$.RecordsOffset}} OFFSET 0)){{end}})
      {{- with .Vacated}} AND NOT {{.}}{{end}}
{{- end}}

{{/* What they come to. In a ledger, additions and removals of one row cancel. */}}
{{define "ours"}}
{{- if .Theirs.Key}}{{template "versions" .}}{{else}}
SELECT tine_origin_branch, tine_origin_from, tine_net < 0 AS tine_deleted {{range .Shared}}, {{.Field}}{{end}}
FROM (
    SELECT *, sum(CASE WHEN tine_deleted THEN -1 ELSE 1 END) OVER same AS tine_net, row_number() OVER same AS tine_copy
    FROM ({{template "versions" .}}) o WINDOW same AS (PARTITION BY {{digest .Shared "o"}})
) o WHERE tine_copy <= abs(tine_net)
{{- end}}{{end}}

{{/* Rows o as they would land, and whether they replace rows of the target's. */}}
{{define "complete"}}
SELECT o.tine_origin_branch, o.tine_origin_from, o.tine_deleted, {{.KeyOf "o"}} AS tine_key
    {{- range .Shared}}, o.{{.Field}}{{end}}
    {{- range .Added}}, {{$.Fill .}} AS {{.Field}}{{end}}
{{- if .Theirs.Key}}, t.tine_weight IS NOT NULL AS tine_existed {{if .Marks}}, o.tine_marks{{end}}
FROM o LEFT JOIN LATERAL ({{template "their row" .}}) t ON true
{{- if .Former.Table}} LEFT JOIN LATERAL ({{template "row by key" .Former.KeyedAs .Theirs.Table}}) former ON true{{end}}
{{- else}} FROM o{{end}}
{{end}}

{{define "news"}}WITH o AS NOT MATERIALIZED ({{template "ours" .}}) {{template "complete" .}}{{end}}

{{define "their row"}}{{template "row by key" .Theirs.KeyedAs .Theirs.Table}}{{end}}

{{/* The history of the key of row o, up to the end of a WHERE clause that "in key order" must follow. */}}
{{define "their history"}}FROM {{.Theirs.History}} h WHERE {{within .Theirs.Table .Theirs.Table "o"}}{{end}}

{{define "in key order"}}{{historyOrder .Theirs.Table}} OFFSET 0{{end}}

{{/* The target branch's own current version of the key of row o. */}}
{{define "their version"}}
SELECT t.ctid AS tine_ctid, * FROM {{.Theirs.Versions}} t
WHERE tine_branch = {{.Left.Branch}} AND {{same .Theirs.Table "t" .Theirs.Table "o"}} AND tine_to >= '9223372036854775807' ORDER BY tine_to LIMIT 1
{{end}}

{{define "base row"}}
{{- if .HasBase}}(
    SELECT {{json (columns .Base.Table) "b"}} FROM ({{template "row by key" .Base.KeyedAs .Theirs.Table}}) b)
{{- else if .Theirs.Key}}NULL::json
{{- else}}CASE WHEN o.tine_deleted THEN {{json .Shared "o"}} END{{end}}
{{- end}}

{{define "our row"}}CASE WHEN NOT o.tine_deleted THEN {{json .Shared "o"}} END{{end}}

{{/* The rows that the merge adds to the target and takes from it, weighted as in "rows". */}}
{{define "delta"}}
WITH n AS ({{template "news" .}})
SELECT tine_key, CASE WHEN tine_deleted THEN -1 ELSE 1 END AS tine_weight {{range .Theirs.Columns}}, {{.Field}}{{end}} FROM n
{{- if .Theirs.Key}} WHERE NOT tine_deleted
UNION ALL
SELECT tine_key, -1 {{range .Theirs.Columns}}, t.{{.Field}}{{end}} FROM n o, LATERAL ({{template "their row" .}}) t WHERE tine_existed
{{- end}}{{end}}

{{/* Whether row o was only saved again. JSON alone would take a null in it for a NULL. */}}
{{define "is as at the base"}}
CASE WHEN tine_before::text = ({{template "our row" .}})::text
    THEN (SELECT {{digest (columns .Base.Table) "b"}} FROM ({{template "row by key" .Base.KeyedAs .Theirs.Table}}) b) = {{digest .Shared "o"}} ELSE false END
{{- end}}

{{define "diff"}}
SELECT {{.KeyOf "o"}}, tine_before, {{template "our row" .}}, tine_count FROM (
    SELECT *, count(*) OVER () AS tine_count
    FROM (SELECT *, {{template "base row" .}} AS tine_before FROM ({{template "ours" .}}) o OFFSET 0) o
    WHERE (NOT tine_deleted OR tine_before IS NOT NULL)
    {{- if .HasBase}} AND NOT {{template "is as at the base" .}}{{end}}
    ORDER BY {{range .Theirs.KeyColumns}}{{.Field}}, {{end}} tine_deleted DESC LIMIT $1
) o
{{end}}

{{/* Base, ours and theirs of the keys in $1. */}}
{{define "sides"}}
SELECT {{.KeyOf "o"}}, {{template "base row" .}}, {{template "our row" .}},
    {{if .Theirs.Key}}(SELECT {{json (columns .Theirs.Table) "t"}} FROM ({{template "their row" .}}) t){{else}}NULL::json{{end}}
FROM ({{template "ours" .}}) o WHERE {{.KeyOf "o"}} = ANY ($1::text[])
{{end}}

{{/* The rows of which a ledger has fewer copies than the source removes. */}}
{{define "missing rows"}}
WITH {{template "removals" .}}, held AS (
    SELECT {{digest (columns .Theirs.Table) "t"}} AS digest, sum(tine_weight) AS copies FROM ({{template "rows" .Theirs}}) t
    WHERE {{template "is removed" .}} GROUP BY 1
)
SELECT min(tine_key), '', NULL::json FROM (
    SELECT digest, copies, NULL AS tine_key FROM held
    UNION ALL SELECT {{digest (columns .Theirs.Table) "n"}}, -1, tine_key FROM removed n
) both_sides WHERE EXISTS (SELECT FROM removed) GROUP BY digest HAVING sum(copies) < 0
{{end}}

{{/* The rows that a ledger loses, and how many copies of each. */}}
{{define "removals"}}
removed AS (SELECT * FROM ({{template "news" .}}) n WHERE tine_deleted),
wanted AS (
    SELECT jsonb_object_agg(digest, copies) AS copies
    FROM (SELECT {{digest (columns .Theirs.Table) "n"}} AS digest, count(*) AS copies FROM removed n GROUP BY 1) counted)
{{- end}}

{{define "is removed"}}
{{- with .Indexed}}(t.{{.Field}} = ANY (ARRAY(SELECT {{.Field}} FROM removed)) OR t.{{.Field}} IS NULL) AND {{end -}}
(SELECT copies FROM wanted) ? {{digest (columns .Theirs.Table) "t"}}
{{- end}}

{{/* Up to two of the sets of values that the removed rows had in the target's own columns, in one state of its table. */}}
{{define "removed values"}}{{$from := .From}}{{with $l := .Landing}}
WITH wanted AS (SELECT jsonb_object_agg({{digest .Shared "o"}}, true) AS rows FROM ({{template "ours" .}}) o WHERE tine_deleted)
SELECT DISTINCT own FROM (
    SELECT ARRAY[{{range $i, $c := .Unmatched}}{{if $i}}, {{end}}{{$l.Text . "t"}}{{end}}] AS own, {{digest .Shared "t"}} AS digest, tine_weight
    FROM ({{template "rows" $from}}) t) t
WHERE (SELECT rows FROM wanted) ? digest GROUP BY own, digest HAVING sum(tine_weight) > 0 LIMIT 2
{{end}}{{end}}

{{define "inherited values"}}{{template "removed values" .Removed .Inherited}}{{end}}

{{/* Those that they have now, if that is one set, and main's rows got it when the columns were added. */}}
{{define "only values"}}
SELECT own FROM (SELECT own, count(*) OVER () AS sets FROM ({{template "removed values" .Removed .Theirs}}) held) held WHERE sets = 1
{{- end}}

{{define "first values on a host"}}
{{- template "only values" .}} AND own = ARRAY[{{range $i, $c := .Unmatched}}{{if $i}}, {{end}}(
    SELECT (field -> 'missing' ->> 0) COLLATE "C" FROM tine.copies, jsonb_array_elements(layout -> 'live') field
    WHERE id = {{$.Theirs.ID}} AND field ->> 'name' = '{{.Field}}'){{end}}]
{{end}}

{{define "first values"}}
{{- template "only values" .}} AND own = ARRAY[{{range $i, $c := .Unmatched}}{{if $i}}, {{end}}(
    SELECT array_to_string(leaf.attmissingval, '') COLLATE "C" FROM tine.tables t, pg_attribute root, pg_attribute leaf
    WHERE t.id = {{$.Theirs.ID}} AND root.attrelid = t.relation AND 'c' || root.attnum = '{{.Field}}'
      AND (leaf.attrelid, leaf.attname) = (t.leaves[1], root.attname)){{end}}]
{{end}}

{{/* A number that changes with each of the target's writes, and not when reclaim thins out main's history. That keeps
     the last write of each key, and takes from a ledger only entries that cancel. */}}
{{define "target's state"}}
SELECT coalesce(sum(stamp)::text, '') FROM (
{{- if .Theirs.Key}}
    SELECT hashtextextended(max(tine_stamp)::text, 0) FROM ({{template "target writes" .}}) w GROUP BY tine_branch, {{template "key fields" .Theirs}}
{{- else}}
    SELECT tine_stamp FROM ({{template "target writes" .}}) w
{{- end}}) stamps (stamp)
{{end}}

{{/* The keys that the target has written and the source has not taken in, each with its layer and a stamp. */}}
{{define "target writes"}}
{{- if not .Theirs.Layers.IsMainNow}}
SELECT tine_branch, tine_from::text::int8 AS tine_stamp {{range .Theirs.KeyColumns}}, {{.Field}}{{end}} FROM {{.Theirs.Versions}} t
WHERE {{(.Theirs.Layers.Beyond .Seen.Floors).Holds "t"}}
  AND NOT {{.Saw "t.tine_branch" "t.tine_from" "t.tine_origin_branch" "t.tine_origin_from"}}
{{- if .Unknown.HasMain}} UNION ALL{{end}}{{end}}
{{- if or .Theirs.Layers.IsMainNow .Unknown.HasMain}}
SELECT 1 AS tine_branch, {{if .Theirs.Key}}tine_order{{else}}CASE WHEN tine_absent THEN 1 ELSE -1 END *
    (hashtextextended(ROW({{range $i, $c := .Theirs.Columns}}{{if $i}}, {{end}}{{.FromMain "h"}}{{end}})::text, 0) >> 1){{end}} AS tine_stamp
    {{- range .Theirs.KeyColumns}}, {{.Field}}{{end}} FROM {{.Theirs.History}} h
WHERE {{.Unknown.Floor.Misses "h.tine_to"}} AND {{.Theirs.Layers.Main.Sees "h.tine_to"}} AND h.tine_to <> pg_current_xact_id()
{{- if .Missed}} AND (NOT {{.Seen.Has "1" "h.tine_to"}}{{if .MissesOthers}} OR EXISTS (
    SELECT FROM (SELECT {{range $i, $c := .Theirs.KeyColumns}}{{if $i}}, {{end}}h.{{.Field}}{{end}}) o, LATERAL ({{template "main's stamp" .Unknown}}) s
    WHERE s.tine_from <> pg_current_xact_id() AND NOT {{.Saw "1" "s.tine_from" "s.tine_origin_branch" "s.tine_origin_from"}}){{end}}){{end}}
{{- if .Theirs.Key}} AND NOT EXISTS (
    SELECT FROM {{.Theirs.Origins}} m WHERE {{withinOrigins .Theirs.Table .Theirs.Table "h"}} AND {{.Theirs.Layers.Main.Sees "m.tine_xid"}}
      AND tine_after >= h.tine_order AND {{.Seen.Has "m.tine_origin_branch" "m.tine_origin_from"}} {{latestOrigin .Theirs.Table}} OFFSET 0)
{{- end}}{{end}}{{end}}

{{/* A hash of the values that one side gave its rows, which is empty if there are none. The argument is a columnQuery.
     In a ledger, a value that one row loses and another gains belongs to a row whose other columns changed. */}}
{{define "written values"}}
WITH {{if .Keys}}keys AS (SELECT DISTINCT {{range $i, $c := .After.Rows.KeyColumns}}{{if $i}}, {{end}}{{.Field}}{{end}} FROM ({{.Keys}}) k),{{end}}
net AS (
    SELECT identity, value, sum(weight) AS weight FROM (
    {{- range $i, $side := .Sides}}{{if $i}} UNION ALL{{end}}
        SELECT {{if $.Keys}}{{digest $.After.Identity "o"}}{{else}}{{digest .Identity "t"}}{{end}} AS identity, t.{{.Column.Field}}::text COLLATE "C" AS value, {{if not $i}}-{{end}}tine_weight AS weight
        FROM {{if $.Keys}}keys o, LATERAL ({{template "row by key" .Rows.KeyedAs $.After.Rows.Table}}){{else}}({{template "rows" .Rows}}){{end}} t
    {{- end}}) both_sides GROUP BY 1, 2 HAVING sum(weight) <> 0
)
SELECT coalesce(sum(hashtextextended(concat(identity, value), 0))::text, '') FROM (
    SELECT *, bool_or(weight < 0) OVER (PARTITION BY identity) AS replaces, sum(weight) OVER (PARTITION BY value) > 0 AS gained FROM net) changes
WHERE weight > 0 AND (replaces OR value IS NOT NULL AND value IS DISTINCT FROM ({{.Blank}})::text COLLATE "C" AND ({{.Keyed}} OR gained))
{{end}}

{{/* Whether two tableAts with the same columns hold different rows. */}}
{{define "ledgers differ"}}
SELECT EXISTS (SELECT FROM (
{{- range $i, $side := .}}{{if $i}} UNION ALL{{end}}
    SELECT {{digest (columns .Table) "t"}} AS digest, {{if $i}}-{{end}}tine_weight AS weight FROM ({{template "rows" .}}) t
{{- end}}) both_sides GROUP BY digest HAVING sum(weight) <> 0)
{{end}}

{{/* A transaction's second write of a row leaves no history, so only its values show that a trigger has edited it.
     The origin then ends just before that write, and keeps the row's past. */}}
{{define "disown edits"}}
UPDATE {{.Theirs.Origins}} m SET tine_after = greatest(tine_after - 1, 0) FROM ({{template "ours" .}}) o LEFT JOIN LATERAL ({{template "their row" .}}) t ON true
WHERE {{same .Theirs.Table "m" .Theirs.Table "o"}} AND m.tine_xid = pg_current_xact_id() AND tine_after >= 0
  AND (o.tine_deleted <> (t.tine_weight IS NULL) OR NOT o.tine_deleted AND {{digest .Settable "o"}} <> {{digest .Settable "t"}})
{{end}}

{{/* A count that rises with each row that this session writes to the user's tables. */}}
{{define "rows written"}}
SELECT coalesce(sum(n_tup_ins + n_tup_upd + n_tup_del), 0)::int8 FROM pg_stat_xact_user_tables WHERE schemaname !~ '^tine(_|$)'
{{end}}
