-- Main's materialized views. Each has side tables like a table with no key, and a refresh
-- goes in their ledger as the removal of every row and the addition of every row.

-- Returns a description with the side tables in it. One that has not been populated cannot be scanned at all.
CREATE OR REPLACE FUNCTION tine.adopt_materialized(target oid, description jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    layout CONSTANT jsonb := (description -> 'layout') || tine.adopt(target, description -> 'layout');
    populated CONSTANT bool := (SELECT relispopulated FROM pg_class WHERE oid = target);
    t CONSTANT tine.tables := (SELECT t FROM tine.tables t WHERE relation = target);
BEGIN
    IF populated <> EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
                            WHERE ev_class = ('tine_rows.l' || t.id)::regclass AND (refclassid, refobjid) = ('pg_class'::regclass, target)) THEN
        PERFORM tine.exclude_readers(t.id);
        PERFORM CASE WHEN populated THEN tine.create_live(t) ELSE tine.empty_live(t) END;
    END IF;
    RETURN description || CASE WHEN populated THEN jsonb_build_object('rows', layout) ELSE '{"unfilled": true}' END;
END $$;

CREATE OR REPLACE FUNCTION tine.record_all(t tine.tables, added bool) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('INSERT INTO tine_rows.h%1$s (tine_absent %2$s) SELECT $1 %2$s FROM tine_rows.l%1$s', t.id, tine.each(t.columns, ', %s', '')) USING added;
END $$;

-- Records the rows of the views that the running statement may refresh, or of all if its text is not found. Updating
-- their entries keeps other refreshes out, and fails a transaction whose snapshot has missed one.
CREATE OR REPLACE FUNCTION tine.before_refresh(path name[], backslashes bool) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    targets CONSTANT oid[] := ARRAY(
        SELECT named FROM jsonb_to_recordset(tine.running_statements('REFRESH MATERIALIZED VIEW', backslashes)) AS (words text[]),
            tine.named_relations(words[2:], path));
    suspects CONSTANT int8[] := ARRAY(
        SELECT id FROM tine.tables t JOIN pg_class c ON c.oid = relation
        WHERE relkind = 'm' AND (relation = ANY (targets) OR targets = '{}') IS NOT FALSE ORDER BY id FOR UPDATE OF t);
BEGIN
    UPDATE tine.tables SET name = name WHERE id = ANY (suspects);
    PERFORM tine.record_all(t, false) FROM tine.tables t WHERE id = ANY (suspects);
    PERFORM set_config('tine.refreshing', suspects::text, true);
END $$;

CREATE OR REPLACE FUNCTION tine.after_refresh() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    suspects CONSTANT int8[] := coalesce(nullif(current_setting('tine.refreshing', true), ''), '{}');
    refreshed CONSTANT oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands());
    entered CONSTANT bool := tine.enter();
BEGIN
    PERFORM tine.share_schema();
    PERFORM tine.refuse_loss(name) FROM tine.tables WHERE relation = ANY (refreshed) AND id <> ALL (suspects);
    PERFORM tine.require_latest_schema() WHERE EXISTS (SELECT unnest(refreshed) EXCEPT SELECT relation FROM tine.tables);
    PERFORM tine.refresh('view', relation) FROM tine.tables WHERE relation = ANY (refreshed);
    -- A concurrent refresh, which takes no such lock, writes rows as any statement does.
    PERFORM tine.note_rewrite(id) FROM tine.tables WHERE relation = ANY (refreshed)
        AND relation IN (SELECT l.relation FROM pg_locks l WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock');
    PERFORM tine.record_all(t, true) FROM tine.tables t WHERE id = ANY (suspects);
    PERFORM set_config('tine.refreshing', '', true);
    PERFORM tine.leave() WHERE entered;
END $$;
