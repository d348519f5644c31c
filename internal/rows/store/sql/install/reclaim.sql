-- Work on every table's side tables in one call. The caller turns sequential scans off.

-- Which of these tables the branches have written.
CREATE OR REPLACE FUNCTION tine.written(tables int8[], branches int8[]) RETURNS SETOF int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    id int8;
BEGIN
    FOREACH id IN ARRAY tables LOOP
        RETURN QUERY EXECUTE format('SELECT $1 FROM tine_rows.v%s WHERE tine_branch = ANY ($2) LIMIT 1', id) USING id, branches;
    END LOOP;
END $$;

-- Sets fenced branches aside while a transaction that began before the fence can
-- still write to them, and returns the others, with those set aside earlier.
CREATE OR REPLACE FUNCTION tine.quiet(branches int8[]) RETURNS int8[]
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine.lingering SELECT unnest(branches) ON CONFLICT DO NOTHING;
    RETURN ARRAY(SELECT branch FROM tine.lingering
                 WHERE CASE WHEN pg_try_advisory_lock(tine.lock_key(branch)) THEN pg_advisory_unlock(tine.lock_key(branch)) END);
END $$;

-- The tables that hold anything at all.
CREATE OR REPLACE FUNCTION tine.occupied() RETURNS SETOF tine.tables
LANGUAGE sql STABLE AS $$
    SELECT * FROM tine.tables t WHERE EXISTS (
        SELECT FROM unnest('{h,v,o}'::text[]) side WHERE pg_relation_size(to_regclass('tine_rows.' || side || t.id)) > 0)
$$;

-- What pruning and mirroring need to know of a set of side tables, as a schema.Table.
CREATE OR REPLACE FUNCTION tine.outline(t tine.tables) RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_build_object('id', t.id, 'name', t.name, 'private', t.branch <> 1, 'columns', t.columns,
    'key', ARRAY(SELECT name FROM tine.columns(tine.key_columns(t))));

-- Counts exactly up to a bound, and takes the statistics' word beyond it.
CREATE OR REPLACE FUNCTION tine.usage(OUT versions int8, OUT bytes int8)
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    bound CONSTANT int := 10000;
    side regclass;
    counted int8;
    width float8;
BEGIN
    versions := 0;
    bytes := 0;
    FOR side IN SELECT oid FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND pg_relation_size(oid) > 0 LOOP
        BEGIN
            EXECUTE format('SELECT count(*), coalesce(avg(%s), 0) FROM (SELECT * FROM %s LIMIT %s) r',
                (SELECT string_agg(format('coalesce(pg_column_size(%I), 0)', attname), ' + ') || ' + 28'
                 FROM pg_attribute WHERE attrelid = side AND attnum > 0 AND NOT attisdropped), side, bound) INTO counted, width;
        EXCEPTION WHEN undefined_table OR undefined_column OR syntax_error OR null_value_not_allowed THEN
            CONTINUE WHEN pg_relation_size(side) IS NULL; -- reclaim has dropped it meanwhile
            RAISE;
        END;
        IF counted = bound THEN
            counted := greatest(counted, pg_stat_get_live_tuples(side));
        END IF;
        versions := versions + counted;
        bytes := bytes + counted * width;
    END LOOP;
END $$;

-- Drops what was built for a generation, and its record.
CREATE OR REPLACE FUNCTION tine.drop_generation(generation text) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    schema name;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(tine.era_lock());
    FOR schema IN SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'tine_g_' || generation) LOOP
        EXECUTE format('DROP SCHEMA IF EXISTS %I CASCADE', schema);
    END LOOP;
    DELETE FROM tine.generations g WHERE g.generation = drop_generation.generation;
END $$;

-- A transaction id that no history, origin or closed version precedes.
CREATE OR REPLACE FUNCTION tine.oldest() RETURNS xid8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    oldest xid8 := pg_snapshot_xmin(pg_current_snapshot());
    side regclass;
BEGIN
    FOR side IN SELECT oid FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname !~ '^[kf]' LOOP
        EXECUTE format($sql$SELECT least($1, (SELECT %1$s FROM %2$s WHERE %1$s <> '9223372036854775807' ORDER BY 1 LIMIT 1))$sql$,
            CASE WHEN side::text ^@ 'tine_rows.o' THEN 'tine_xid' ELSE 'tine_to' END, side) INTO oldest USING oldest;
    END LOOP;
    RETURN oldest;
END $$;

-- Empties a large history at a stroke if all of it precedes a transaction, as after a bulk load. TRUNCATE
-- ignores snapshots, so every one in use must be recent enough to see the fences of the branches that read it.
CREATE OR REPLACE FUNCTION tine.clear_history(id int8, before xid8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    history CONSTANT text := 'tine_rows.h' || id;
    needed CONSTANT text := format('SELECT EXISTS (SELECT FROM %s WHERE tine_to >= $1)', history);
    recent CONSTANT xid := pg_snapshot_xmax(pg_current_snapshot())::xid;
    stays bool;
BEGIN
    EXECUTE needed INTO stays USING before;
    IF stays THEN
        RETURN;
    END IF;
    PERFORM pg_sleep(0.25); -- for short statements to end
    IF NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'
                   AND pid <> pg_backend_pid() AND age(backend_xmin) > age(recent)) THEN
        EXECUTE format('LOCK %s NOWAIT', history);
        EXECUTE needed INTO stays USING before;
        IF NOT stays THEN
            EXECUTE 'TRUNCATE ' || history;
        END IF;
    END IF;
EXCEPTION WHEN lock_not_available THEN
    NULL; -- its rows are deleted one by one instead
END $$;

-- Deletes the markers that precede the horizon and are not kept. The manifest refuses any fork from them.
CREATE OR REPLACE FUNCTION tine.prune_markers(horizon int8, kept int8[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    WITH gone AS (
        DELETE FROM tine.markers m USING tine.markers h
        WHERE h.id = horizon AND m.id < horizon AND pg_snapshot_xmax(m.snapshot) < pg_snapshot_xmax(h.snapshot)
          AND (m.id IN (SELECT unnest(kept))) IS NOT TRUE
        RETURNING m.id
    )
    DELETE FROM tine.draws WHERE marker = ANY (ARRAY(TABLE gone));
    DELETE FROM tine.doubts;
    PERFORM tine.accept_recovery();
    IF to_regclass('tine_run.shortcuts') IS NOT NULL THEN -- each is dropped like a branch, once its cut is gone
        WITH gone AS (DELETE FROM tine_run.shortcuts WHERE marker < 1::int8 << 62 AND marker NOT IN (SELECT id FROM tine.markers) RETURNING marker)
        INSERT INTO tine.lingering SELECT -marker FROM gone ON CONFLICT DO NOTHING;
    END IF;
    IF to_regclass('tine_run.certified') IS NOT NULL THEN -- only a transaction that overlapped can need one
        DELETE FROM tine_run.certified WHERE age(xact::xid) > (SELECT max(age(backend_xmin)) FROM pg_stat_get_activity(NULL));
    END IF;
    IF NOT EXISTS (SELECT FROM tine.markers WHERE read) AND pg_try_advisory_xact_lock(tine.lock_key(0)) THEN
        UPDATE tine.state SET cuts_gone = taken FROM pg_sequence_last_value('tine.cuts_taken') taken
        WHERE cuts_gone < taken AND NOT EXISTS (SELECT FROM tine.markers WHERE read);
    END IF;
    UPDATE tine.state s SET horizon = prune_markers.horizon WHERE s.horizon < prune_markers.horizon;
END $$;
