-- A main whose login is no superuser, as at a database service. Tine then writes no catalog, and runs no fork's SQL there.
-- Its functions lose the SET clauses that only a superuser may give: see managed.go. This file needs nothing else of Tine's: see Store.Check.

CREATE SCHEMA IF NOT EXISTS tine;

-- Whether Tine was first installed by such a login. That stays so, whatever rights the login gains.
DO $$ BEGIN
    IF to_regproc('tine.managed') IS NULL THEN
        EXECUTE format('CREATE FUNCTION tine.managed() RETURNS bool LANGUAGE sql IMMUTABLE RETURN %s', (NOT current_setting('is_superuser')::bool)::text);
    END IF;
END $$;

-- Whether a role can do all that Tine's own can.
CREATE OR REPLACE FUNCTION tine.has_tines_rights(role oid) RETURNS bool
LANGUAGE sql STABLE RETURN (SELECT pg_has_role(role, nspowner, 'USAGE') FROM pg_namespace WHERE nspname = 'tine');

-- Has the rest of this transaction pass for a replica, or not. Services allow that by SET, and refuse set_config.
CREATE OR REPLACE FUNCTION tine.set_replication_role(role text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF role <> current_setting('session_replication_role') THEN
        EXECUTE format('SET LOCAL session_replication_role = %L', role);
    END IF;
    RETURN role;
END $$;

-- Keeps a table of versions out of the write-ahead log and out of dumps. On a managed main it holds only mirrors, whose homes have
-- them too: forks' rows that are on their way to a merge, a dry run or a diff. A crash empties it together with tine.mirrors.
CREATE OR REPLACE FUNCTION tine.seclude(versions text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF tine.managed() THEN
        EXECUTE format('ALTER TABLE %1$s SET UNLOGGED, ENABLE ROW LEVEL SECURITY; ALTER EXTENSION tsm_system_time ADD TABLE %1$s', versions);
    END IF;
END $$;

-- Must precede the drop of such a table, which PostgreSQL would refuse.
CREATE OR REPLACE FUNCTION tine.unseclude(versions regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF tine.managed() AND versions IS NOT NULL THEN
        EXECUTE format('LOCK TABLE %1$s; ALTER EXTENSION tsm_system_time DROP TABLE %1$s', versions);
    END IF;
END $$;
