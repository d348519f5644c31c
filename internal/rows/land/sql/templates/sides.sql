{{/* What a merge reads beyond its source's own versions: main's writes, and what another merge replaced. The argument is a landing, unless it says otherwise. */}}

{{define "key fields"}}{{range $i, $c := .KeyColumns}}{{if $i}}, {{end}}{{.Field}}{{end}}{{end}}

{{/* The keys, or a ledger's entries, that main wrote after Floor and by the cut that Rows has of it. The argument is a stretch. */}}
{{define "main's keys"}}
{{- $main := .Rows.Layers.Main}}
SELECT {{template "key fields" .Rows}} FROM {{.Rows.History}} WHERE {{.Floor.Misses "tine_to"}} AND {{$main.Sees "tine_to"}}
{{- if .Rows.Key}}
UNION SELECT {{template "key fields" .Rows}} FROM {{.Rows.Origins}} WHERE {{.Floor.Misses "tine_xid"}} AND {{$main.Sees "tine_xid"}} AND tine_after >= -1
{{- end}}{{end}}

{{/* The keys of "main's keys", or in a copy all, with what one pass over main's writes tells of each. That spares most of them further searches.
     tine_latest is the order and the transaction of its last write. Only one that tine_has_origin can have another stamp than that,
     and only one that tine_has_marks any of "marks of main". The argument is a landing. */}}
{{define "main's writes"}}{{$main := .OnMain}}{{$cut := $main.Rows.Layers.Main}}
SELECT {{template "key fields" .Ours}}, max(tine_write) AS tine_latest, coalesce(max(tine_after) >= 0, false) AS tine_has_origin,
    min(tine_after) < -1 OR max(tine_write[1]) FILTER (WHERE tine_absent) > min(tine_write[1]) AS tine_has_marks
FROM (
    SELECT {{template "key fields" .Ours}}, ARRAY[tine_order, tine_to::text::int8] AS tine_write, tine_absent, -1::int8 AS tine_after
    FROM {{.Ours.History}} WHERE {{$main.Floor.Misses "tine_to"}} AND {{$cut.Sees "tine_to"}}
    UNION ALL SELECT {{template "key fields" .Ours}}, NULL, NULL, tine_after
    FROM {{.Ours.Origins}} WHERE {{$main.Floor.Misses "tine_xid"}} AND {{$cut.Sees "tine_xid"}}
    {{- if .Copies}}
    UNION ALL SELECT {{template "key fields" .Ours}}, NULL, NULL, -1 FROM ({{template "rows" $main.Rows}}) r
    {{- end}}
    OFFSET 0) writes
GROUP BY {{template "key fields" .Ours}} HAVING max(tine_after) >= -1
{{- end}}

{{/* The stamp and origin of the last of those writes to the key of row o. The argument is a stretch. */}}
{{define "main's stamp"}}
{{- $main := .Rows.Layers.Main}}{{$t := .Rows.Table}}
SELECT 1::int8 AS tine_branch, coalesce(m.tine_xid, h.tine_to) AS tine_from, m.tine_origin_branch, m.tine_origin_from
FROM (SELECT) one
LEFT JOIN LATERAL (
    SELECT * FROM (
        SELECT tine_to, tine_order FROM {{$t.History}} h
        WHERE {{within $t .Of "o"}} AND {{.Floor.Misses "h.tine_to"}} AND {{$main.Sees "h.tine_to"}} {{historyOrder $t}} OFFSET 0) h
    ORDER BY tine_order DESC LIMIT 1) h ON true
LEFT JOIN LATERAL (
    SELECT * FROM {{$t.Origins}} m
    WHERE {{withinOrigins $t .Of "o"}} AND {{.Floor.Misses "m.tine_xid"}} AND {{$main.Sees "m.tine_xid"}} AND tine_after >= coalesce(h.tine_order, 0)
    {{latestOrigin $t}} LIMIT 1) m ON true
WHERE coalesce(m.tine_xid, h.tine_to) IS NOT NULL
{{end}}

{{/* The values of row r, whose key is that of row o. */}}
{{define "found values"}}{{range .Shared}}, {{$.Found .}} AS {{.Field}}{{end}}{{end}}

{{/* Main's rows that the source shows and the target has not received, as in "versions". In a copy that is all
     of them and the deletions that history still has, and one that no history dates takes a stamp that every cut sees. */}}
{{define "news of main"}}
{{- $main := .OnMain}}
{{- if .Ours.Key}}
SELECT CASE WHEN s.vouched THEN s.tine_origin_branch ELSE 1 END, CASE WHEN s.vouched THEN s.tine_origin_from ELSE coalesce(s.tine_from, '3') END,
    r.tine_weight IS NULL {{template "found values" .}} {{if .Marks}}, CASE WHEN o.tine_has_marks THEN {{template "marks of main" .PassedMarks}} ELSE 0 END{{end}}
FROM ({{template "main's writes" .}}) o
LEFT JOIN LATERAL (
    SELECT *, {{.Vouches "s"}} AS vouched FROM (
        SELECT * FROM ({{template "main's stamp" $main}}) s WHERE o.tine_has_origin
        UNION ALL SELECT 1, o.tine_latest[2]::text::xid8, NULL, NULL WHERE NOT o.tine_has_origin AND o.tine_latest IS NOT NULL
    ) s OFFSET 0) s ON true
LEFT JOIN LATERAL ({{template "row by key" $main.Rows.KeyedAs .Ours.Table}}) r ON true
WHERE {{if .OnlyMarked}}o.tine_has_marks AND {{end}}NOT {{.Settled.Has "s.tine_origin_branch" "s.tine_origin_from"}} AND NOT {{.Passed.Has "1" "s.tine_from"}}
  AND NOT EXISTS (SELECT FROM {{.Ours.Versions}} v WHERE {{same .Ours.Table "v" .Ours.Table "o"}} AND {{.Ours.Layers.Holds "v"}} ORDER BY v.tine_branch, v.tine_to OFFSET 0)
{{- else if .Copies}}
SELECT 1, '3'::xid8, r.tine_weight < 0 {{template "found values" .}} FROM ({{template "rows" $main.Rows}}) r
{{- else}}
SELECT 1, r.tine_to, NOT r.tine_absent {{template "found values" .}} FROM (
    SELECT tine_to, tine_absent {{template "main values" .Ours}} FROM {{.Ours.History}} m
    WHERE {{template "is a new entry" .}}) r
{{- end}}{{end}}

{{/* Whether the landing brings row m of the history of a ledger. */}}
{{define "is a new entry"}}{{.OnMain.Floor.Misses "m.tine_to"}} AND {{.Ours.Layers.Main.Sees "m.tine_to"}} AND NOT {{.Settled.Has "1" "m.tine_to"}}{{end}}

{{/* Main's entries have no origins of their own, so it brings back what it took from the target. These entries cancel the
     target's first copies. Their origin is one that every branch has received, so they travel no further. */}}
{{define "cancellations"}}
SELECT 1, '2'::xid8, NOT v.tine_deleted {{range .Shared}}, {{.FromVersion "v"}}{{end}} FROM {{.Theirs.Versions}} v
WHERE {{template "is cancelled" .}}
{{end}}

{{define "is cancelled"}}{{.Theirs.Layers.Holds "v"}} AND {{.IsCancelled}}{{end}}

{{/* The rows whose cancellation nothing makes up for: main either left them out, or has removed them since. */}}
{{define "unreturned"}}
SELECT min({{.KeyOf "o"}}) AS key FROM (SELECT *, CASE WHEN tine_deleted THEN -1 ELSE 1 END AS weight FROM ({{template "versions" .}}) o) o
GROUP BY {{digest .Shared "o"}} HAVING sum(weight) * sum(weight) FILTER (WHERE tine_origin_branch = 1 AND tine_origin_from = '2') > 0
{{end}}

{{/* Those of them that a choice or a trigger may have kept from main, or whose change the target has undone by itself. The others are later changes like any. */}}
{{define "unreturned in doubt"}}
SELECT key, '', NULL::json FROM (({{template "unreturned" .}}) INTERSECT (
    SELECT {{.KeyOf "o"}} FROM (
        SELECT v.tine_deleted {{range .Shared}}, {{.FromVersion "v"}} AS {{.Field}}{{end}} FROM {{.Theirs.Versions}} v
        WHERE {{template "is cancelled" .}} AND (v.tine_extra ? 'tine_settles' OR {{.Astray.HasOrigin "v"}})) o
    UNION ALL SELECT key FROM ({{template "overshot" .}}) overshot)) doubtful
{{end}}

{{/* The rows of a ledger of which ours would take the target past the source's number of copies, and whether it has reached that already. */}}
{{define "overshot"}}
SELECT key, sum(net) * (sum(held) - sum(shown)) >= 0 AS reached FROM (
    SELECT {{.KeyOf "t"}} AS key, tine_weight AS held, 0 AS net, 0 AS shown FROM ({{template "rows" .Theirs}}) t
    UNION ALL SELECT {{.KeyOf "o"}}, 0, CASE WHEN tine_deleted THEN -1 ELSE 1 END, 0 FROM ({{template "versions" .}}) o
    UNION ALL SELECT {{.KeyOf "o"}}, 0, 0, tine_weight FROM (SELECT tine_weight {{template "found values" .}} FROM ({{template "rows" .Source}}) r) o
) sides GROUP BY key HAVING sum(net) * (sum(held) + sum(net) - sum(shown)) > 0
{{end}}

{{/* Whether the stretch Main has a deletion, or a ledger's entry, of which the table Copy has no version. */}}
{{define "hidden by a copy"}}
{{- $main := .Main.Rows}}
SELECT EXISTS (
{{- if $main.Key}}
    SELECT FROM ({{template "main's keys" .Main}}) o WHERE NOT EXISTS ({{template "row by key" $main.KeyedAs $main.Table}})
    AND NOT EXISTS (SELECT FROM {{.Copy.Versions}} v WHERE {{same .Copy.Table "v" $main.Table "o"}} AND {{.Copy.Layers.Holds "v"}})
{{- else}}
    SELECT tine_to FROM {{$main.History}} WHERE {{.Main.Floor.Misses "tine_to"}} AND {{$main.Layers.Main.Sees "tine_to"}}
    EXCEPT SELECT tine_origin_from FROM {{.Copy.Versions}} v WHERE tine_origin_branch = 1 AND {{.Copy.Layers.Holds "v"}}
{{- end}})
{{end}}

{{/* The rows of a ledger at which ours undoes entries that the source holds, and has not seen. Before 0.6.0, a revert undid those by
     entries of its own. The merge's cancellations count with it. Its other entries do not: they may be the very undoing, passed on with it. */}}
{{define "undoes what is missed"}}
SELECT key, '', NULL::json FROM ({{template "our entries" .}}
    UNION ALL SELECT {{.KeyOf "o"}}, false, CASE WHEN tine_deleted THEN -1 ELSE 1 END FROM ({{template "source's entries" .}}
        AND ({{.Missed.HasOrigin "v"}} OR v.tine_origin_branch = 1 AND v.tine_origin_from = '2' AND (tine_branch, tine_from) IN (
            SELECT tine_branch, tine_from FROM {{.Source.Versions}} v WHERE {{.Source.Layers.Holds "v"}} AND {{.Missed.HasOrigin "v"}}))) o
) entries GROUP BY key HAVING sum(weight) FILTER (WHERE ours) * sum(weight) FILTER (WHERE NOT ours) < 0
{{end}}

{{define "our entries"}}
    SELECT {{.KeyOf "o"}} AS key, true AS ours, CASE WHEN tine_deleted THEN -1 ELSE 1 END AS weight FROM ({{template "ours" .}}) o
{{- end}}

{{/* It ends in a WHERE clause. */}}
{{define "source's entries"}}
        SELECT v.tine_deleted {{range .Shared}}, {{$.Value .}} AS {{.Field}}{{end}} FROM {{.Source.Versions}} v WHERE {{.Source.Layers.Holds "v"}}
{{- end}}

{{/* Those at which ours makes up for the source's own earlier entries, which the target does not get. */}}
{{define "undoes what is withheld"}}
SELECT key, '', NULL::json FROM ({{template "our entries" .}}
    UNION ALL SELECT {{.KeyOf "o"}}, false, CASE WHEN tine_deleted THEN -1 ELSE 1 END FROM ({{template "source's entries" .}} AND {{.Withheld.HasOrigin "v"}}) o
) entries GROUP BY key HAVING sum(weight) FILTER (WHERE ours) * sum(weight) FILTER (WHERE NOT ours) < 0
{{end}}

{{/* Those at which ours, being main's, repeats entries that the plan's Since leaves out. */}}
{{define "arrives by way of main"}}
SELECT key, '', NULL::json FROM ({{template "our entries" .}}
    UNION ALL SELECT {{.KeyOf "o"}}, false, CASE WHEN tine_deleted THEN -1 ELSE 1 END FROM ({{template "source's entries" .}} AND {{.Smuggled.HasOrigin "v"}}) o
) entries GROUP BY key HAVING sum(weight) FILTER (WHERE ours) * sum(weight) FILTER (WHERE NOT ours) > 0
{{end}}

{{/* Those at which it has entries of a merge into main that brought some which the target does not want. Any from before format 7 may be. */}}
{{define "came with what is unwanted"}}
SELECT key, '', NULL::json FROM ({{template "our entries" .}}
    UNION ALL SELECT {{.KeyOf "o"}}, false, CASE WHEN tine_deleted THEN -1 ELSE 1 END FROM ({{template "versions" .}}) o
    WHERE tine_origin_branch = 1 AND tine_origin_from = ANY (ARRAY(
        SELECT DISTINCT m.tine_xid FROM {{.Ours.Origins}} m
        WHERE {{.Theirs.Layers.Main.Misses "m.tine_xid"}} AND (m.tine_origin_branch = 0 OR {{.Unwanted.Has "m.tine_origin_branch" "m.tine_origin_from"}})))
) entries GROUP BY key HAVING sum(weight) FILTER (WHERE ours) * sum(weight) FILTER (WHERE NOT ours) > 0
{{end}}

{{define "record a ledger's writers"}}
INSERT INTO {{.Theirs.Origins}} (tine_origin_branch, tine_origin_from)
SELECT DISTINCT coalesce(v.tine_origin_branch, v.tine_branch), coalesce(v.tine_origin_from, v.tine_from)
{{template "unreceived versions" .}} AND v.tine_origin_branch IS DISTINCT FROM 1
{{end}}

{{/* What the merge that a revert undoes wrote, as history or as versions. */}}
{{define "undone writes"}}
{{- if .Ours.Layers.Branches}}FROM {{.Ours.Versions}} m WHERE tine_branch = {{.Undo.Before.Branch}} AND tine_from = '{{.Undo.Rows.Xid}}'
    AND (m.tine_extra ? 'tine_kept') IS NOT TRUE
{{- else}}FROM {{.Ours.History}} m WHERE tine_to = '{{.Undo.Rows.Xid}}'{{end}}
{{- end}}

{{/* What it replaced, as in "versions". These are new writes of the target's own. */}}
{{define "replaced"}}
SELECT {{.Left.Branch}}::int8 AS tine_origin_branch, pg_current_xact_id() AS tine_origin_from,
{{- if .Copies}} r.tine_weight < 0 AS tine_deleted {{range .Shared}}, {{$.Copied .}} AS {{.Field}}{{end}} FROM ({{template "rows" .Ours}}) r
{{- else if .Ours.Key}} r.tine_weight IS NULL AS tine_deleted {{template "found values" .}} {{if .Marks}}, {{template "marks of a revert" .}} AS tine_marks{{end}}
FROM (SELECT DISTINCT {{template "key fields" .Ours}} {{template "undone writes" .}}) o
LEFT JOIN LATERAL ({{template "row by key" .Ours.KeyedAs .Ours.Table}}) r ON true
{{- else if .Ours.Layers.Branches}} r.added AS tine_deleted {{template "found values" .}}
FROM (SELECT NOT tine_deleted AS added {{range .Ours.Columns}}, {{.FromVersion "m"}} AS {{.Field}}{{end}} {{template "undone writes" .}}) r
{{- else}} r.added AS tine_deleted {{template "found values" .}}
FROM (SELECT tine_absent AS added {{template "main values" .Ours}} {{template "undone writes" .}} {{with .Vacated}}AND NOT {{.}}{{end}}) r
{{- end}}{{end}}

{{/* The branches that wrote ours. */}}
{{define "writers"}}SELECT DISTINCT v.tine_branch {{template "unreceived versions" .}}{{end}}

{{/* Those that first wrote it, but for main, and the last transaction in which each did. */}}
{{define "last writes"}}
SELECT coalesce(v.tine_origin_branch, v.tine_branch), max(coalesce(v.tine_origin_from, v.tine_from)::text::int8)
{{template "unreceived versions" .}} AND v.tine_origin_branch IS DISTINCT FROM 1 GROUP BY 1
{{end}}

{{/* Up to two of the values that a column has in the source's rows which do not land, and how many have each. The argument is a fillQuery.
     In a ledger those include the rows that are removed, and an entry that lacks its row's value shows as a second one. */}}
{{define "resting values"}}
SELECT value, sum(weight)::int8 FROM (
    SELECT r.{{.Column.Field}}::text COLLATE "C" AS value, tine_weight AS weight
{{- if .Sampled}} FROM (
        {{template "main's keys" .Landing.OnMain}}
        UNION SELECT {{template "key fields" .Rows}} FROM {{.Rows.Versions}} v WHERE {{.Rows.Layers.Holds "v"}}
    ) o, LATERAL ({{template "row by key" .Rows.KeyedAs .Rows.Table}}) r
    UNION ALL SELECT value::text COLLATE "C", 1 FROM ({{template "sample" .}}) sampled
{{- else}} FROM ({{template "rows" .Rows}}) r{{end}}
    UNION ALL SELECT o.{{.Column.Field}}::text COLLATE "C", CASE WHEN tine_deleted THEN 1 ELSE -1 END FROM ({{template "ours" .Landing}}) o
    {{- if .Rows.Key}} WHERE NOT tine_deleted{{end}}
) counted GROUP BY 1 HAVING sum(weight) {{if .Rows.Key}}>{{else}}<>{{end}} 0 LIMIT 2
{{end}}

{{define "an idle row has another value"}}
SELECT EXISTS (
    SELECT FROM ({{template "ours" .Landing}}) o WHERE NOT tine_deleted AND {{.Landing.KeyOf "o"}} = ANY ({{texts .Idle}})
      AND ROW(o.{{.Column.Field}})::text <> ROW(({{or .Column.Missing "NULL"}})::{{.Column.Stored}})::text)
{{end}}

{{define "sample"}}
SELECT {{.Column.FromMain "m"}} AS value FROM {{.Rows.Live}} m WHERE NOT EXISTS (
    SELECT FROM {{.Rows.History}} h WHERE {{within .Rows.Table .Rows.Table "m"}} AND {{.Landing.OnMain.Floor.Misses "h.tine_to"}} {{historyOrder .Rows.Table}} OFFSET 0)
LIMIT 2
{{end}}

{{/* Whether the table has certainly not been rewritten since Floor. A host copies a rewritten table again. The argument is a stretch. */}}
{{define "unrewritten on main"}}coalesce(pg_sequence_last_value('tine.last_rewrite'), 0) < {{.Floor.Cut.Rows.Snapshot.Xmin}}{{end}}
{{define "unrewritten on a host"}}EXISTS (SELECT FROM tine.copies WHERE id = {{.Rows.ID}} AND tine.covers('{{.Floor.Snapshot}}', snapshot)){{end}}

{{/* How two states of a table differ, as in "diff". The argument is a comparison. Without Keyed, every row is compared. */}}
{{define "difference"}}
WITH {{if .Keyed}}keys AS ({{range $i, $side := .Sides}}{{if $i}} UNION {{end}}
    SELECT {{template "key fields" .Rows}} FROM {{.Rows.Versions}} v WHERE {{template "is unshared" .}}
    {{- if .HasMain}} UNION {{template "main's keys" .}}{{end}}{{end}}),{{end}}
net AS (
    SELECT key, value, sum(weight) AS weight FROM ({{range $i, $side := .Sides}}{{if $i}} UNION ALL{{end}}
        SELECT {{json ($.Identity .) "r"}}::text AS key, {{json (columns .Rows.Table) "r"}}::text AS value,
            {{digest ($.Alike .) "r"}} AS exactly, {{if $i}}-{{end}}tine_weight AS weight
        FROM {{if $.Keyed}}keys o, LATERAL ({{template "row by key" .Rows.KeyedAs (index $.Sides 0).Rows.Table}})
        {{- else if $.Ledger}}(
            SELECT CASE WHEN v.tine_deleted THEN -1 ELSE 1 END AS tine_weight {{range .Rows.Columns}}, {{.FromVersion "v"}} AS {{.Field}}{{end}}
            FROM {{.Rows.Versions}} v WHERE {{template "is unshared" .}}
            {{- if .HasMain}}
            UNION ALL SELECT CASE WHEN m.tine_absent THEN 1 ELSE -1 END {{template "main values" .Rows}} FROM {{.Rows.History}} m
            WHERE {{.Floor.Misses "m.tine_to"}} AND {{.Rows.Layers.Main.Sees "m.tine_to"}}{{end}})
        {{- else}}({{template "rows" .Rows}}){{end}} r{{end}}
    ) sides GROUP BY key, value, exactly HAVING sum(weight) <> 0
)
SELECT key, before::json, after::json, count(*) OVER () FROM (
    SELECT key, max(value) FILTER (WHERE weight < 0) AS before, max(value) FILTER (WHERE weight > 0) AS after, max(abs(weight)) AS copies FROM net GROUP BY key
) changed, generate_series(1, copies) ORDER BY key::jsonb LIMIT $1
{{end}}

{{/* Whether version v is in a stretch's lineage, and not in the other's. */}}
{{define "is unshared"}}{{(.Rows.Layers.Beyond .Other).Holds "v"}} AND NOT {{.Other.Has "v.tine_branch" "v.tine_from"}}{{end}}

{{/* Marks as written the keys that an earlier generation has history of, and that the refilled table lacks. The argument is a lookup. */}}
{{define "carry history"}}
INSERT INTO {{.Rows.History}} (tine_absent, {{template "key fields" .Rows}})
SELECT true, * FROM (
    SELECT DISTINCT {{template "earlier key" .}}
    FROM {{.Of.History}}) o
WHERE NOT EXISTS ({{template "row by key" .Rows.KeyedAs .Rows.Table}})
{{end}}

{{define "earlier key"}}{{range $i, $c := .Rows.KeyColumns}}{{if $i}}, {{end}}{{(index $.Of.KeyColumns $i).Field}}::text::{{.Stored}}{{collate .Collation}} AS {{.Field}}{{end}}{{end}}

{{/* Without its records, a row of the refilled table would not descend from the branches' writes that main had taken. */}}
{{define "carry origins"}}
INSERT INTO {{.Rows.Origins}} (tine_xid, tine_after, tine_origin_branch, tine_origin_from, tine_past, {{template "key fields" .Rows}})
SELECT tine_xid, tine_after, tine_origin_branch, tine_origin_from, tine_past, {{template "earlier key" .}} FROM {{.Of.Origins}} ON CONFLICT DO NOTHING
{{end}}
