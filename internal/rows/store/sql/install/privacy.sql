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
      AND concat(relnamespace::regnamespace, '.', relname) ~ '^(tine_rows[.]|tine_main[.]|tine_stage_|tine[.](kept|ends)$|tine_run[.]installed$|tine_g_.*_entries$)'
$$;

CREATE OR REPLACE FUNCTION tine.has_row_security(id int8) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM tine.tables t JOIN pg_class c ON c.oid = relation WHERE t.id = $1 AND relrowsecurity);

-- Follows a table that has gained row security.
CREATE OR REPLACE FUNCTION tine.guard_table(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_get_viewdef('tine_rows.l' || t.id) !~ 'tine_rows[.](guard|lost)[(]|WHERE false;$' THEN
        PERFORM tine.exclude_readers(t.id);
        PERFORM tine.create_live(t);
        PERFORM tine.look_up_kept(t, k) FROM tine.kept k WHERE k.id = t.id AND dropped;
    END IF;
END $$;

-- A managed main's history is in dumps, and so is closed just while those who may read all data could not dump the table either.
-- That goes for its kept columns too, and for the side tables that it had before, which may hold all of its rows.
CREATE OR REPLACE FUNCTION tine.guard_history(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    closed CONSTANT bool := tine.has_row_security(t.id);
    side regclass;
BEGIN
    FOR side IN SELECT c.oid FROM tine.tables s,
        LATERAL (VALUES ('h' || s.id), ('o' || s.id), ('f' || s.id) UNION ALL SELECT format('k%s_%s', id, field) FROM tine.kept WHERE id = s.id) part (name),
        LATERAL (SELECT oid FROM pg_class WHERE oid = to_regclass('tine_rows.' || part.name) AND relrowsecurity <> closed OFFSET 0) c
        WHERE s.id = t.id OR s.retired IS NOT NULL AND (t.family IN (s.id, s.family)
            OR s.id IN (SELECT (description ->> 'id')::int8 FROM tine.objects WHERE kind = 'table' AND object = t.relation::int8))
        ORDER BY s.id, part.name
    LOOP
        EXECUTE format('ALTER TABLE %s %s ROW LEVEL SECURITY', side, CASE WHEN closed THEN 'ENABLE' ELSE 'DISABLE' END);
    END LOOP;
END $$;
