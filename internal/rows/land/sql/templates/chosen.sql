{{/* Versions that are a choice between two others. The argument is a landing, unless it says otherwise; see chosen.go. */}}

{{/* Whether a version at the key of row o is only a choice of one that a side has seen, over others that it has not. The argument is a choicesQuery. */}}
{{define "gives way"}}
{{- if not .Possible}}false{{else}}
CASE WHEN {{.Stamp}}.tine_choices IS NULL THEN false
    {{- with .Barred}} WHEN {{$.Side.KeyOf "o"}} = ANY ({{texts .}}) THEN false{{end}} ELSE coalesce((
    SELECT kept AND NOT rejected FROM (
        SELECT position, {{.Side.Saw "k.branch" "k.from" "k.origin_branch" "k.origin_from"}} AS kept,
            {{.Side.Saw "r.branch" "r.from" "r.origin_branch" "r.origin_from"}} AS rejected
        FROM jsonb_array_elements({{.Stamp}}.tine_choices) WITH ORDINALITY c (choice, position),
            jsonb_to_record(choice -> 'kept') k {{template "identity fields"}}, jsonb_to_record(choice -> 'rejected') r {{template "identity fields"}}
    ) seen WHERE kept OR rejected ORDER BY position LIMIT 1), false) END
{{- end}}{{end}}

{{define "identity fields"}}(branch int8, "from" xid8, origin_branch int8, origin_from xid8){{end}}

{{/* The stamp of the source's version at the key of row o. */}}
{{define "our stamp"}}SELECT stamp.* FROM (SELECT {{.OfferedKey}}) o, LATERAL ({{template "stamp" .Offered}}) stamp{{end}}

{{/* Both sides' versions of some keys of ours. The argument is a sidesQuery. */}}
{{define "chosen sides"}}{{$query := .}}{{with .Landing}}
SELECT {{.KeyOf "o"}},
    json_build_object('branch', coalesce(s.tine_branch, o.tine_origin_branch), 'from', coalesce(s.tine_from, o.tine_origin_from),
        'origin_branch', o.tine_origin_branch, 'origin_from', o.tine_origin_from, 'choices', s.tine_choices),
    json_build_object('branch', coalesce(t.tine_branch, 0), 'from', coalesce(t.tine_from, '0'), 'origin_branch', coalesce(t.tine_origin_branch, t.tine_branch, 0),
        'origin_from', coalesce(t.tine_origin_from, t.tine_from, '0'), 'choices', t.tine_choices),
    t.tine_from IS NOT NULL AND NOT {{.SawKey "t.tine_branch" "t.tine_from" "t.tine_origin_branch" "t.tine_origin_from"}},
    {{template "gives way" $query.Ours}}, {{template "gives way" .Choices "t"}},
    CASE WHEN o.tine_deleted OR r.tine_weight IS NULL THEN o.tine_deleted AND r.tine_weight IS NULL ELSE {{digest .Shared "o"}} = {{digest .Shared "r"}} END
FROM ({{template "ours" .}}) o
LEFT JOIN LATERAL ({{template "our stamp" .}}) s ON true
LEFT JOIN LATERAL ({{if .Theirs.Layers.IsMainNow}}{{template "main's stamp" .Unknown}}{{else}}{{template "stamp" .Unknown}}{{end}}) t ON true
LEFT JOIN LATERAL ({{template "their row" .}}) r ON true
WHERE {{with $query.Keys}}{{$query.Landing.KeyOf "o"}} = ANY ({{texts .}}){{else}}s.tine_choices IS NOT NULL AND {{template "has choices" .}}{{end}}
{{end}}{{end}}

{{/* Whether the source has any in the table. This is asked once, and spares most merges a search for each key. */}}
{{define "has choices"}}(
    EXISTS (SELECT FROM {{.Ours.Versions}} v WHERE {{.Unreceived.Holds "v"}} AND v.tine_extra ? 'tine_choices')
    {{- if .OnMain.HasMain}}
    OR EXISTS (SELECT FROM {{.Ours.Origins}} WHERE {{.OnMain.Floor.Misses "tine_xid"}} AND tine_choices IS NOT NULL)
    {{- end}})
{{- end}}

{{/* The rows of ours that have a mark. */}}
{{define "marked rows"}}
SELECT o.*, mark.origin_branch AS tine_mark_branch, mark.origin_from AS tine_mark_from, mark.choices AS tine_choices, mark.kept AS tine_kept
FROM ({{template "ours" .}}) o, jsonb_to_record({{.Marks}} -> {{.KeyOf "o"}}) mark (origin_branch int8, origin_from xid8, choices jsonb, kept bool)
WHERE mark.kept IS NOT NULL
{{end}}

{{/* It gives a row if anyone else has changed one that main keeps since the checks began. One that a trigger has just written needs no origin. */}}
{{define "choices into main"}}
WITH o AS MATERIALIZED ({{template "marked rows" .}}), landed AS (
    UPDATE {{.Theirs.Origins}} m SET tine_choices = o.tine_choices,
        tine_origin_branch = coalesce(tine_mark_branch, 1), tine_origin_from = coalesce(tine_mark_from, pg_current_xact_id())
    FROM o WHERE NOT tine_kept AND {{same .Theirs.Table "m" .Theirs.Table "o"}} AND m.tine_xid = pg_current_xact_id()
), kept AS (
    INSERT INTO {{.Theirs.Origins}} (tine_after, tine_origin_branch, tine_origin_from, tine_choices, {{template "key fields" .Theirs}})
    SELECT coalesce((SELECT max(tine_order) FROM (SELECT tine_order {{template "their history" .}} {{template "in key order" .}}) h), 0),
        coalesce(tine_mark_branch, 1), coalesce(tine_mark_from, pg_current_xact_id()), tine_choices, {{template "key fields" .Theirs}}
    FROM o WHERE tine_kept AND NOT EXISTS (SELECT {{template "their history" .}} AND {{template "own history"}} {{template "in key order" .}})
), announced AS (
    INSERT INTO tine.writes (side) SELECT {{.Theirs.ID}} WHERE EXISTS (SELECT FROM tine.followers)
)
SELECT WHERE EXISTS (SELECT FROM o WHERE tine_kept AND {{template "written meanwhile" .}})
{{end}}

{{define "choices into a branch"}}
WITH marked AS MATERIALIZED ({{template "marked rows" .}}), landed AS (
    UPDATE {{.Theirs.Versions}} v SET tine_origin_branch = o.tine_mark_branch, tine_origin_from = o.tine_mark_from,
        tine_extra = coalesce(v.tine_extra, '{}') || jsonb_build_object('tine_choices', o.tine_choices)
    FROM marked o, LATERAL ({{template "their version" .}}) t WHERE NOT o.tine_kept AND v.ctid = t.tine_ctid
), kept AS MATERIALIZED (
    SELECT o.tine_mark_branch, o.tine_mark_from, t.tine_weight IS NULL AS tine_deleted, own.tine_ctid,
        jsonb_build_object('tine_choices', o.tine_choices, 'tine_kept', true) || coalesce((
            SELECT jsonb_object_agg(key, value) FROM jsonb_each(own.tine_extra) WHERE key IN ('tine_moved', 'tine_arrived')), '{}') AS tine_marks
        {{- range .Theirs.Columns}}, {{if .Equal}}coalesce(t.{{.Field}}, o.{{.Field}}){{else}}t.{{.Field}}{{end}} AS {{.Field}}{{end}}
    FROM marked o LEFT JOIN LATERAL ({{template "their row" .}}) t ON true LEFT JOIN LATERAL ({{template "their version" .}}) own ON true
    WHERE o.tine_kept
), closed AS (
    UPDATE {{.Theirs.Versions}} SET tine_to = pg_current_xact_id() WHERE ctid = ANY (ARRAY(SELECT tine_ctid FROM kept)) RETURNING 1
), written AS (
    INSERT INTO {{.Theirs.Versions}} (tine_branch, tine_origin_branch, tine_origin_from, tine_deleted, tine_extra
        {{- range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}})
    SELECT {{.Left.Branch}}, tine_mark_branch, tine_mark_from, tine_deleted, coalesce({{extras .Theirs.Table "o"}}, '{}'::jsonb) || tine_marks
        {{- range .Theirs.Columns}}{{if not .Extra}}, {{.Field}}{{end}}{{end}}
    FROM kept o WHERE (SELECT count(*) FROM closed) >= 0
)
SELECT WHERE false
{{end}}
