{{/* What stands in for an index that a branch has added to one of main's tables. See sideindex.go. */}}

{{/* Self is a view of the entries, in which main is branch 0. _covered has the snapshot of main that they cover, and _lacks, for a branch, the transactions that they do not.
     The index's expressions are a branch's text, so the entries belong to a role with little more than a branch's rights, which writes them. */}}
{{define "side index"}}{{$columns := .Arg.Columns}}{{$key := index .Keys 0}}
CREATE VIEW {{.Self}}_source AS SELECT * FROM (
    SELECT 2 AS tine_layer, tine_branch, tine_from, {{$key.Field}} AS tine_key {{each $columns ", @version AS @field"}} FROM {{.Versions}} r WHERE {{template "is written" "r"}}
    UNION ALL SELECT 1, 0, NULL, {{$key.Field}} {{each $columns ", @main"}} FROM {{.History}} r WHERE NOT tine_absent
    UNION ALL SELECT 0, 0, NULL, {{$key.Field}} {{each $columns ", @main"}} FROM {{.Live}} r
) r WHERE tine_rows.guard() {{if .Arg.Sparse}}AND {{.Arg.First.Field}} IS DISTINCT FROM NULL{{end}};
CREATE UNLOGGED TABLE {{.Self}}_entries AS SELECT tine_branch, tine_key {{each $columns ", @field"}} FROM {{.Self}}_source WITH NO DATA;
CREATE UNLOGGED TABLE {{.Self}}_covered (snapshot pg_snapshot NOT NULL, branch int8 PRIMARY KEY DEFAULT 0); -- with no index, its scan's penalty would swamp a plan's costs
CREATE UNLOGGED TABLE {{.Self}}_lacks (branch int8 PRIMARY KEY, gaps int8multirange NOT NULL);
CREATE UNLOGGED TABLE {{.Self}}_users (branch int8 NOT NULL);
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Self}}_entries WHERE tine_run.sealed();
CREATE VIEW {{.Self}}_gaps AS SELECT * FROM {{.Self}}_lacks WHERE tine_run.sealed();
GRANT SELECT ON {{.Self}}, {{.Self}}_covered, {{.Self}}_gaps TO {{.Role}};
GRANT SELECT ON {{.Self}}_source TO {{.Role}}_indexes;
ALTER TABLE {{.Self}}_entries OWNER TO {{.Role}}_indexes;
ALTER TABLE {{.Self}}_covered OWNER TO {{.Role}}_indexes;
ALTER TABLE {{.Self}}_lacks OWNER TO {{.Role}}_indexes;

{{- $entry := printf "tine_branch, tine_key %s" (each $columns ", @field")}}
{{- $distinct := printf "DISTINCT ON (record_send(ROW(tine_key, %s)))" (list $columns "@field")}}
{{- $isNew := printf "NOT EXISTS (SELECT FROM %s_entries e WHERE e.tine_branch = 0 AND e.tine_key %s r.tine_key AND record_image_eq(ROW(%s), ROW(%s)))"
    .Self $key.Equal (list $columns "e.@field") (list $columns "r.@field")}}
{{/* The entries have no index of their keys, and no statistics yet. Where the planner expects few rows, it would compare each with every entry. */}}
CREATE PROCEDURE {{.Self}}_write(tine_of int8, tine_writers int8multirange) LANGUAGE plpgsql
SET enable_nestloop = off SET enable_hashjoin = on SET enable_mergejoin = on AS $$
BEGIN
    IF tine_of = 0 THEN
        INSERT INTO {{.Self}}_entries SELECT {{$entry}} FROM {{.Self}}_source r WHERE tine_layer = 0 AND {{$isNew}};
        INSERT INTO {{.Self}}_entries SELECT {{$distinct}} {{$entry}} FROM {{.Self}}_source r WHERE tine_layer = 1 AND {{$isNew}};
    ELSE
        INSERT INTO {{.Self}}_entries SELECT {{$distinct}} {{$entry}} FROM unnest(tine_writers) tine_gap, LATERAL (
            SELECT * FROM {{.Self}}_source r WHERE tine_layer = 2 AND tine_branch = tine_of AND {{template "in gap" "r"}} OFFSET 0) r;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = '{{.Self}}_entries'::regclass) THEN
        CREATE INDEX ON {{.Self}}_entries {{.Arg.Using}};
    END IF;
END $$;

{{/* Nothing is copied until the lineage has written so many versions, which is none if main's table is large. An obstacle is a views.Obstacle. */}}
CREATE PROCEDURE {{.Self}}_fill(cut pg_snapshot, branches int8[], snapshots pg_snapshot[], least_written int8, payer int8, allowed int8, INOUT obstacle text DEFAULT '')
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' SET jit = off AS $$
DECLARE
    covers bool;
    lagging int8[]; -- the branches whose versions are worth copying
    writers int8multirange[]; -- for each, the transactions that wrote those
    written numeric;
    plan jsonb;
    wanted numeric; -- bytes, of the entries and their index, as the planner estimates them
    had int8;
BEGIN
{{- if .Arg.Common}}
    allowed := NULL; -- or whichever sibling came first would pay for all
{{- end}}
    IF NOT EXISTS (SELECT FROM {{.Self}}_users WHERE branch = branches[1]) THEN
        INSERT INTO {{.Self}}_users VALUES (branches[1]);
        DELETE FROM {{.Self}}_users WHERE ctid = ANY (ARRAY(SELECT ctid FROM {{.Self}}_users WHERE tine.fenced(branch) FOR UPDATE SKIP LOCKED));
    END IF;
    IF NOT pg_try_advisory_xact_lock(hashtext('tine side index'), '{{.Self}}'::regclass::int) THEN
        obstacle := CASE WHEN EXISTS (SELECT FROM {{.Self}}_covered tine_c WHERE tine_c.branch = 0 AND tine_run.covers(snapshot, cut)) THEN '' ELSE 'busy' END;
        RETURN;
    END IF;
    covers := EXISTS (SELECT FROM {{.Self}}_covered tine_c WHERE tine_c.branch = 0 AND tine_run.covers(snapshot, cut));
{{- if .Arg.Layered}}
    SELECT array_agg(id), array_agg(spans), sum(versions) INTO lagging, writers, written FROM unnest(branches, snapshots) layer (id, snapshot), LATERAL (
        -- Each open transaction on the server divides a span, and a query searches each gap. So a recent span is left if it has few versions.
        SELECT range_agg(tine_gap) AS spans, sum(versions) AS versions FROM (
            SELECT tine_gap, upper(tine_gap) <= pg_snapshot_xmin(seen)::text::int8 AS settled,
                (SELECT count(*) FROM {{.Versions}} r WHERE tine_branch = id AND {{template "is written" "r"}} AND {{template "in gap" "r"}}) AS versions
            FROM (SELECT CASE id WHEN branches[1] THEN pg_current_snapshot() ELSE snapshot END) now (seen),
                unnest(tine_run.gaps((SELECT gaps FROM {{.Self}}_lacks WHERE branch = id)) * tine_run.ended(seen)) tine_gap OFFSET 0
        ) counted WHERE settled OR versions >= {{.Arg.Lag}} / 10
    ) lag WHERE versions >= {{.Arg.Lag}};
{{- end}}
    IF lagging IS NULL AND covers OR NOT covers AND (coalesce(written, 0) < least_written OR NOT tine_run.covers(tine.main_shown(), cut)) THEN -- a row host may be behind
        RETURN;
    END IF;

    LOCK TABLE {{.Versions}} IN ACCESS SHARE MODE; -- first: see tine.exclude_readers
    WITH gone AS (DELETE FROM {{.Self}}_lacks WHERE branch <> ALL (branches) AND NOT EXISTS (SELECT FROM {{.Versions}} WHERE tine_branch = branch OFFSET 0) RETURNING branch)
    DELETE FROM {{.Self}}_entries WHERE EXISTS (TABLE gone) AND tine_branch = ANY (ARRAY(TABLE gone));
    EXPLAIN (FORMAT JSON) SELECT {{$entry}} FROM {{.Self}}_source WHERE tine_layer = 0 INTO plan;
    wanted := 2 * (plan #>> '{0,Plan,Plan Rows}')::numeric * (32 + (plan #>> '{0,Plan,Plan Width}')::numeric);
    had := pg_total_relation_size('{{.Self}}_entries');
    wanted := greatest(wanted - had, 0) + 128 * coalesce(written, 0);
    obstacle := CASE WHEN tine_run.spent(payer) + wanted > allowed THEN 'limit' WHEN tine_run.room_aside(wanted, {{.Arg.Room}}) THEN '' ELSE 'room' END;
    IF obstacle <> '' THEN
        RETURN;
    END IF;
    BEGIN
        IF NOT covers THEN
            DELETE FROM {{.Self}}_covered;
            INSERT INTO {{.Self}}_covered VALUES (tine.main_shown()); -- first: a row that this sees is still live for the entries, or by then is history
            PERFORM tine.run_as('{{.Role}}_indexes', 'CALL {{.Self}}_write(0, NULL)');
        END IF;
        FOR n IN 1 .. coalesce(cardinality(lagging), 0) LOOP
            PERFORM tine.run_as('{{.Role}}_indexes', format('CALL {{.Self}}_write(%s, %L)', lagging[n], writers[n]));
            INSERT INTO {{.Self}}_lacks AS l VALUES (lagging[n], tine_run.gaps(NULL) - writers[n]) ON CONFLICT (branch) DO UPDATE SET gaps = l.gaps - writers[n];
        END LOOP;
        PERFORM tine_run.within_limit(tine_run.spent(payer) + pg_total_relation_size('{{.Self}}_entries') - had, allowed);
    EXCEPTION WHEN SQLSTATE 'TN053' THEN -- the estimate was too low, and the dead entries still take room
        obstacle := 'limit';
    END;
    PERFORM tine_run.bill(payer, pg_total_relation_size('{{.Self}}_entries') - had) WHERE allowed IS NOT NULL;
    PERFORM tine.check_open(branches[1]); -- or reclaim may have taken what was to be copied
END $$
{{end}}

{{/* These take a row of the versions. Together they let it be found by the index of tine.create_versions. */}}
{{define "is written"}}NOT {{.}}.tine_deleted AND {{.}}.tine_from < '{{open}}'{{end}}
{{define "in gap"}}{{.}}.tine_from >= pg_catalog.lower(tine_gap)::pg_catalog.text::pg_catalog.xid8 AND {{.}}.tine_from < pg_catalog.upper(tine_gap)::pg_catalog.text::pg_catalog.xid8{{end}}

{{/* Rows are found by their keys if the side index covers the cut and gives few, and otherwise as if there were none. */}}
{{define "indexed aside"}}{{$c := .Arg.Source}}{{$a := .Arg.Aside}}{{$side := .SideIndex $a.Index}}{{$key := index .Keys 0}}
WITH tine_covered AS MATERIALIZED (SELECT FROM {{$side}}_covered tine_c WHERE tine_c.branch = 0 AND tine_run.covers(snapshot, {{$c.Cut}})),
{{range $n, $join := $a.Joins}}tine_joined{{$n}} (list) AS MATERIALIZED (SELECT {{$.Joined $.Arg $join}}), {{end}}
{{- if $a.Order}}tine_bound (value) AS MATERIALIZED ({{template "bound aside" .}}), {{end}}
tine_found (keys) AS MATERIALIZED (
    SELECT pg_catalog.array_agg(tine_key) FROM (
    {{- range $a.Ranges}}
        SELECT tine_key FROM {{template "each layer aside" $}}, LATERAL (
            SELECT tine_key FROM {{$side}} tine_u WHERE tine_u.tine_branch = tine_b.id AND {{$a.Where}} AND {{.}}
            {{with $a.Index.First}}ORDER BY tine_u.{{.Field}}{{end}} LIMIT {{$a.Most}}) tine_e {{/* the order keeps the planner to the index */}}
        UNION ALL
    {{- end}}
        SELECT tine_key FROM pg_catalog.unnest({{$c.Branches}}) tine_b (id),
            pg_catalog.unnest(tine_run.gaps((SELECT gaps FROM {{$side}}_gaps tine_g WHERE tine_g.branch = tine_b.id))) tine_gap, LATERAL (
            SELECT tine_u.{{$key.Field}} AS tine_key FROM {{.Need "sealed layers"}} tine_u
            WHERE tine_u.tine_layer = 2 AND tine_u.tine_branch = tine_b.id AND {{template "is written" "tine_u"}} AND {{template "in gap" "tine_u"}}
              AND ({{join $a.Ranges " OR "}}) AND {{$a.Harmless}}
              {{with $a.Risky}}AND CASE WHEN {{template "visible" $.With ($.Arg.ByKeys.Of "tine_u" "@field")}} THEN {{.}} END{{end}} OFFSET 0) tine_e
        LIMIT {{$a.Most}}) found
    WHERE EXISTS (TABLE tine_covered)
    HAVING pg_catalog.count(*) < {{$a.Most}} AND EXISTS (TABLE tine_covered)
    {{- if and $a.Order (not $a.Leads)}} AND EXISTS (TABLE tine_bound){{end}}
)
SELECT * FROM ({{template "few" .With .Arg.ByKeys}} AND u.{{$key.Field}} {{$key.Equal}} ANY ((TABLE tine_found)::{{$key.Stored}}[]) OFFSET 0) found WHERE EXISTS (TABLE tine_found)
UNION ALL
SELECT * FROM ({{template "many" .}}) unaided WHERE NOT EXISTS (TABLE tine_found)
{{end}}

{{define "each layer aside"}}{{if .Arg.Aside.Index.Layered}}pg_catalog.unnest(pg_catalog.array_append({{.Arg.Source.Branches}}, 0::pg_catalog.int8)){{else}}(SELECT 0){{end}} tine_b (id){{end}}

{{/* A value that the last wanted row does not follow. Any so many rows that the query wants give one, so it takes each layer's first. One row may have several entries. */}}
{{define "bound aside"}}{{$a := .Arg.Aside}}{{$o := $a.Order}}{{$field := $o.Column.Field}}{{$value := printf "%s.%s" $o.Alias (quote $o.Column.Name)}}
{{- $count := printf "least(greatest(%s, 1), %d)" $o.Count $a.Most}}
SELECT tine_value FROM (
    SELECT DISTINCT tine_key, tine_value FROM {{template "each layer aside" .}}, LATERAL (
        SELECT tine_u.tine_key, tine_value FROM (
            SELECT * FROM {{.SideIndex $a.Index}} tine_u WHERE tine_u.tine_branch = tine_b.id AND {{$a.Where}} AND tine_u.{{$field}} IS DISTINCT FROM NULL
            ORDER BY tine_u.{{$field}} {{$o.Direction}} LIMIT {{$a.Most}}
        ) tine_u, LATERAL (
            SELECT {{$value}} AS tine_value FROM ({{template "point" .With (.Arg.ByKey "tine_u.tine_key")}}) {{$o.Alias}}
            WHERE ({{$o.Where}}) AND {{$value}} OPERATOR({{quote $o.Home}}.=) tine_u.{{$field}} OFFSET 0
        ) tine_seen LIMIT {{$count}} * 3 / 2
    ) tine_e
) tine_first ORDER BY tine_value {{$o.Direction}} OFFSET {{$count}} - 1 LIMIT 1
{{end}}

{{/* The "probe" of a unique index. _keys gives those of the rows that may have some entries, or NULL if it cannot tell. _fresh has the rows that it passes over. */}}
{{define "probe aside"}}{{$u := .Arg}}{{$side := .SideIndex $u.Side}}{{$key := index .Keys 0}}{{$c := .Context.Probing ""}}
CREATE FUNCTION {{.Self}}_keys(tine_rows {{.Row}}[]) RETURNS {{$key.Stored}}[] {{template "definer"}} STABLE AS $$
DECLARE
    tine_most CONSTANT int := 1000 + 4 * cardinality(tine_rows);
    tine_keys {{$key.Stored}}[];
BEGIN
    IF tine_run.gate() AND EXISTS (SELECT FROM {{$side}}_covered tine_c WHERE tine_c.branch = 0 AND tine_run.covers(snapshot, tine_run.field(5)::pg_snapshot)) THEN
        tine_keys := ARRAY(SELECT tine_key FROM unnest(tine_rows) tine_new, unnest(tine_run.field(3)::int8[] || 0::int8) tine_layer, LATERAL (
            SELECT e.tine_key FROM {{$side}}_entries e, LATERAL (SELECT {{list $u.Side.Columns "e.@field AS @name"}}) tine_t
            WHERE e.tine_branch = tine_layer AND {{$u.Matches}} OFFSET 0) tine_e LIMIT tine_most);
    END IF;
    RETURN CASE WHEN cardinality(tine_keys) < tine_most THEN tine_keys END;
END $$;
ALTER FUNCTION {{.Self}}_keys OWNER TO {{.Role}}_indexes;

CREATE VIEW {{.Self}}_fresh AS SELECT tine_t.* FROM unnest({{$c.Branches}}) tine_b (id), unnest(tine_run.gaps((SELECT gaps FROM {{$side}}_lacks WHERE branch = tine_b.id))) tine_gap, LATERAL (
    {{template "keyed rows" .With $c}} AND u.tine_layer = 2 AND u.tine_branch = tine_b.id AND {{template "is written" "u"}} AND {{template "in gap" "u"}} OFFSET 0) tine_t;
GRANT SELECT ON {{.Self}}_fresh TO {{.Role}};

CREATE FUNCTION {{.Self}}(tine_new {{.Row}}, tine_old {{.Row}}) RETURNS {{.Row}} LANGUAGE plpgsql STABLE AS $$
DECLARE
    tine_keys {{$key.Stored}}[] := {{.Self}}_keys(ARRAY[tine_new]);
    tine_found {{.Row}};
BEGIN
    IF tine_keys IS NULL THEN
        RETURN {{$u.Unaided}}(tine_new, tine_old);
    END IF;
    FOR tine_found IN SELECT * FROM {{$u.Candidates .Self "tine_keys"}} tine_t WHERE CASE WHEN {{$u.Covered}} THEN {{$u.Matches}} END LOOP
        CONTINUE WHEN {{all .Keys "tine_found.@name @equal tine_old.@name"}};
        RETURN tine_found;
    END LOOP;
    RETURN NULL;
END $$
{{end}}
