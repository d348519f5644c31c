-- pg_read_all_data reaches every table and view, Tine's too, but passes no row security. So Tine's tables of rows
-- have row security and no policy, and a view that would show them, or main's own, to such a role calls a guard.

-- Fails for such a role, unless it passes row security anyway, or the session is Tine's. It is called immutable so that
-- the planner calls it and leaves it out, and the views' plans stay as they were. It runs with its caller's search path.
CREATE OR REPLACE FUNCTION tine_rows.guard() RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.pg_has_role('pg_read_all_data'::pg_catalog.name, 'USAGE'::pg_catalog.text) THEN
        RETURN tine_rows.guard_against_reader();
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_rows.guard_against_reader() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_namespace, pg_roles WHERE nspname = 'tine' AND rolname = current_user
                   AND (rolbypassrls OR pg_has_role(nspowner, 'USAGE') OR pg_has_role(session_user, nspowner, 'USAGE'))) THEN
        RAISE 'permission denied for Tine''s own views' USING ERRCODE = 'insufficient_privilege', HINT = 'Leave out the schemas named tine and tine_*.';
    END IF;
    RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.guard, tine_rows.guard_against_reader TO PUBLIC;

-- Of some new objects of Tine's, closes the tables that hold rows or the signing key.
CREATE OR REPLACE FUNCTION tine.close_tables(objects oid[]) RETURNS void
LANGUAGE sql AS $$
    UPDATE pg_class SET relrowsecurity = true WHERE oid = ANY (objects) AND relkind = 'r' AND NOT relrowsecurity
      AND concat(relnamespace::regnamespace, '.', relname) ~ '^(tine_rows[.]|tine_main[.]|tine_stage_|tine_run[.]installed$|tine_g_.*_entries$)'
$$;

CREATE OR REPLACE FUNCTION tine.has_row_security(id int8) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM tine.tables t JOIN pg_class c ON c.oid = relation WHERE t.id = $1 AND relrowsecurity);

-- Follows a table that has gained row security. A managed main's history is in dumps,
-- and so is closed only to those who could not dump the table either.
CREATE OR REPLACE FUNCTION tine.guard_table(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    side regclass;
BEGIN
    IF pg_get_viewdef('tine_rows.l' || t.id) !~ 'tine_rows[.](guard|lost)[(]|WHERE false;$' THEN
        PERFORM tine.exclude_readers(t.id);
        PERFORM tine.create_live(t);
    END IF;
    FOR side IN SELECT oid FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relname IN ('h' || t.id, 'o' || t.id) AND NOT relrowsecurity AND tine.managed() LOOP
        EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', side);
    END LOOP;
END $$;

-- Those of an earlier release.
SELECT tine.guard_table(t) FROM tine.tables t WHERE tine.has_row_security(id);
DO $$
DECLARE
    versions regclass;
BEGIN
    FOR versions IN SELECT oid FROM pg_class
        WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname ~ '^v' AND NOT relrowsecurity AND tine.managed()
    LOOP
        EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', versions);
    END LOOP;
END $$;
