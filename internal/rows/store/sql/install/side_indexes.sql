-- The side tables have an index for each of the user's b-trees, so that a branch's query finds one in every layer.
--
-- Such a mirror must take every row that main's index did, so it leaves out the same rows. It must also be of no use
-- to a search by key: an empty table's indexes all cost the same, and a plan outlives the table's being empty.

-- What keeps a search by key off a mirror of the versions, which begins with the branch as the key's index does.
-- Only a condition on the mirror's first field implies it. package ddl does the same for a branch's own tables.
CREATE OR REPLACE FUNCTION tine.mirror_predicate(key text[], first text, seeks_nulls bool) RETURNS text
LANGUAGE sql IMMUTABLE RETURN CASE
    WHEN key = '{}' THEN ''
    WHEN first = ANY (key) OR seeks_nulls THEN ' WHERE NOT tine_deleted'
    ELSE ' WHERE ' || first || ' IS NOT NULL' END;

-- Whether an index's values are of a fixed or small size, and so fit with room to spare, whichever rows they are in.
CREATE OR REPLACE FUNCTION tine.is_narrow(index oid, keys int) RETURNS bool
LANGUAGE sql STABLE RETURN NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = index AND attlen < 0
    AND NOT (atttypid IN ('varchar'::regtype, 'bpchar'::regtype) AND atttypmod BETWEEN 0 AND 600 / keys));

-- The history keeps a version of a hot row for each cut. A mirror that ends with their intervals goes straight past those
-- that ended before a cut, and passes over later ones without reading them. A wide one has no room: main's write could fail.
CREATE OR REPLACE FUNCTION tine.has_interval(mirror oid) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = mirror AND attname = 'tine_from');

-- The mirrors that a table should have. Versions get only plain columns: an expression that main adds later must
-- not fail on an earlier fork's rows. Nor may one of the user's functions run with the rights of the history's trigger.
CREATE OR REPLACE FUNCTION tine.wanted_mirrors(t tine.tables) RETURNS TABLE (name text, side text, keys text, predicate text)
LANGUAGE sql STABLE AS $$
    WITH source AS (
        SELECT indexrelid, indexprs IS NULL AS plain, tine.mirror_predicate(t.key, 'c' || indkey[0], indnullsnotdistinct) AS unless_by_key,
            CASE WHEN indexprs IS NULL THEN (
                SELECT string_agg(concat_ws(' ', 'c' || indkey[n], 'COLLATE ' || nullif(indcollation[n], 0)::regcollation,
                    CASE WHEN NOT opcdefault THEN format('%s.%I', opcnamespace::regnamespace, opcname) END,
                    CASE WHEN indoption[n] & 1 = 1 THEN 'DESC' END,
                    CASE WHEN indoption[n] & 2 = 2 THEN 'NULLS FIRST' ELSE 'NULLS LAST' END), ', ' ORDER BY n)
                FROM generate_series(0, indnkeyatts - 1) n JOIN pg_opclass o ON o.oid = indclass[n])
            ELSE '(' || pg_get_expr(indexprs, 'tine.fields'::regclass) || ')' END AS keys,
            CASE WHEN NOT tine.is_narrow(indexrelid, indnkeyatts) THEN ' WHERE ' || pg_get_expr(indpred, 'tine.fields'::regclass) END AS fitting,
            CASE WHEN tine.is_narrow(indexrelid, indnkeyatts) AND indnkeyatts <= 30 AND t.key <> '{}' THEN ', tine_to, tine_from' END AS "interval"
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam, LATERAL (
            SELECT NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                               AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass))) d (built_in)
        WHERE indrelid = t.relation AND indisvalid AND NOT tine.is_prepared(relname) AND amname = 'btree' AND indnkeyatts < 32
          AND ARRAY(SELECT 'c' || indkey[n] FROM generate_series(0, indnkeyatts - 1) n) <> t.key
          AND (indexprs IS NULL OR indpred IS NULL AND indnkeyatts = 1 AND built_in AND NOT tine.may_measure(indexrelid))
          AND (indpred IS NULL OR built_in OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = indexrelid AND attlen < 0))
    )
    SELECT format('h%s_i%s', t.id, indexrelid), 'tine_rows.h' || t.id, concat(keys, "interval"), coalesce(fitting, '') FROM source
    UNION ALL
    SELECT format('v%s_i%s', t.id, indexrelid), 'tine_rows.v' || t.id, 'tine_branch, ' || keys,
        coalesce(fitting || replace(unless_by_key, 'WHERE', 'AND'), unless_by_key)
    FROM source WHERE plain
$$;

-- Keeps other DDL from locking a table's versions, and returns true, unless some has done so and waits for this transaction.
-- To wait for that would be a deadlock. It goes on to mirror the table's indexes itself.
CREATE OR REPLACE FUNCTION tine.get_ahead(id int8) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    versions CONSTANT regclass := 'tine_rows.v' || id;
BEGIN
    FOR attempt IN 1 .. 20 LOOP -- and then the index waits as its caller would
        BEGIN
            EXECUTE format('LOCK TABLE %s IN ACCESS SHARE MODE', versions);
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            IF EXISTS (SELECT FROM pg_locks WHERE relation = versions AND mode = 'AccessExclusiveLock' AND pg_backend_pid() = ANY (pg_blocking_pids(pid))) THEN
                RETURN false;
            END IF;
        END;
    END LOOP;
    RETURN true;
END $$;

-- The side tables that still lack a mirror, or still have one, because to change that would have held up main's writers. See mirrors_late.go.
CREATE TABLE IF NOT EXISTS tine.late_mirrors (id int8 PRIMARY KEY);

-- Locks a history if that takes only a moment, since main's writers queue behind the request. Otherwise it leaves the table to tine.late_mirrors.
CREATE OR REPLACE FUNCTION tine.slip_in(id int8, mode text) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    EXECUTE format('LOCK TABLE tine_rows.h%s IN %s MODE', id, mode);
    RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    INSERT INTO tine.late_mirrors VALUES ($1) ON CONFLICT DO NOTHING;
    RETURN false;
END $$;

-- Whether an index takes every row, so that no write fails if it outlives the one that it mirrors.
CREATE OR REPLACE FUNCTION tine.takes_all(index regclass) RETURNS bool
LANGUAGE sql STABLE RETURN (
    SELECT indexprs IS NULL AND indpred IS NULL AND tine.is_narrow(indexrelid, indnkeyatts - 2 * tine.has_interval(indexrelid)::int)
    FROM pg_index WHERE indexrelid = index);

-- Keeps writers and plans from a mirror, with no lock, so that it rejects no row until it can be dropped. The caller has excluded its readers.
CREATE OR REPLACE FUNCTION tine.disuse_mirror(index regclass) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = index;
    -- This has every session plan for the table again.
    UPDATE pg_attribute SET attnum = attnum WHERE attnum = 1 AND attrelid = (SELECT indrelid FROM pg_index WHERE indexrelid = index);
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- The mirrors that a table lacks, and with no side those that it should not have. One whose concurrent build has not finished is lacking, and exists.
-- So is one that an earlier release made without its interval.
CREATE OR REPLACE FUNCTION tine.mirrors_amiss(t tine.tables) RETURNS TABLE (name text, side text, keys text, predicate text, "exists" bool)
LANGUAGE sql STABLE AS $$
    WITH existing (name, valid, index) AS (
        SELECT relname::text, indisvalid, indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid IN (('tine_rows.h' || t.id)::regclass, ('tine_rows.v' || t.id)::regclass) AND relname ~ '_i\d+$')
    SELECT name, side, keys, predicate, valid IS NOT NULL FROM tine.wanted_mirrors(t) wanted FULL JOIN existing USING (name)
    WHERE wanted.name IS NULL OR valid IS NOT TRUE OR keys LIKE '%, tine_from' AND NOT tine.has_interval(index) ORDER BY name DESC
$$;

-- The record of an absent row holds NULLs, which main's index may never have met. Nor can a mirror be of the whole row. Reads do without it.
CREATE OR REPLACE FUNCTION tine.can_mirror(side text, keys text, predicate text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF keys ^@ '(' OR predicate <> '' THEN
        EXECUTE format('SELECT %s FROM (SELECT (NULL::%s).* OFFSET 0) absent %s', CASE WHEN keys ^@ '(' THEN keys END, side, predicate);
    END IF;
    RETURN true;
EXCEPTION WHEN data_exception OR undefined_column OR undefined_table THEN
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine.mirror_indexes(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    concurrent CONSTANT bool := current_query() ~* '\mindex\s+concurrently\M';
    quickly_indexed CONSTANT int8 := 8 << 20; -- bytes
    mirror record;
BEGIN
    FOR mirror IN SELECT * FROM tine.mirrors_amiss(t) LOOP
        IF mirror.side IS NULL THEN
            PERFORM tine.exclude_readers(t.id);
            IF concurrent AND mirror.name ^@ 'h' AND NOT tine.slip_in(t.id, 'ACCESS EXCLUSIVE') THEN
                CONTINUE WHEN tine.takes_all(('tine_rows.' || mirror.name)::regclass) OR tine.disuse_mirror(('tine_rows.' || mirror.name)::regclass);
            END IF;
            PERFORM tine.seize('tine_rows.h' || t.id) WHERE NOT concurrent OR mirror.name ^@ 'h';
            EXECUTE format('DROP INDEX tine_rows.%I', mirror.name);
            CONTINUE;
        END IF;
        CONTINUE WHEN NOT tine.get_ahead(t.id);
        CONTINUE WHEN NOT tine.can_mirror(mirror.side, mirror.keys, mirror.predicate);
        IF mirror."exists" OR pg_relation_size(mirror.side) > quickly_indexed THEN
            INSERT INTO tine.late_mirrors VALUES (t.id) ON CONFLICT DO NOTHING;
            CONTINUE;
        ELSIF concurrent AND mirror.name ^@ 'h' THEN
            CONTINUE WHEN NOT tine.slip_in(t.id, 'SHARE');
        END IF;
        PERFORM tine.dismiss_vacuum(mirror.side::regclass);
        BEGIN
            EXECUTE format('CREATE INDEX %I ON %s (%s)%s', mirror.name, mirror.side, mirror.keys, mirror.predicate);
        EXCEPTION WHEN data_exception OR program_limit_exceeded OR undefined_column OR undefined_table THEN
            NULL; -- it cannot hold every version
        END;
    END LOOP;
END $$;

-- Returns the next statement that brings one of tine.late_mirrors in step, and the mirror that it is about. It does not build those that are hopeless.
-- Once there is none, the table is late no longer. DDL locks its entry too, and so cannot add to the work unseen.
DROP FUNCTION IF EXISTS tine.catch_up_mirrors;
CREATE OR REPLACE FUNCTION tine.next_late_step(late int8, hopeless text[], OUT mirror text, OUT statement text)
LANGUAGE plpgsql SET enable_seqscan = on SET enable_mergejoin = on AS $$
DECLARE
    t tine.tables;
BEGIN
    EXECUTE coalesce((SELECT format('LOCK TABLE %s IN ACCESS SHARE MODE', oid::regclass)
        FROM tine.tables JOIN pg_class ON oid = relation WHERE id = late AND relkind <> 'm'), '');
    SELECT * INTO t FROM tine.tables WHERE id = late AND relation IS NOT NULL FOR UPDATE;
    IF FOUND THEN
        SELECT m.name, CASE WHEN "exists" THEN format('DROP INDEX CONCURRENTLY IF EXISTS tine_rows.%I', m.name)
            ELSE format('CREATE INDEX CONCURRENTLY IF NOT EXISTS %I ON %s (%s)%s', m.name, side, keys, predicate) END INTO mirror, statement
        FROM tine.mirrors_amiss(t) m WHERE "exists" OR m.name <> ALL (hopeless) AND tine.can_mirror(side, keys, predicate) LIMIT 1;
        IF FOUND THEN
            RETURN;
        END IF;
        INSERT INTO tine.changes (side) VALUES (t.id); -- for row hosts
    END IF;
    DELETE FROM tine.late_mirrors WHERE id = late;
END $$;
