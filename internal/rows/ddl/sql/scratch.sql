-- Sets up a scratch database. Statements run there as its owner, who has no other right.
CREATE SCHEMA IF NOT EXISTS tine;
CREATE TABLE IF NOT EXISTS tine.turn (extensions text[]); -- locked by whoever is using the database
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
END $$;

-- The value that a new column has in the rows that were there before it, if they all have the same.
CREATE OR REPLACE FUNCTION tine.missing(relation oid, field text) RETURNS text
LANGUAGE plpgsql STABLE SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' AS $$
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
    IF EXISTS (SELECT FROM tine.turn WHERE extensions = coalesce(wanted, '{}')) THEN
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
