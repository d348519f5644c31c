-- Work on every table's side tables in one call. The caller turns sequential scans off.

-- Runs a query for one value, and gives back its locks, which a transaction would keep. The server's lock table has room
-- for a few thousand in all, so whatever visits a number of tables that grows with the cluster does it through this.
CREATE OR REPLACE FUNCTION tine.glance(query text, OUT answer text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    EXECUTE query INTO answer;
    RAISE SQLSTATE 'TN0GL';
EXCEPTION WHEN SQLSTATE 'TN0GL' THEN
    NULL;
END $$;

-- A side table's size, or NULL if DDL holds it for more than a moment.
CREATE OR REPLACE FUNCTION tine.size_unless_locked(side regclass) RETURNS int8
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
    RETURN coalesce(pg_relation_size(side), 0);
EXCEPTION WHEN lock_not_available THEN
    RETURN NULL;
END $$;

-- Those of some tables in which the branches may have versions. It waits for no DDL that can tell that they have none: see seized.sql.
CREATE OR REPLACE FUNCTION tine.maybe_written(tables int8[], branches int8[]) RETURNS SETOF int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    spared int8[] := '{}';
    id int8;
    size int8;
BEGIN
    FOREACH id IN ARRAY tables LOOP
        CONTINUE WHEN id = ANY (spared);
        size := tine.size_unless_locked(to_regclass('tine_rows.v' || id));
        IF size IS NULL THEN
            spared := ARRAY(SELECT held.id FROM tine.seized() held WHERE tine.spares(words, branches));
        END IF;
        IF (CASE WHEN id = ANY (spared) THEN false ELSE coalesce(size > 0, tine.is_filled('v', id)) END) THEN
            RETURN NEXT id;
        END IF;
    END LOOP;
END $$;

-- Which of these tables the branches have written.
CREATE OR REPLACE FUNCTION tine.written(tables int8[], branches int8[]) RETURNS SETOF int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    id int8;
BEGIN
    FOR id IN SELECT tine.maybe_written(tables, branches) LOOP
        IF tine.glance(format('SELECT true FROM tine_rows.v%s WHERE tine_branch = ANY (%L::int8[]) LIMIT 1', id, branches))::bool THEN
            RETURN NEXT id;
        END IF;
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

-- Whether a table's history (h), versions (v) or origins (o) have any page. It costs a tenth of a query, and keeps no lock.
CREATE OR REPLACE FUNCTION tine.is_filled(side text, id int8) RETURNS bool
LANGUAGE sql RETURN coalesce(pg_relation_size(to_regclass('tine_rows.' || side || id::text), 'main') > 0, false);

CREATE OR REPLACE FUNCTION tine.filled_sides(id int8) RETURNS text[]
LANGUAGE sql RETURN array_remove(ARRAY[
    CASE WHEN tine.is_filled('h', id) THEN 'h' END, CASE WHEN tine.is_filled('v', id) THEN 'v' END, CASE WHEN tine.is_filled('o', id) THEN 'o' END], NULL);

-- The tables that hold anything at all.
CREATE OR REPLACE FUNCTION tine.occupied() RETURNS SETOF tine.tables
LANGUAGE sql STABLE AS $$
    SELECT * FROM tine.tables WHERE tine.filled_sides(id) <> '{}'
$$;

-- What pruning and mirroring need to know of a set of side tables, as a schema.Table.
CREATE OR REPLACE FUNCTION tine.outline(t tine.tables) RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_build_object('id', t.id, 'name', t.name, 'private', t.branch <> 1, 'columns', t.columns,
    'key', ARRAY(SELECT name FROM tine.columns(tine.key_columns(t))));

-- Counts exactly up to a bound, and takes the statistics' word beyond it, and for a table that DDL holds.
CREATE OR REPLACE FUNCTION tine.usage(OUT versions int8, OUT bytes int8)
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    bound CONSTANT int := 10000;
    side regclass;
    size int8;
    counted int8;
    width float8;
BEGIN
    versions := 0;
    bytes := 0;
    FOR side, size IN SELECT oid, tine.size_unless_locked(oid) FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' LOOP
        CONTINUE WHEN size = 0;
        IF size IS NULL THEN
            versions := versions + pg_stat_get_live_tuples(side);
            bytes := bytes + coalesce((SELECT relpages FROM pg_class WHERE oid = side), 0) * current_setting('block_size')::int8;
            CONTINUE;
        END IF;
        BEGIN
            SELECT measured[1], measured[2] INTO counted, width FROM CAST(tine.glance(format(
                'SELECT ARRAY[count(*), coalesce(avg(%s), 0)] FROM (SELECT * FROM %s LIMIT %s) r',
                (SELECT string_agg(format('coalesce(pg_column_size(%I), 0)', attname), ' + ') || ' + 28'
                 FROM pg_attribute WHERE attrelid = side AND attnum > 0 AND NOT attisdropped), side, bound)) AS float8[]) measured;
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

-- A schema's views, tables, functions and types, each after those that can depend on it.
CREATE OR REPLACE FUNCTION tine.contents(schema oid) RETURNS TABLE (catalog oid, object oid)
LANGUAGE sql STABLE AS $$
    SELECT classid, objid FROM ONLY pg_depend d
    WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, schema)
      AND (classid IN ('pg_proc'::regclass, 'pg_type'::regclass)
           OR classid = 'pg_class'::regclass AND (SELECT relkind IN ('v', 'r') FROM pg_class WHERE oid = objid))
      AND NOT EXISTS (SELECT FROM ONLY pg_depend part WHERE (part.classid, part.objid, part.deptype) = (d.classid, d.objid, 'i'))
    ORDER BY objid DESC
$$;

-- Drops one of Tine's schemas a few objects to a transaction, since each takes several places in the server's lock table.
CREATE OR REPLACE PROCEDURE tine.dismantle(schema oid)
LANGUAGE plpgsql AS $$
DECLARE
    o record;
    statement text;
BEGIN
    FOR o IN SELECT * FROM tine.contents(schema) WITH ORDINALITY LOOP
        PERFORM set_config('client_min_messages', 'warning', true);
        SELECT format('DROP %s IF EXISTS %s CASCADE', type, identity) INTO statement FROM pg_identify_object(o.catalog, o.object, 0) WHERE identity IS NOT NULL;
        EXECUTE coalesce(statement, '');
        IF o.ordinality % 20 = 0 THEN
            COMMIT;
        END IF;
    END LOOP;
    PERFORM set_config('client_min_messages', 'warning', true);
    EXECUTE coalesce((SELECT format('DROP SCHEMA IF EXISTS %I CASCADE', nspname) FROM pg_namespace WHERE oid = schema), '');
END $$;

-- Drops what was built for a generation, and its record. A large schema is only put out of use here: see abandoned.sql.
CREATE OR REPLACE FUNCTION tine.drop_generation(generation text) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    space record;
    room int8 := 100; -- objects
BEGIN
    PERFORM pg_advisory_xact_lock_shared(tine.era_lock());
    FOR space IN SELECT oid, nspname FROM pg_namespace WHERE starts_with(nspname, 'tine_g_' || generation) AND nspname !~ '_past0' LOOP
        room := room - (SELECT count(*) FROM tine.contents(space.oid));
        IF room >= 0 THEN
            EXECUTE format('DROP SCHEMA IF EXISTS %I CASCADE', space.nspname);
        ELSE
            EXECUTE format('ALTER SCHEMA %I RENAME TO %I', space.nspname, left(space.nspname, 23) || '_past0' || space.oid);
        END IF;
    END LOOP;
    DELETE FROM tine.generations g WHERE g.generation = drop_generation.generation;
END $$;

-- A transaction id that no history, origin or closed version precedes.
CREATE OR REPLACE FUNCTION tine.oldest() RETURNS xid8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    oldest xid8 := pg_snapshot_xmin(pg_current_snapshot());
    side name; -- the regclass of a table that has just been dropped would print as a number
BEGIN
    FOR side IN SELECT relname FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname !~ '^[kf]' LOOP
        oldest := least(oldest, tine.glance(format($sql$SELECT %1$s FROM tine_rows.%2$I WHERE %1$s <> '9223372036854775807' ORDER BY 1 LIMIT 1$sql$,
            CASE WHEN side::text ^@ 'o' THEN 'tine_xid' ELSE 'tine_to' END, side))::xid8);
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
    PERFORM tine.prune_tallies(horizon);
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
