-- What a managed main keeps out of dumps: the tables of versions, and the event triggers, which mean nothing in another database.
--
-- pg_dump passes over the members of an extension, and whoever owns an extension may add to it. The owner of a database may create
-- any trusted extension, so Tine takes a small one that few use. It calls none of it.
DO $$
DECLARE
    outside name;
BEGIN
    IF NOT tine.managed() THEN
        RETURN;
    ELSIF to_regclass('tine.keeps_extension') IS NULL THEN
        CREATE EXTENSION tsm_system_time SCHEMA tine_rows;
        CREATE VIEW tine.keeps_extension AS SELECT FROM tine.state TABLESAMPLE tine_rows.system_time (0); -- from a careless DROP EXTENSION
        ALTER TABLE tine.mirrors SET UNLOGGED;
    END IF;
    FOR outside IN SELECT evtname FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid
        WHERE pronamespace = 'tine'::regnamespace AND NOT tine.in_extension(e.tableoid, e.oid)
    LOOP
        EXECUTE format('ALTER EXTENSION tsm_system_time ADD EVENT TRIGGER %I', outside);
    END LOOP;
END $$;
