{{/* What a choice does to the rows beside its own. See choices.go. The argument is a landing, unless it says otherwise. */}}

{{/* The rows that may be one update with a row that is left out. So may a deletion and an insertion that
     share a transaction and their other values. The argument is a halvesQuery. */}}
{{define "other halves"}}
WITH changes AS (
    SELECT {{.All.KeyOf "o"}} AS key, o.tine_deleted AS deleted, t.tine_weight IS NOT NULL AS held, o.tine_origin_from AS writer,
        {{.Restated}} -> {{.All.KeyOf "o"}} AS earlier,
        tine_marks & 1 > 0 AS moved, NOT o.tine_deleted AND tine_marks & 2 > 0 AS arrived,
        CASE WHEN o.tine_deleted THEN {{digest .All.Rest "t"}} ELSE {{digest .All.Rest "o"}} END AS rest
    FROM ({{template "ours" .All.WithMarks}} OFFSET 0) o LEFT JOIN LATERAL ({{template "their row" .All}}) t ON true
), left_out AS MATERIALIZED (SELECT * FROM changes WHERE key = ANY ({{texts .Skipped}}))
SELECT key, '', NULL::json FROM changes c WHERE key <> ALL ({{texts .Skipped}}) AND EXISTS (
    SELECT FROM left_out l
    WHERE l.moved AND c.arrived OR l.arrived AND c.moved AND c.held
       OR c.held = c.deleted AND l.deleted <> c.deleted AND l.writer = c.writer AND l.rest = c.rest AND l.key = ANY ({{texts .Chosen}}::text[])
      AND (coalesce(l.earlier, c.earlier) IS NULL OR l.earlier @> (c.earlier -> -1) OR c.earlier @> (l.earlier -> -1)))
{{end}}

{{/* The keys at which ours brings back a row that the target has under another. */}}
{{define "doubled"}}
SELECT {{.KeyOf "o"}}, '', NULL::json FROM (
    SELECT * FROM ({{template "ours" .WithMarks}}) o WHERE {{.KeyOf "o"}} = ANY ({{texts .Overruled}}) OFFSET 0) o
WHERE (NOT tine_deleted OR tine_marks & 1 > 0) AND {{template "marks" .TheirMarks}} & 1 > 0
{{end}}

{{/* Whether a ledger would lose a removal and keep an addition, or the reverse. The argument is a halvesQuery. */}}
{{define "splits an update"}}
SELECT coalesce(bool_or(skipped AND tine_deleted) AND bool_or(NOT skipped AND NOT tine_deleted)
             OR bool_or(skipped AND NOT tine_deleted) AND bool_or(NOT skipped AND tine_deleted), false)
FROM (SELECT tine_deleted, {{.All.KeyOf "o"}} = ANY ({{texts .Chosen}}) AS skipped FROM ({{template "ours" .All}}) o) o
{{end}}

{{/* Whether the merged ledger would have a row that the source lacks, or keep an overruled one that differs only in the target's own columns. */}}
{{define "may be replaced"}}
SELECT EXISTS (SELECT FROM (
    SELECT {{.KeyOf "t"}} AS key, tine_weight AS weight FROM ({{template "rows" .Theirs}}) t
    UNION ALL SELECT {{.KeyOf "o"}}, CASE WHEN tine_deleted THEN -1 ELSE 1 END FROM ({{template "ours" .}}) o
    UNION ALL SELECT {{.KeyOf "o"}}, -tine_weight FROM (SELECT tine_weight {{template "found values" .}} FROM ({{template "rows" .Source}}) r) o
) sides GROUP BY key HAVING sum(weight) > 0 OR sum(weight) = 0 AND key = ANY ({{texts .Gone}}))
{{end}}

{{/* A branch's ledger has taken a second removal of a row, and an addition makes up for that. It travels as the target's own
     if the first was a branch's, and names both removals: whoever has received those does not need it. If that was main's, it takes the second's origin, or main could get it alone.
     If there was none, the row's addition was left out, and no other branch needs it: it takes the origin of a cancellation. */}}
{{define "settle ledger"}}
{{- $branch := "coalesce(v.tine_origin_branch, v.tine_branch)"}}{{$from := "coalesce(v.tine_origin_from, v.tine_from)"}}
WITH removed AS MATERIALIZED (
    SELECT {{.KeyOf "t"}} AS key, tine_writer, tine_stamp, tine_second FROM (
        SELECT {{$branch}} AS tine_writer, {{$from}} AS tine_stamp, v.tine_from = pg_current_xact_id() AS tine_second
            {{- range .Shared}}, {{.FromVersion "v"}} AS {{.Field}}{{end}} FROM {{.Theirs.Versions}} v
        WHERE {{.Theirs.Layers.Holds "v"}} AND v.tine_deleted AND (v.tine_from = pg_current_xact_id() OR NOT {{.Known.Has $branch $from}})
        {{- if .Unknown.HasMain}}
        UNION ALL SELECT 1, h.tine_to, false {{range .Shared}}, {{.FromMain "h"}}{{end}} FROM {{.Theirs.History}} h
        WHERE {{.Unknown.Floor.Misses "h.tine_to"}} AND {{.Theirs.Layers.Main.Sees "h.tine_to"}} AND NOT h.tine_absent
        {{- end}}) t)
INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_origin_branch, tine_origin_from, tine_extra {{range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
SELECT {{.Left.Branch}}, origin.tine_writer, origin.tine_stamp, {{.SettlingExtras "n" "origin.tine_settles"}} {{range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}} FROM (
    SELECT *, {{.KeyOf "t"}} AS tine_key, sum(tine_weight) OVER same AS tine_net, row_number() OVER same AS tine_copy FROM ({{template "rows" .Theirs}}) t
    WHERE {{.KeyOf "t"}} = ANY ({{texts .Gone}}) WINDOW same AS (PARTITION BY {{digest (columns .Theirs.Table) "t"}})
) n, LATERAL (
    SELECT 1, NULL::int8, NULL::xid8, (
        SELECT jsonb_build_array(earlier.tine_writer, earlier.tine_stamp::text, tine_writer, tine_stamp::text) FROM removed WHERE key = n.tine_key AND tine_second LIMIT 1)
    FROM removed earlier WHERE key = n.tine_key AND NOT tine_second AND tine_writer <> 1
    UNION ALL SELECT 2, tine_writer, tine_stamp, NULL FROM removed
    WHERE key = n.tine_key AND tine_second AND EXISTS (SELECT FROM removed WHERE key = n.tine_key AND NOT tine_second)
    UNION ALL SELECT 3, 1, '2', NULL ORDER BY 1 LIMIT 1
) origin (tine_rank, tine_writer, tine_stamp, tine_settles) WHERE tine_copy <= -tine_net
{{end}}

{{/* The removals that the source's entry o names, if it is such an addition. */}}
{{define "settled removals"}}(
    SELECT jsonb_object_agg(concat_ws(' ', tine_writer, tine_stamp, {{digest .Shared "e"}}), tine_settles) FROM (
        SELECT coalesce(v.tine_origin_branch, v.tine_branch) AS tine_writer, coalesce(v.tine_origin_from, v.tine_from) AS tine_stamp,
            v.tine_extra -> 'tine_settles' AS tine_settles {{range .Shared}}, {{$.Value .}} AS {{.Field}}{{end}}
        FROM {{.Ours.Versions}} v WHERE {{.Ours.Layers.Holds "v"}} AND v.tine_extra ? 'tine_settles') e
) -> CASE WHEN NOT o.tine_deleted THEN concat_ws(' ', o.tine_origin_branch, o.tine_origin_from, {{digest .Shared "o"}}) END
{{- end}}
