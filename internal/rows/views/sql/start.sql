{{/* Where a branch's rows start in an index. See start.go. In _entries the values are null if it had no such row. */}}
{{define "start"}}{{$s := .Arg}}{{$walk := .With $s.Read}}{{$order := list $s.Order "@field"}}
{{- $lineage := "tine_own int8, tine_branches int8[], tine_snapshots pg_snapshot[], tine_cut pg_snapshot, tine_given text[]"}}
CREATE UNLOGGED TABLE {{.Self}}_entries (tine_branch int8, tine_values text[], tine_seen pg_snapshot NOT NULL {{each $s.Order ", @field @type"}}, PRIMARY KEY (tine_branch, tine_values));

{{/* It has its caller's rights, and so is of no use to a branch. A version that has been replaced only makes the start earlier than it need be. */}}
CREATE FUNCTION {{.Self}}_first({{$lineage}}) RETURNS TABLE ({{list $s.Order "tine_@field @type"}}) LANGUAGE plpgsql STABLE
SET enable_seqscan = off SET jit = off SET plan_cache_mode = {{if $s.Partial}}force_custom_plan{{else}}force_generic_plan{{end}} AS $$
DECLARE
    tine_note {{.Self}}_entries;
BEGIN
    SELECT * INTO tine_note FROM {{.Self}}_entries WHERE tine_branch = tine_own AND tine_values = {{$s.Values}};
    IF NOT FOUND THEN
        RETURN QUERY SELECT {{list $s.Order "tine_t.@name"}} FROM ({{template "walk" $walk}}) tine_t WHERE {{$s.Where "tine_t.@name"}} ORDER BY {{$s.By "tine_t.@name"}} LIMIT 1;
        RETURN;
    END IF;
    RETURN QUERY SELECT * FROM (
        (SELECT {{list $s.Order "tine_t.@name AS @field"}} FROM ({{template "walk" $walk}}) tine_t
         WHERE {{$s.Where "tine_t.@name"}} AND ({{list $s.Order "tine_t.@name"}}) {{$s.From}} ({{list $s.Order "tine_note.@field"}}) ORDER BY {{$s.By "tine_t.@name"}} LIMIT 1)
        UNION ALL
        SELECT {{$order}} FROM unnest(tine_run.gaps(NULL) - tine_run.ended(tine_note.tine_seen)) tine_gap, LATERAL (
            SELECT * FROM {{.Versions}} r WHERE tine_branch = tine_own AND {{template "is written" "r"}} AND {{template "in gap" "r"}}
            ORDER BY tine_from OFFSET 0) r {{/* the order keeps the planner to the index */}}
        WHERE {{$s.Where "r.@field"}}
    ) tine_firsts ORDER BY {{$s.By "@field"}} LIMIT 1;
END $$;

CREATE FUNCTION {{.Self}}(tine_given text[]) RETURNS TABLE ({{list $s.Order "tine_@field @type"}}) {{template "definer"}} STABLE ROWS 1 AS $$
BEGIN
{{- if $s.Lasting}}
    IF NOT EXISTS (SELECT FROM {{.Self}}_entries WHERE tine_branch = tine_run.branch() AND tine_values = {{$s.Values}}) THEN
        RETURN QUERY SELECT {{$s.Unbounded}};
        RETURN;
    END IF;
{{- end}}
    RETURN QUERY SELECT * FROM {{.Self}}_first(tine_run.verified_branch(), tine_run.field(3)::int8[], tine_run.field(4)::pg_snapshot[], tine_run.field(5)::pg_snapshot, tine_given);
END $$;

{{/* The start and its snapshot are one statement's. A row host may be behind, and then has not all that the branch sees. */}}
CREATE FUNCTION {{.Self}}_note({{$lineage}}, tine_many int) RETURNS bool LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off SET lock_timeout = '100ms' AS $$
DECLARE
    tine_start record;
BEGIN
    LOCK TABLE {{.Need "layers"}} IN ACCESS SHARE MODE; -- before the snapshot, which then sees any rewrite
    SELECT pg_current_snapshot() AS tine_seen, tine_f.* INTO tine_start
    FROM (SELECT) tine_one LEFT JOIN {{.Self}}_first(tine_own, tine_branches, tine_snapshots, tine_cut, tine_given) tine_f ON true
    WHERE tine_run.covers(tine.main_shown(), tine_cut) AND tine.check_open(tine_own);
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    {{- $first := (index $s.Order 0).Field}}
    IF tine_start.tine_{{$first}} IS NOT NULL AND tine_many > (SELECT count(*) FROM (
        SELECT FROM {{.Need "layers"}} u WHERE tine_layer <> 2 AND {{$s.Where "u.@field"}}
          AND ({{list $s.Order "tine_start.tine_@field"}}) {{slice $s.From 0 1}} ({{list $s.Order "u.@field"}})
        {{- if $s.Appended}} AND u.{{template "within end" $walk}}{{end}} ORDER BY {{$s.By "u.@field"}} LIMIT tine_many) tine_before)
    THEN
        RETURN false;
    END IF;
    DELETE FROM {{.Self}}_entries WHERE (SELECT random() < 0.01) AND tine.fenced(tine_branch);
    INSERT INTO {{.Self}}_entries VALUES (tine_own, {{$s.Values}}, tine_start.tine_seen {{each $s.Order ", tine_start.tine_@field"}})
    ON CONFLICT (tine_branch, tine_values) DO UPDATE SET tine_seen = excluded.tine_seen {{each $s.Order ", @field = excluded.@field"}};
    RETURN true;
END $$
{{end}}
