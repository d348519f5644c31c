{{/* Reading and storing the past of each row with a key. See pasts.go. */}}

{{/* Each key that the source offers, its origin, and its versions in some lineages. The argument is a pastsQuery.
     Row r has the key as the source stores it, and row o as the target does. The last column is judgedRow's gone. */}}
{{define "pasts"}}{{$l := .Landing}}
SELECT {{if .Quick}}''{{else}}{{$l.KeyOf "o"}}{{end}},
    {{template "key's texts" $l.Theirs}},
    r.tine_origin_branch, r.tine_origin_from::text::int8, concat({{range $i, $side := .Sides}}{{if $i}}, '|', {{end}}{{template "past" .}}{{end}}),
    {{- if and .Since.Of (not $l.Undo) (not .Quick)}}
    NOT EXISTS ({{template "row by key" .Since.Rows.KeyedAs $l.Theirs.Table}}) AND NOT EXISTS ({{template "their row" $l}})
    {{- else}} false{{end}}
FROM ({{if .Among}}{{.Among}}{{else}}{{template "versions" .Offered}}{{end}} OFFSET 0) r,
    LATERAL (SELECT {{range $i, $c := $l.Theirs.KeyColumns}}{{if $i}}, {{end}}{{$l.Copied .}} AS {{.Field}}{{end}}) o
{{- if .Keys}} WHERE {{$l.KeyOf "o"}} = ANY ({{texts .Keys}})
{{- else if .Overtaken}} WHERE {{.IsOvertaken}}
{{- else if not .Among}}{{if and $l.Copies (not $l.Theirs.Layers.IsMainNow)}} WHERE (r.tine_origin_branch, r.tine_origin_from) <> (1, '3'){{end}}{{end}}
{{end}}

{{define "key's texts"}}ARRAY[{{range $i, $c := .KeyColumns}}{{if $i}}, {{end}}format('%s', o.{{.Field}}) COLLATE "C"{{end}}]{{end}}

{{/* Up to $1 keys of main's that others have written since a landing began, or given a record. */}}
{{define "overtaken keys"}}{{$keys := .Theirs.KeyColumns}}
SELECT {{template "key's texts" .Theirs}} FROM (
    SELECT tine_to {{range $keys}}, {{.Field}}{{end}} FROM {{.Theirs.History}} WHERE tine_to >= pg_snapshot_xmin('{{.Began}}')
    UNION ALL SELECT tine_xid {{range $keys}}, {{.Field}}{{end}} FROM {{.Theirs.Origins}} WHERE tine_xid >= pg_snapshot_xmin('{{.Began}}')) o
WHERE tine_to <> pg_current_xact_id() AND NOT pg_visible_in_snapshot(tine_to, '{{.Began}}') LIMIT $1
{{end}}

{{/* Arguments of concat that spell a lineage's storedLayers. The argument is a pastReader.
     Main's last write need not have the greatest id, but committed no earlier than the one that has. Merges of one key have
     their ids in order, unless one of two that overlap writes no row. The search for an insertion is bounded: in a longer history, the last write passes for one. */}}
{{define "past"}}''
{{- if .Of}}{{$t := .Rows.Table}}{{$main := .Rows.Layers.Main}}
{{- if .Alone}}, r.tine_origin_branch, ',', r.tine_origin_from, ',,,,,,,', r.tine_deleted::int, ';'
{{- else if .Rows.Layers.Branches}}, array_to_string(ARRAY(
    SELECT concat(tine_branch, ',', tine_from, ',', tine_origin_branch, ',', tine_origin_from, ',', tine_extra ->> 'tine_past', ',,,,', tine_deleted::int,
        ',', split_part(tine_extra ->> 'tine_renewed', ' ', 1), ',', CASE WHEN tine_extra ? 'tine_arrived' THEN split_part(coalesce(tine_extra ->> 'tine_arrived', tine_from::text), ' ', 1) END, ';')
    FROM {{$t.Versions}} v WHERE {{same $t "v" .Of .Key}} AND {{.WithRecords.Holds "v"}} ORDER BY v.tine_branch, v.tine_to), '')
{{- end}}
{{- if not (or $t.Private .Borrows)}}, coalesce({{if .TriesShort}}({{template "short past on main" .}}), {{end}}(
    SELECT concat('1,', h.tine_to, ',', m.tine_origin_branch, ',', m.tine_origin_from, ',', m.tine_past, ',', h.tine_order, ',', m.tine_xid, ',', m.tine_after,
        ',', (NOT EXISTS ({{template "row by key" .MainsRows.KeyedAs .Of}}))::int, ',', CASE WHEN h.tine_order > coalesce(m.tine_after, 0) THEN concat((
            SELECT CASE count(*) WHEN 64 THEN h.tine_to ELSE (array_agg(tine_to ORDER BY tine_order DESC) FILTER (WHERE tine_absent AND tine_order > coalesce(m.tine_after, 0)))[1] END
            FROM (
                SELECT tine_to, tine_order, tine_absent FROM {{$t.History}} h
                WHERE {{within $t .Of .Key}} AND h.tine_to >= {{.Earliest "m.tine_xid"}} AND h.tine_to < '{{$main.Cut.Rows.Snapshot.Xmax}}' AND {{$main.Sees "h.tine_to"}}
                {{latestHistory $t}} LIMIT 64) latest), ',', (
            SELECT arrival.tine_xid FROM (SELECT coalesce(m.tine_xid, '0')) merged (tine_xid), LATERAL (
                SELECT m.tine_xid FROM {{$t.Origins}} m
                WHERE {{withinOrigins $t .Of .Key}} AND m.tine_xid > merged.tine_xid AND {{$main.Sees "m.tine_xid"}} AND m.tine_after = -3
                {{latestOrigin $t}} LIMIT 1) arrival)) END, ';')
    FROM (SELECT {{.Key}}.*) o LEFT JOIN (
        SELECT h.* FROM (
            SELECT tine_to FROM {{$t.History}} h WHERE {{within $t .Of .Key}} AND h.tine_to < '{{$main.Cut.Rows.Snapshot.Xmax}}' AND {{$main.Sees "h.tine_to"}}
            {{latestHistory $t}} LIMIT 1) greatest, LATERAL (
            SELECT tine_to, tine_order FROM {{$t.History}} h
            WHERE {{within $t .Of .Key}} AND h.tine_to BETWEEN {{.Earliest "greatest.tine_to"}} AND greatest.tine_to AND {{$main.Sees "h.tine_to"}}
            {{historyOrder $t}} OFFSET 0) h
        ORDER BY tine_order DESC LIMIT 1) h ON true
    LEFT JOIN (
        SELECT * FROM (
            SELECT * FROM {{$t.Origins}} m
            WHERE {{withinOrigins $t .Of .Key}} AND m.tine_xid < '{{$main.Cut.Rows.Snapshot.Xmax}}' AND {{$main.Sees "m.tine_xid"}} AND m.tine_after >= 0
            {{latestOrigin $t}} LIMIT 8) m
        ORDER BY tine_after DESC, tine_xid DESC LIMIT 1) m ON true))
{{- end}}{{end}}
{{- end}}

{{/* Main's part of "past" in one pass over a key's history, if that is short and no merge has written the key. Otherwise it is null. */}}
{{define "short past on main"}}{{$t := .Rows.Table}}{{$main := .Rows.Layers.Main}}
    SELECT CASE WHEN count(*) < 16 AND NOT EXISTS (SELECT FROM {{$t.Origins}} m WHERE {{withinOrigins $t .Of .Key}} {{latestOrigin $t}} OFFSET 0)
        THEN concat('1,', (max(tine_write))[2], ',,,,', (max(tine_write))[1], ',,,',
            (NOT coalesce(bool_or(tine_shown), EXISTS (SELECT FROM {{$t.Live}} m WHERE {{same $t "m" .Of .Key}} OFFSET 0)))::int,
            ',', (max(tine_write) FILTER (WHERE tine_absent AND tine_write[1] > 0))[2], ',;') END
    FROM (
        SELECT tine_absent, CASE WHEN {{$main.Sees "tine_to"}} THEN ARRAY[tine_order, tine_to::text::int8] END AS tine_write,
            CASE WHEN NOT {{$main.Sees "tine_to"}} THEN ({{$main.Sees "tine_from"}} AND NOT tine_absent) IS TRUE END AS tine_shown
        FROM {{$t.History}} h WHERE {{within $t .Of .Key}} {{historyOrder $t}} LIMIT 16) h
{{- end}}

{{/* The rows of a recorder, which is the argument from here on. */}}
{{define "recorded rows"}}
SELECT tine_origin_branch, tine_origin_from, tine_past, tine_kept, tine_follows, tine_replaces
    {{- range $i, $c := .Landing.Theirs.KeyColumns}}, (tine_key ->> {{$i}})::{{.Stored}}{{collate .Collation}} AS {{.Field}}{{end}}
FROM jsonb_to_recordset({{.Rows}})
    r (tine_keys jsonb, tine_origin_branch int8, tine_origin_from xid8, tine_past text, tine_kept bool, tine_follows int8, tine_replaces bool),
    LATERAL (SELECT jsonb_array_elements(tine_keys)) k (tine_key)
{{end}}

{{/* A row that was to stay, and that a trigger has written, is no longer what its origin says. See "disown edits".
     A joined row was locked before it was read. */}}
{{define "record on main"}}{{$l := .Landing}}
WITH o AS MATERIALIZED (
    SELECT * FROM ({{template "recorded rows" .}} OFFSET 0) o, LATERAL (
        SELECT max(tine_order) FILTER (WHERE tine_to = pg_current_xact_id()) AS tine_order,
            bool_or(tine_to <> pg_current_xact_id() AND NOT pg_visible_in_snapshot(tine_to, '{{$l.Began}}')) AS tine_raced
        FROM (SELECT tine_to, tine_order {{template "their history" $l}} AND tine_to >= pg_snapshot_xmin('{{$l.Began}}') {{template "in key order" $l}}) h) h
), recorded AS (
    INSERT INTO {{$l.Theirs.Origins}} (tine_after, tine_origin_branch, tine_origin_from, tine_past, {{template "key fields" $l.Theirs}})
    SELECT coalesce(tine_order - tine_kept::int, tine_follows, 0),
        coalesce(tine_origin_branch, 1), coalesce(tine_origin_from, pg_current_xact_id()), tine_past, {{template "key fields" $l.Theirs}}
    FROM o RETURNING tine_after
), announced AS ( -- a merge may leave an origin and no history, which is all that row hosts watch
    INSERT INTO tine.writes (side) SELECT {{$l.Theirs.ID}}
    WHERE EXISTS (SELECT FROM tine.followers) AND (SELECT min(tine_after) FROM recorded) <= (SELECT coalesce(max(tine_follows), 0) FROM o)
)
SELECT WHERE EXISTS (SELECT FROM o WHERE tine_raced {{with $l.JoinedKeys}}AND {{$l.KeyOf "o"}} <> ALL ({{texts .}}){{end}})
{{end}}

{{define "record in a branch"}}{{$l := .Landing}}{{$t := $l.Theirs.Table}}
WITH recorded AS MATERIALIZED ({{template "recorded rows" .}}), owned AS (
    UPDATE {{$t.Versions}} SET tine_origin_branch = NULL, tine_origin_from = NULL WHERE ctid = ANY (ARRAY(
        SELECT t.tine_ctid FROM (SELECT * FROM recorded WHERE tine_origin_branch IS NULL AND NOT tine_kept) o, LATERAL ({{template "their version" $l}}) t
        WHERE t.tine_origin_from <> pg_current_xact_id() OR t.tine_origin_branch <> t.tine_branch))
), kept AS MATERIALIZED (
    SELECT t.tine_weight IS NULL AS tine_deleted, own.tine_ctid, '{"tine_kept": true}' || coalesce((
            SELECT jsonb_object_agg(key, value) FROM jsonb_each(own.tine_extra) WHERE key IN ('' {{range $l.MarkNames}}, '{{.}}'{{end}})), '{}') AS tine_marks
        {{- range $t.Columns}}, {{if .Equal}}coalesce(t.{{.Field}}, o.{{.Field}}){{else}}t.{{.Field}}{{end}} AS {{.Field}}{{end}}
    FROM recorded o LEFT JOIN LATERAL ({{template "their row" $l}}) t ON true LEFT JOIN LATERAL ({{template "their version" $l}}) own ON true
    WHERE o.tine_kept
), closed AS (
    UPDATE {{$t.Versions}} SET tine_to = pg_current_xact_id() WHERE ctid = ANY (ARRAY(
        SELECT tine_ctid FROM kept
        UNION ALL SELECT t.ctid FROM (SELECT * FROM recorded WHERE tine_replaces) o, LATERAL (
            SELECT ctid FROM {{$t.Versions}} t
            WHERE tine_branch = {{.Records}} AND {{same $t "t" $t "o"}} AND tine_to >= '9223372036854775807' ORDER BY tine_to LIMIT 1) t))
    RETURNING 1
), copied AS (
    INSERT INTO {{$t.Versions}} (tine_branch, tine_deleted, tine_extra {{range $t.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
    SELECT {{$l.Left.Branch}}, tine_deleted, coalesce({{extras $t "o"}}, '{}'::jsonb) || tine_marks {{range $t.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}}
    FROM kept o WHERE (SELECT count(*) FROM closed) >= 0
), written AS (
    INSERT INTO {{$t.Versions}} (tine_branch, tine_deleted, tine_extra, {{template "key fields" $t}})
    SELECT {{.Records}}, true, jsonb_build_object('tine_past', tine_past), {{template "key fields" $t}} FROM recorded WHERE (SELECT count(*) FROM closed) >= 0
)
SELECT WHERE false
{{end}}
