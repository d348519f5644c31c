-- Sets up a scratch database. Statements run there as its owner, who has no other right.
GRANT USAGE ON SCHEMA tine TO pg_database_owner;
GRANT SELECT, UPDATE ON tine.turn TO pg_database_owner;

DO $$
DECLARE
    routine regprocedure;
BEGIN
    EXECUTE format('REVOKE ALL ON DATABASE %I FROM PUBLIC', current_database());
    IF NOT EXISTS (SELECT FROM pg_foreign_server WHERE srvname = 'tine_nowhere') THEN
        CREATE FOREIGN DATA WRAPPER tine_nowhere; -- with no handler, so its tables cannot be read
        CREATE SERVER tine_nowhere FOREIGN DATA WRAPPER tine_nowhere;
        GRANT USAGE ON FOREIGN SERVER tine_nowhere TO pg_database_owner;
    END IF;
    -- A default is evaluated when its column is added, and must not see or stop another branch's statement.
    FOR routine IN SELECT oid FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND has_function_privilege('public', oid, 'EXECUTE')
        AND proname ~ '^pg_(stat_get_|terminate_backend|cancel_backend|(try_)?advisory_|logical_emit|lock_status|sleep)'
    LOOP
        EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', routine);
    END LOOP;
    -- pg_upgrade would repeat those by signatures that a later version lacks. It passes over what was so from the start.
    INSERT INTO pg_init_privs SELECT oid, tableoid, 0, 'i', proacl FROM pg_proc p
    WHERE pronamespace = 'pg_catalog'::regnamespace AND oid < 16384 AND proacl IS NOT NULL
      AND NOT EXISTS (SELECT FROM pg_init_privs WHERE (objoid, classoid) = (p.oid, p.tableoid));
END $$;

-- A function that a statement evaluates may make nothing: the trial would take that for the statement's own work, which Tine has vetted.
CREATE OR REPLACE FUNCTION tine.refuse_nested_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' SECURITY DEFINER AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF session_user ^@ 'tine_branch_scratch_' AND stack ~ E'\n(PL/pgSQL function (?!inline_code_block line)|SQL function )' THEN
        RAISE 'a schema change in a function that a schema change calls is not supported in a branch' USING ERRCODE = 'feature_not_supported';
    END IF;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_nested') THEN
        CREATE EVENT TRIGGER tine_nested ON ddl_command_start EXECUTE FUNCTION tine.refuse_nested_ddl();
    END IF;
END $$;

-- The value that a new column has in the rows that were there before it, if they all have the same.
CREATE OR REPLACE FUNCTION tine.missing(relation oid, field text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' AS $$
BEGIN
    RETURN (SELECT array_to_string(attmissingval, '') FROM pg_attribute
            WHERE attrelid IN (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation) WHERE isleaf) AND atthasmissing
              AND attname = (SELECT attname FROM pg_attribute WHERE attrelid = relation AND 'c' || attnum = field) LIMIT 1);
END $$;

-- Whether the database has just these extensions. If not, it is left with none.
CREATE OR REPLACE FUNCTION tine.clear_unless(wanted text[]) RETURNS bool
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    statement text;
BEGIN
    LOCK tine.turn;
    IF EXISTS (SELECT FROM tine.turn WHERE extensions = wanted) THEN
        RETURN true;
    END IF;
    DELETE FROM tine.turn;
    FOR statement IN SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE tine.is_users(nspname)
        UNION ALL SELECT format('DROP EXTENSION IF EXISTS %I CASCADE', extname) FROM pg_extension WHERE extname <> 'plpgsql'
    LOOP
        EXECUTE statement;
    END LOOP;
    CREATE SCHEMA public AUTHORIZATION pg_database_owner;
    COMMENT ON SCHEMA public IS 'standard public schema';
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine.next_oid() RETURNS oid
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN pg_nextoid('pg_class', 'oid', 'pg_class_oid_index');
END $$;

-- Rolled-back rows fill the catalogs here, whatever their statistics say. So each of these reads them by index.
CREATE OR REPLACE FUNCTION tine.describe_each(objects oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_agg(jsonb_build_object('Kind', kind, 'OID', object::int8, 'Text', tine.describe(kind, object)))
            FROM tine.present WHERE object = ANY (objects) AND tine.is_users(schema) AND NOT tine.in_extension('pg_class', object));
END $$;

CREATE OR REPLACE FUNCTION tine.describe_named(names jsonb, schemas bool) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    RETURN tine.describe_each(ARRAY(
        SELECT o.oid FROM jsonb_to_recordset(names) wanted (schema name, name name) JOIN pg_namespace n ON nspname = wanted.schema, LATERAL (
            SELECT oid FROM pg_class WHERE (relname, relnamespace) = (wanted.name, n.oid)
            UNION ALL SELECT oid FROM pg_type WHERE (typname, typnamespace) = (wanted.name, n.oid)
            UNION ALL SELECT oid FROM pg_proc WHERE (proname, pronamespace) = (wanted.name, n.oid) OFFSET 0) o
        UNION ALL SELECT oid FROM pg_namespace WHERE schemas));
END $$;

-- Describes some objects, and those made since an OID was drawn. The counter may have wrapped around.
CREATE OR REPLACE FUNCTION tine.describe_since(objects oid[], since oid) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    until CONSTANT oid := tine.next_oid();
    low CONSTANT oid := CASE WHEN since < until THEN since ELSE 16384 END;
    high CONSTANT oid := CASE WHEN since < until THEN until ELSE 4294967295::oid END;
BEGIN
    RETURN tine.describe_each(objects || ARRAY(
        SELECT oid FROM (
            SELECT oid FROM pg_class UNION ALL SELECT oid FROM pg_type UNION ALL SELECT oid FROM pg_proc UNION ALL SELECT oid FROM pg_namespace
        ) made WHERE oid BETWEEN low AND high AND (oid > since OR oid < until)));
END $$;

-- What a statement may change that no description shows: the extensions, the number of temporary objects, their columns and the functions that end with them, and the number of
-- ways of storing that are not the usual, and all names and comments, of which descriptions show only most. Those two take a search.
CREATE OR REPLACE FUNCTION tine.undescribed(search bool) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    RETURN jsonb_build_object(
        'NextOID', tine.next_oid()::int8,
        'Extensions', ARRAY(SELECT (extname, extnamespace::regnamespace) FROM pg_extension ORDER BY extname)::text,
        'Temporary', (SELECT count(*) FROM pg_depend LEFT JOIN pg_attribute ON attrelid = objid AND NOT attisdropped
                      WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) + (
                      SELECT count(*) FROM pg_depend held JOIN pg_class c ON c.oid = held.objid JOIN pg_type t ON t.oid = reltype,
                          LATERAL (VALUES (c.tableoid, c.oid), (t.tableoid, t.oid), (t.tableoid, typarray)) used (catalog, object), pg_depend d
                      WHERE (held.refclassid, held.refobjid) = ('pg_namespace'::regclass, pg_my_temp_schema())
                        AND (d.refclassid, d.refobjid, d.classid) = (catalog, object, 'pg_proc'::regclass)),
        'Storage', (SELECT count(*) FROM pg_class c WHERE search AND oid >= 16384 AND relkind IN ('r', 'p', 'm') AND (
            reltablespace <> 0 OR relam >= 16384 OR relispartition AND relpersistence = 'u' OR (relispartition OR relkind = 'm') AND EXISTS (
                SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                  AND (attcompression <> '' OR attstorage <> (SELECT typstorage FROM pg_type WHERE oid = atttypid)) OFFSET 0))),
        'Labels', CASE WHEN search THEN md5(concat(
            ARRAY(SELECT relname FROM pg_class WHERE oid >= 16384 ORDER BY oid),
            ARRAY(SELECT conname FROM pg_constraint WHERE oid >= 16384 ORDER BY oid),
            ARRAY(SELECT description FROM pg_description WHERE objoid >= 16384 ORDER BY objoid, objsubid))) END);
END $$;
