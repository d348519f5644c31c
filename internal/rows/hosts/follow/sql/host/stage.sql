-- Stages, in which several sessions copy one table. See stage.go.

-- Drops a table's stages, or with NULL those of all that are not being copied beside the pulls, and ends any session that still fills one.
CREATE OR REPLACE FUNCTION tine.clear_stages(of int8) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    stage pg_namespace;
BEGIN
    FOR stage IN SELECT * FROM pg_namespace n WHERE nspname ^@ 'tine_stage_' AND EXISTS (
        SELECT FROM pg_class WHERE relnamespace = n.oid AND relkind = 'r'
        AND coalesce(relname = 't' || of, relname NOT IN (SELECT 't' || id FROM tine.behind JOIN tine.copies USING (id) WHERE snapshot IS NULL)))
    LOOP
        PERFORM tine.signal(pid, true) FROM pg_locks JOIN pg_class c ON c.oid = relation
        WHERE relnamespace = stage.oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        EXECUTE format('DROP SCHEMA %I CASCADE', stage.nspname);
    END LOOP;
END $$;

-- Returns the schema of a new stage, or nothing if a cut may be reading the table: an older snapshot would see the stage's rows without their history.
CREATE OR REPLACE FUNCTION tine.set_stage(id int8) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    stage CONSTANT text := 'tine_stage_' || pg_current_xact_id();
BEGIN
    IF EXISTS (SELECT FROM tine.tables t, tine.following WHERE t.id = $1 AND pg_visible_in_snapshot(created, coalesce((SELECT since FROM tine.behind b WHERE b.id = $1), opened, served))) THEN
        RETURN '';
    END IF;
    EXECUTE format('CREATE SCHEMA %1$I; CREATE TABLE %1$I.t%2$s (LIKE tine_main.t%2$s)', stage, id);
    RETURN stage;
END $$;

CREATE OR REPLACE FUNCTION tine.stage_indexes(id int8) RETURNS text[]
LANGUAGE sql STABLE RETURN ARRAY(SELECT name FROM tine.copies c, jsonb_object_keys(layout -> 'indexes') name WHERE c.id = $1 AND name ^@ 'tine_main.');

CREATE OR REPLACE FUNCTION tine.index_stage(id int8, stage name, index text) RETURNS void
LANGUAGE plpgsql SET maintenance_work_mem = '256MB' SET max_parallel_maintenance_workers = 3 AS $$
BEGIN
    EXECUTE (SELECT regexp_replace(layout -> 'indexes' ->> index, ' ON tine_main\.', format(' ON %I.', stage)) FROM tine.copies c WHERE c.id = $1);
EXCEPTION WHEN data_exception OR program_limit_exceeded OR invalid_object_definition THEN
    NULL; -- tine.build_indexes decides whether reads can do without it
END $$;

-- Puts a stage's table in the place of the host's. The view stays, since forks that wait for the table have built theirs on it.
CREATE OR REPLACE FUNCTION tine.adopt_stage(id int8, stage name) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    EXECUTE format('LOCK tine_rows.l%1$s; CREATE SCHEMA %2$s_old; ALTER TABLE tine_main.t%1$s SET SCHEMA %2$s_old; ALTER TABLE %2$s.t%1$s SET SCHEMA tine_main;
        CREATE OR REPLACE VIEW tine_rows.l%1$s AS %3$s; DROP SCHEMA %2$s, %2$s_old CASCADE',
        id, stage, pg_get_viewdef(('tine_rows.l' || id)::regclass));
END $$;
