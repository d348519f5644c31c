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
            -- Values of a fixed or small size fit whichever rows they are in.
            CASE WHEN EXISTS (
                SELECT FROM pg_attribute WHERE attrelid = indexrelid AND attlen < 0
                AND NOT (atttypid IN ('varchar'::regtype, 'bpchar'::regtype) AND atttypmod BETWEEN 0 AND 600 / indnkeyatts)
            ) THEN ' WHERE ' || pg_get_expr(indpred, 'tine.fields'::regclass) END AS fitting
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam, LATERAL (
            SELECT NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                               AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass))) d (built_in)
        WHERE indrelid = t.relation AND indisvalid AND amname = 'btree' AND indnkeyatts < 32
          AND ARRAY(SELECT 'c' || indkey[n] FROM generate_series(0, indnkeyatts - 1) n) <> t.key
          AND (indexprs IS NULL OR indpred IS NULL AND indnkeyatts = 1 AND built_in)
          AND (indpred IS NULL OR built_in OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = indexrelid AND attlen < 0))
    )
    SELECT format('h%s_i%s', t.id, indexrelid), 'tine_rows.h' || t.id, keys, coalesce(fitting, '') FROM source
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

CREATE OR REPLACE FUNCTION tine.mirror_indexes(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    mirror record;
BEGIN
    FOR mirror IN
        WITH existing (name) AS (
            SELECT relname::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid
            WHERE indrelid IN (('tine_rows.h' || t.id)::regclass, ('tine_rows.v' || t.id)::regclass) AND relname ~ '_i\d+$')
        SELECT name, side, keys, predicate FROM tine.wanted_mirrors(t) wanted FULL JOIN existing USING (name)
        WHERE wanted.name IS NULL OR existing.name IS NULL ORDER BY name DESC
    LOOP
        IF mirror.side IS NULL THEN
            PERFORM tine.exclude_readers(t.id), tine.seize('tine_rows.h' || t.id);
            EXECUTE format('DROP INDEX tine_rows.%I', mirror.name);
            CONTINUE;
        END IF;
        CONTINUE WHEN NOT tine.get_ahead(t.id);
        BEGIN
            -- The record of an absent row holds NULLs, which main's index may never have met.
            IF mirror.keys ^@ '(' OR mirror.predicate <> '' THEN
                EXECUTE format('SELECT %s FROM (SELECT (NULL::%s).* OFFSET 0) absent %s',
                    CASE WHEN mirror.keys ^@ '(' THEN mirror.keys END, mirror.side, mirror.predicate);
            END IF;
            EXECUTE format('CREATE INDEX %I ON %s (%s)%s', mirror.name, mirror.side, mirror.keys, mirror.predicate);
        EXCEPTION WHEN data_exception OR program_limit_exceeded OR undefined_column OR undefined_table THEN
            NULL; -- it cannot hold every version, or is of the whole row; reads do without it
        END;
    END LOOP;
END $$;
