-- Choosing how to read large tables. See scan.go.

-- A digit for each table: 0 if neither main since the cut nor the token's lineage has written it, 1 if they have written fewer
-- than so many versions, 3 if that holds but for main and the farthest of several branches, and 2 otherwise.
-- It is only advice, so it gives none where it would have to fail.
CREATE OR REPLACE FUNCTION tine_run.survey(token text, tables int8[], few int) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tine.context = '' AS $$
DECLARE
    id int8;
    written int;
    nearer int;
    branches int8[];
    digits text := '';
BEGIN
    PERFORM set_config('tine.context', split_part(token, E'\n', 1), true);
    PERFORM tine_run.verified_branch();
    branches := tine_run.field(3);
    FOREACH id IN ARRAY tables LOOP
        EXECUTE format($sql$
            SELECT count(*) FROM (
                SELECT FROM tine_rows.v%1$s WHERE tine_branch = ANY ($1) AND pg_visible_in_snapshot(tine_from, $2[array_position($1, tine_branch)])
                UNION ALL SELECT FROM tine_rows.h%1$s WHERE tine_to >= pg_snapshot_xmin($3) AND NOT pg_visible_in_snapshot(tine_to, $3)
                LIMIT $4) changes
        $sql$, id) INTO written USING branches, tine_run.field(4)::pg_snapshot[], tine_run.field(5)::pg_snapshot, few;
        nearer := few;
        IF written = few AND cardinality(branches) > 1 THEN
            EXECUTE format('SELECT count(*) FROM (SELECT FROM tine_rows.v%s WHERE tine_branch = ANY ($1) LIMIT $2) changes', id) INTO nearer USING trim_array(branches, 1), few;
        END IF;
        digits := digits || CASE WHEN written = 0 THEN '0' WHEN written < few THEN '1' WHEN nearer < few THEN '3' ELSE '2' END;
    END LOOP;
    RETURN digits;
EXCEPTION WHEN undefined_table OR deadlock_detected THEN
    RETURN '';
END $$;

-- For a table that was first written between the survey and the statement.
CREATE OR REPLACE FUNCTION tine_run.overtaken() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    RETURN tine_run.lost_race();
END $$;

-- Sets the planner up for a statement that reads 'plain' tables or 'layered' ones, or whose plan is 'shared'. 'off' puts it back.
-- Any other words are methods to do without, in a plan that is shared too.
-- With no statistics for a union, it takes a tenth of a hash table to be in each bucket, and would sort or probe instead.
-- So operators are made nearly free, and the rest keeps inner loops from looking free too.
CREATE OR REPLACE FUNCTION tine_run.plan_for(tables text) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    names text[] := '{enable_seqscan,plan_cache_mode,enable_mergejoin,cpu_operator_cost,enable_material,cpu_index_tuple_cost}';
    wanted text[];
    before text[];
BEGIN
    CASE tables
    WHEN 'shared' THEN wanted := '{on}';
    WHEN 'plain' THEN wanted := '{on,force_custom_plan}';
    WHEN 'layered' THEN wanted := '{on,force_custom_plan,off,0.000001,off,0.02}';
    WHEN 'off' THEN
        before := pg_catalog.current_setting('tine.planner');
        names := before[1 : pg_catalog.cardinality(before) / 2];
        wanted := before[pg_catalog.cardinality(before) / 2 + 1 :];
    ELSE
        names := pg_catalog.string_to_array(pg_catalog.regexp_replace(tables, '[a-z]+', E'enable_\\&', 'g'), ' ');
        wanted := pg_catalog.array_fill('off'::pg_catalog.text, ARRAY[pg_catalog.cardinality(names)]);
    END CASE;
    before := names[1 : pg_catalog.cardinality(wanted)];
    FOR i IN 1 .. pg_catalog.cardinality(wanted) LOOP -- assignments, which take no query
        before := pg_catalog.array_append(before, pg_catalog.current_setting(names[i]));
        wanted[i] := pg_catalog.set_config(names[i], wanted[i], true);
    END LOOP;
    RETURN pg_catalog.set_config('tine.planner', before::pg_catalog.text, true) IS NOT NULL;
END $$;

-- Whether one snapshot sees every transaction that another does.
CREATE OR REPLACE FUNCTION tine_run.covers(later pg_snapshot, earlier pg_snapshot) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN pg_snapshot_xmax(earlier) <= pg_snapshot_xmax(later) AND NOT EXISTS (SELECT FROM pg_snapshot_xip(later) running WHERE pg_visible_in_snapshot(running, earlier));
END $$;

-- Whether all side indexes would hold at most so many bytes if one grew. If not, it empties some that no live branch uses, for the next attempt: this
-- one would hold their locks throughout. Every snapshot then finds them empty, and so takes them to cover nothing.
CREATE OR REPLACE FUNCTION tine_run.room_aside(growth numeric, most numeric) RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
DECLARE
    tables CONSTANT regclass[] := ARRAY(SELECT oid FROM pg_class WHERE relname ~ '^side_index.*_entries$' AND relkind = 'r' AND relpersistence = 'u'
        AND relnamespace::regnamespace::text ^@ 'tine_g_' ORDER BY oid);
    total numeric := growth + (SELECT coalesce(sum(pg_total_relation_size(entries)), 0) FROM unnest(tables) entries);
    fits CONSTANT bool := total <= most;
    name text;
    bytes int8;
    used bool;
BEGIN
    FOR name, bytes IN SELECT left(entries::text, -length('_entries')), pg_total_relation_size(entries) FROM unnest(tables) entries
        WHERE total > most AND pg_relation_size(entries) > 0
    LOOP
        BEGIN
            EXECUTE format('SELECT EXISTS (SELECT FROM %s_users WHERE NOT tine.fenced(branch))', name) INTO used;
            CONTINUE WHEN used OR NOT pg_try_advisory_xact_lock(hashtext('tine side index'), name::regclass::int);
            EXECUTE format('TRUNCATE %1$s_covered, %1$s_lacks, %1$s_entries', name);
            total := total - bytes;
        EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name THEN
        END;
        EXIT WHEN total <= most;
    END LOOP;
    RETURN fits;
END $$;

-- The transactions that had ended at a snapshot.
CREATE OR REPLACE FUNCTION tine_run.ended(snapshot pg_snapshot) RETURNS int8multirange
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN int8multirange(int8range(0, pg_snapshot_xmax(snapshot)::text::int8))
        - (SELECT coalesce(range_agg(int8range(running::text::int8, running::text::int8, '[]')), '{}') FROM pg_snapshot_xip(snapshot) running);
END $$;

-- The transactions whose versions a side index lacks, given what it has noted of their branch.
CREATE OR REPLACE FUNCTION tine_run.gaps(noted int8multirange) RETURNS int8multirange
LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN coalesce(noted, '{[0,9223372036854775807)}');

-- See seek.go.
CREATE OR REPLACE FUNCTION tine_run.detour(int8) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE COST 100000 AS $$ BEGIN RETURN true; END $$;

-- A branch's ANALYZE. All branches share the versions' statistics, and plan again when those change.
-- So they are renewed only if this one has written far more than the planner expects of it.
CREATE OR REPLACE FUNCTION tine_run.analyze(tables int8[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    branch CONSTANT int8 := tine_run.verified_branch();
    versions regclass;
    own text;
    plan jsonb;
    expected numeric;
    surprising bool;
BEGIN
    FOR versions IN SELECT v FROM unnest(tables) id, to_regclass('tine_rows.v' || id) v WHERE pg_relation_size(v) > 0 LOOP
        own := format('SELECT true FROM %s WHERE tine_branch = %s', versions, branch);
        EXECUTE 'EXPLAIN (FORMAT JSON) ' || own INTO plan;
        expected := CASE WHEN EXISTS (SELECT FROM pg_statistic WHERE starelid = versions) THEN plan #>> '{0,Plan,Plan Rows}' ELSE '0' END;
        EXECUTE own || ' LIMIT 1 OFFSET $1' INTO surprising USING (200 + 4 * expected)::int8;
        IF surprising THEN
            EXECUTE format('ANALYZE (SKIP_LOCKED) %s', versions);
        END IF;
    END LOOP;
END $$;

-- Whether some branches have more than so many versions of a table. See start.go.
CREATE OR REPLACE FUNCTION tine_run.has_versions(id int8, branches int8[], many int) RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_bitmapscan = off SET lock_timeout = '100ms' AS $$
DECLARE
    has bool;
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM tine_rows.v%s WHERE tine_branch = ANY ($1) OFFSET $2)', id) INTO has USING branches, many;
    RETURN has;
END $$;
