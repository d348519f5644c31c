{{/* Where a key has not kept its row. See marks.go: 1 is moved, 2 arrived, 4 renewed and 16 doubted. The argument is a markReader. */}}

{{/* The marks of the key of row o. A nearer layer hides none, and one that hides a deletion has renewed the key. */}}
{{define "marks"}}({{template "marks of branches" .}} | {{template "marks of main" .}}){{end}}

{{define "marks in doubt"}}({{template "marks of branches" .}} | ({{template "marks of main" .}} & 16)){{end}}

{{define "marks of branches"}}{{if not .Unseen}}0{{else}}(
    SELECT coalesce(bit_or({{if .Other.Table}}CASE WHEN {{.In "w"}} > 0 AND {{template "other side kept its row" .}} THEN {{.Unreverted "w"}} ELSE {{.In "w"}} END
        {{- else}}{{.In "w"}}{{end}}), 0) | CASE WHEN max(tine_branch) FILTER (WHERE NOT tine_deleted) > least(
        min(tine_branch) FILTER (WHERE tine_deleted)
        {{- if .OnMain}}, CASE WHEN count(*) > 0 AND EXISTS (SELECT {{template "unseen history" .}})
            AND NOT EXISTS ({{template "row by key" .MainsRows.KeyedAs .Of}}) THEN 1 END{{end}}) THEN 4 ELSE 0 END
    FROM (
        SELECT * FROM {{.Rows.Versions}} w WHERE {{same .Rows.Table "w" .Of "o"}} AND {{.Unseen.Holds "w"}}
          AND NOT {{.Seen.Has "w.tine_branch" "w.tine_from"}} AND NOT {{.Seen.HasOrigin "w"}} ORDER BY w.tine_branch, w.tine_to OFFSET 0) w)
{{- end}}{{end}}

{{define "unseen history"}}
FROM {{.Rows.History}} h WHERE {{within .Rows.Table .Of "o"}} AND {{.Floor.Misses "h.tine_to"}} AND {{.Rows.Layers.Main.Sees "h.tine_to"}}
  AND h.tine_to <> pg_current_xact_id() {{historyOrder .Rows.Table}} OFFSET 0
{{- end}}

{{/* An insertion that follows another write renews the key, unless a mark says what it was. */}}
{{define "marks of main"}}{{if not .OnMain}}0{{else}}(
    SELECT coalesce(bit_or(tine_mark) FILTER (WHERE NOT tine_seen), 0) | CASE WHEN (
        SELECT tine_to FROM (
            SELECT *, min(tine_order) OVER () AS tine_first, max(tine_order) FILTER (WHERE tine_absent) OVER () AS tine_last
            FROM (SELECT tine_to, tine_order, tine_absent {{template "unseen history" .}}) h) h
        WHERE tine_order = tine_last AND tine_order > tine_first LIMIT 1
    ) <> ALL (coalesce(array_agg(tine_xid) FILTER (WHERE tine_mark & 6 > 0), '{0}')) THEN 4 ELSE 0 END
    FROM (
        SELECT tine_xid, (-1 - tine_after)::int AS tine_mark, {{.Seen.Has "m.tine_origin_branch" "m.tine_origin_from"}}
            {{- if .Other.Table}} OR tine_xid = ANY ({{template "reverted pairs" .}}) AND {{template "other side kept its row" .}}{{end}} AS tine_seen
        FROM {{.Rows.Origins}} m WHERE {{withinOrigins .Rows.Table .Of "o"}} AND {{.Floor.Misses "m.tine_xid"}} AND {{.Rows.Layers.Main.Sees "m.tine_xid"}}
          AND {{if or .Passing .Doubting}}tine_after BETWEEN -17 AND -2 AND tine_after <> -9{{else}}tine_after BETWEEN -5 AND -2{{end}} AND m.tine_xid <> pg_current_xact_id() {{latestOrigin .Rows.Table}} OFFSET 0) m)
{{- end}}{{end}}

{{/* The keys whose rows have gone or come, in one generation of a table. The other half of a renewal may be in another.
     A merge that has made the generation, by landing the table whole, has inserted the same rows again. */}}
{{define "keys without their rows"}}SELECT DISTINCT {{template "key fields" .Rows.Table}} FROM ({{template "comings and goings" .}}) events{{end}}

{{/* The same, each with the transaction that did it, if that was main's. A copy does not date main's rewritten rows, but their marks do. */}}
{{define "comings and goings"}}{{$t := .Rows.Table}}{{$main := .Rows.Layers.Main}}
SELECT {{template "key fields" $t}}, CASE WHEN NOT tine_deleted AND {{.In "w"}} = 4 AND split_part(tine_extra ->> 'tine_renewed', ' ', 2) = '1'
    THEN split_part(tine_extra ->> 'tine_renewed', ' ', 3)::xid8 END AS tine_on_main FROM {{$t.Versions}} w
WHERE {{.Unseen.Holds "w"}} AND NOT {{.Seen.Has "w.tine_branch" "w.tine_from"}}
  AND CASE WHEN NOT {{.Seen.HasOrigin "w"}} THEN tine_deleted OR {{.In "w"}} > 0 WHEN (tine_origin_branch, tine_origin_from) = (1, '3') THEN {{.In "w"}} > 0 END
{{- if .OnMain}}
UNION ALL SELECT {{template "key fields" $t}}, tine_xid FROM {{$t.Origins}} m
WHERE {{.Floor.Misses "m.tine_xid"}} AND {{$main.Sees "m.tine_xid"}} AND tine_after BETWEEN -5 AND -2 AND NOT {{.Seen.Has "m.tine_origin_branch" "m.tine_origin_from"}}
UNION ALL SELECT {{template "key fields" $t}}, tine_to FROM {{$t.History}} h
WHERE {{.Floor.Misses "h.tine_to"}} AND {{$main.Sees "h.tine_to"}} AND tine_absent AND tine_file IS NOT NULL AND NOT EXISTS (
    SELECT FROM {{$t.Origins}} m WHERE {{withinOrigins $t $t "h"}} AND m.tine_xid BETWEEN h.tine_to AND h.tine_to
      AND (tine_after = -5 OR m.tine_xid = (SELECT created FROM tine.tables WHERE id = {{$t.ID}}) OR {{.Seen.Has "m.tine_origin_branch" "m.tine_origin_from"}})
    {{latestOrigin $t}} OFFSET 0)
{{- end}}{{end}}

{{/* Main's merges and their reverts that have left the key of row o with the row that it had at Floor. See "mark what is restored". */}}
{{define "reverted pairs"}}ARRAY(
    SELECT unnest(ARRAY[tine_origin_from, tine_xid]) FROM (
        SELECT * FROM {{.Rows.Origins}} m WHERE {{withinOrigins .Rows.Table .Of "o"}} AND {{.Floor.Misses "m.tine_xid"}} AND {{.Rows.Layers.Main.Sees "m.tine_xid"}}
          AND tine_after = -9 {{latestOrigin .Rows.Table}} OFFSET 0) m
    WHERE NOT {{.Floor.Sees "tine_origin_from"}} AND NOT EXISTS (SELECT FROM unnest(tine_past::xid8[]) earlier WHERE NOT {{.Floor.Sees "earlier"}}))
{{- end}}

{{/* It may instead have taken the reverted change by another route. */}}
{{define "other side kept its row"}}{{$t := .Other.Table}}{{$main := .Other.Layers.Main}}
NOT EXISTS (
    SELECT FROM {{$t.Versions}} x WHERE {{same $t "x" .Of "o"}} AND {{.Other.Layers.Holds "x"}} AND NOT {{.Own.Has "x.tine_branch" "x.tine_from"}}
      AND (x.tine_deleted OR x.tine_extra ?| '{tine_moved,tine_arrived,tine_renewed}') ORDER BY x.tine_branch, x.tine_to OFFSET 0)
{{- if and .Own.Main.Cut (not $t.Private)}}
AND NOT EXISTS (
    SELECT FROM {{$t.History}} h WHERE {{within $t .Of "o"}} AND {{.Own.Main.Misses "h.tine_to"}} AND {{$main.Sees "h.tine_to"}} AND tine_absent {{historyOrder $t}} OFFSET 0)
AND NOT EXISTS (
    SELECT FROM {{$t.Origins}} m WHERE {{withinOrigins $t .Of "o"}} AND {{.Own.Main.Misses "m.tine_xid"}} AND {{$main.Sees "m.tine_xid"}}
      AND tine_after < -1 {{latestOrigin $t}} OFFSET 0)
{{- end}}{{end}}

{{/* Whether the source's row o is another than the target has known under its key. The argument is a landing. */}}
{{define "is our other row"}}{{if .Undo}}o.tine_marks > 0{{else}}CASE WHEN o.tine_marks > 0 THEN {{template "marks" .OurNetMarks}} > 0 ELSE false END{{end}}{{end}}

{{/* Those of the key of version v, which is the nearest. */}}
{{define "marks of a version"}}
{{- if and (le (len .Unseen) 1) (not .OnMain)}}{{.In "v"}}
{{- else}}(SELECT {{template "marks" .}} FROM (SELECT {{range $i, $c := .Of.KeyColumns}}{{if $i}}, {{end}}v.{{.Field}}{{end}}) o){{end}}
{{- end}}

{{/* From here on the argument is a landing. A revert takes each row back the way that it came. */}}
{{define "marks of a revert"}}(
    SELECT coalesce(bit_or(tine_marks & 4 | (tine_marks & 1) * 2 | (tine_marks & 2) / 2), 0) FROM (
    {{- if .Ours.Layers.Branches}}
        SELECT {{.UndoneMarks}} {{template "undone writes" .}} AND {{same .Ours.Table "m" .Ours.Table "o"}} ORDER BY m.tine_to OFFSET 0
    {{- else}}
        SELECT (-1 - tine_after)::int FROM {{.Ours.Origins}} m WHERE {{withinOrigins .Ours.Table .Ours.Table "o"}}
          AND m.tine_xid BETWEEN '{{.Undo.Rows.Xid}}' AND '{{.Undo.Rows.Xid}}' AND tine_after < -1 {{latestOrigin .Ours.Table}} OFFSET 0
    {{- end}}) undone (tine_marks))
{{- end}}

{{define "all marks"}}SELECT coalesce(bit_or(tine_marks), 0) FROM ({{template "ours" .}}) o{{end}}

{{define "mark main"}}
INSERT INTO {{.Theirs.Origins}} (tine_after, tine_origin_branch, tine_origin_from, {{template "key fields" .Theirs}})
SELECT -1 - tine_mark, coalesce(tine_origin_branch, 1), coalesce(tine_origin_from, pg_current_xact_id()), {{template "key fields" .Theirs}}
FROM ({{template "ours" .}} OFFSET 0) o, unnest('{1,2,4,16}'::int[]) tine_mark WHERE tine_marks & tine_mark > 0
ON CONFLICT DO NOTHING
{{end}}

{{/* A digest of the key of row o, as it is spelled in the table that lands whole. The argument is a lookup there, or has no Rows if the text must do. */}}
{{define "key in the end"}}
{{- if .Rows.Table}}(SELECT {{keyDigest .Rows.KeyColumns "r"}} FROM ({{template "row by key" .}}) r){{else}}{{keyDigest .Of.KeyColumns "o"}}{{end}}
{{- end}}

{{/* For one that the source has rewritten. Keys of different generations are compared as text. */}}
{{define "mark a whole table"}}{{$t := .Landing.Theirs.Table}}
WITH rekeyed AS MATERIALIZED (
    SELECT DISTINCT key FROM ({{range $i, $marks := .Generations}}{{if $i}} UNION ALL{{end}}
        SELECT {{template "key in the end" $.Spelling .}} FROM ({{template "keys without their rows" .}}) o
    {{- end}}) rekeyed (key))
INSERT INTO {{$t.Origins}} (tine_after, tine_origin_branch, tine_origin_from, {{template "key fields" $t}})
SELECT -5, tine_origin_branch, tine_origin_from, {{template "key fields" $t}} FROM (
    SELECT *, count(*) OVER (PARTITION BY tine_key) AS tine_sides FROM (
        SELECT {{keyDigest $t.KeyColumns "o"}} AS tine_key, tine_origin_branch, tine_origin_from, {{template "key fields" $t}}
        FROM ({{template "ours" .Landing}} OFFSET 0) o WHERE EXISTS (TABLE rekeyed) AND NOT tine_deleted
        UNION ALL SELECT key, NULL, NULL {{range $t.KeyColumns}}, NULL{{end}} FROM rekeyed) o
) o WHERE tine_sides > 1 AND tine_origin_branch IS NOT NULL
ON CONFLICT DO NOTHING
{{end}}

{{/* The same in a branch, whose versions have just been written. If only main has renewed a key, the mark says when. */}}
{{define "mark a copy"}}{{$t := .Landing.Theirs.Table}}
WITH rekeyed AS MATERIALIZED (
    SELECT key, CASE WHEN bool_and(on_main IS NOT NULL) THEN max(on_main::text::int8) END AS on_main FROM ({{range $i, $marks := .Generations}}{{if $i}} UNION ALL{{end}}
        SELECT {{template "key in the end" $.Spelling .}}, tine_on_main FROM ({{template "comings and goings" .}}) o
    {{- end}}) rekeyed (key, on_main) GROUP BY key),
marked AS MATERIALIZED (
    SELECT (array_agg(place) FILTER (WHERE place IS NOT NULL))[1] AS tine_place, max(on_main) AS tine_on_main FROM (
        SELECT {{keyDigest $t.KeyColumns "v"}}, ctid, NULL::int8 FROM {{$t.Versions}} v
        WHERE EXISTS (TABLE rekeyed) AND tine_branch = {{.Landing.Left.Branch}} AND tine_from = pg_current_xact_id() AND NOT tine_deleted
        UNION ALL SELECT key, NULL, on_main FROM rekeyed
    ) sides (key, place, on_main) GROUP BY key HAVING count(*) > count(place))
UPDATE {{$t.Versions}} v SET tine_extra = coalesce(tine_extra, '{}') || jsonb_build_object('tine_renewed',
    concat_ws(' ', pg_current_xact_id(), coalesce('1 ' || tine_on_main, tine_origin_branch || ' ' || tine_origin_from)))
FROM marked WHERE v.ctid = marked.tine_place
{{end}}

{{/* On main, its other rows were removed and inserted again only by the merge. As in "mark the same rows", each gets a mark that every branch has seen.
     A key that was renewed before is left alone, since this insertion hides that one. */}}
{{define "mark the rest of a whole table"}}{{$t := .Theirs.Table}}
INSERT INTO {{$t.Origins}} (tine_after, tine_origin_branch, tine_origin_from, {{template "key fields" $t}})
SELECT -5, 1, '2', * FROM (
    SELECT {{template "key fields" $t}} FROM {{$t.History}} GROUP BY {{template "key fields" $t}}
    HAVING bool_or(tine_to = pg_current_xact_id() AND tine_absent) AND bool_or(tine_to = pg_current_xact_id() AND NOT tine_absent)
       AND (max(tine_order) FILTER (WHERE tine_absent AND tine_to <> pg_current_xact_id()) > min(tine_order)) IS NOT TRUE
    EXCEPT SELECT {{template "key fields" $t}} FROM {{$t.Origins}} WHERE tine_after < -1 AND (tine_origin_branch, tine_origin_from) <> (1, '2')) same
WHERE NOT EXISTS ( -- a generation whose marks could not be read
    SELECT FROM tine.tables latest JOIN tine.tables earlier USING (branch)
    WHERE latest.id = {{.Ours.ID}} AND tine.is_same_table(latest, earlier) AND NOT tine.holds_keys(latest, earlier))
{{end}}

{{/* A revert names its merge, and the key's other transactions that may have given it another row. Reclaim may take their marks for the sake of the revert's. */}}
{{define "mark what is restored"}}{{$t := .Theirs.Table}}
INSERT INTO {{$t.Origins}} (tine_after, tine_origin_branch, tine_origin_from, tine_past, {{template "key fields" $t}})
SELECT -9, 1, '{{.Undo.Rows.Xid}}', ARRAY(
    SELECT tine_xid FROM (
        (SELECT tine_xid FROM {{$t.Origins}} m WHERE {{withinOrigins $t $t "o"}} AND tine_after < -1 {{latestOrigin $t}} OFFSET 0)
        UNION ALL (SELECT tine_to {{template "their history" .}} AND tine_absent {{template "in key order" .}})
    ) others WHERE tine_xid NOT IN ('{{.Undo.Rows.Xid}}', pg_current_xact_id()))::text, {{template "key fields" $t}}
FROM ({{template "ours" .}} OFFSET 0) o WHERE tine_marks > 0 AND NOT tine_deleted
{{end}}

{{/* A row that a merge deletes and inserts again, or that a revert brings back, is the same one. So its insertion gets a mark
     with the origin of the key's last renewal, or else with one that every branch has seen. */}}
{{define "mark the same rows"}}{{$t := .Theirs.Table}}
INSERT INTO {{$t.Origins}} (tine_after, tine_origin_branch, tine_origin_from, {{template "key fields" $t}})
SELECT -5, last.tine_writer, last.tine_stamp, {{template "key fields" $t}} FROM ({{template "ours" .WithMarks}} OFFSET 0) o, LATERAL (
    SELECT * FROM (
        (SELECT tine_origin_branch, tine_origin_from, tine_xid, true FROM {{$t.Origins}} m WHERE {{withinOrigins $t $t "o"}} AND tine_after IN (-3, -5) {{latestOrigin $t}} LIMIT 1)
        UNION ALL (
            SELECT 1, tine_to, tine_to, false {{template "their history" .}} AND tine_absent AND tine_to <> pg_current_xact_id()
              AND tine_order > (SELECT min(tine_order) FROM (SELECT tine_order {{template "their history" .}} {{template "in key order" .}}) h)
            {{latestHistory $t}} LIMIT 1)
        UNION ALL SELECT 1, '2', '2', false
    ) renewals (tine_writer, tine_stamp, tine_xid, tine_marked) ORDER BY tine_xid DESC, tine_marked DESC LIMIT 1) last
WHERE NOT tine_deleted AND tine_marks & 6 = 0
  AND EXISTS (SELECT {{template "their history" .}} AND {{template "own history"}} AND tine_absent {{template "in key order" .}})
ON CONFLICT DO NOTHING
{{end}}

{{/* The tine_extra with which row o lands in a branch. It has the marks of both sides, and renews a key that the target had deleted, unless it is the same row.
     A doubt shares its name with a renewal, and becomes one where it would replace the target's. */}}
{{define "marked extras"}}(
    SELECT CASE WHEN marks IS NULL THEN {{extras .Theirs.Table "o"}} ELSE coalesce({{extras .Theirs.Table "o"}}, '{}'::jsonb) || marks END FROM (
        SELECT jsonb_object_agg(name, CASE
            {{- if .UndoesOwn}} WHEN gained > 0
            THEN to_jsonb(concat_ws(' ', pg_current_xact_id(), {{.Left.Branch}}, pg_current_xact_id(), {{.Undo.Rows.Xid}}, ({{template "marked before" .}}))){{end}}
            WHEN name = 'tine_renewed' AND gained & 20 = 16 AND (theirs ->> name LIKE '%?') IS NOT FALSE
            THEN to_jsonb(format('%s %s %s   ?', pg_current_xact_id(), o.tine_origin_branch, o.tine_origin_from))
            WHEN ours THEN to_jsonb(concat_ws(' ', pg_current_xact_id(), o.tine_origin_branch, o.tine_origin_from)) ELSE theirs -> name END) AS marks
        FROM (
            SELECT t.tine_extra, brought {{if not .Undo}}| CASE WHEN t.tine_deleted AND NOT o.tine_deleted AND brought & 2 = 0 THEN 4 ELSE 0 END{{end}}
            FROM (SELECT {{if .Marks}}o.tine_marks{{else}}0{{end}}) source (brought) LEFT JOIN ({{template "their version" .}}) t ON true OFFSET 0) sides (theirs, gained),
            LATERAL (VALUES {{range $mark, $name := .MarkNames}}{{if gt $mark 1}}, {{end}}('{{$name}}', gained & {{if eq $mark 4}}20{{else}}{{$mark}}{{end}} > 0){{end}}) mark (name, ours)
        WHERE ours OR theirs ? name) both_sides)
{{- end}}

{{/* The transaction of the mark with that name which the branch had before the reverted merge. If format 6 left none, one that nobody has seen. */}}
{{define "marked before"}}
SELECT coalesce(split_part(x.tine_extra ->> name, ' ', 1), pg_current_xact_id()::text) FROM {{.Source.Versions}} x
WHERE {{same .Source.Table "x" .Theirs.Table "o"}} AND {{(slice .Source.Layers 0 1).Holds "x"}} AND x.tine_extra ? name ORDER BY x.tine_branch, x.tine_to LIMIT 1
{{- end}}
