-- Refusing DDL on main that Tine could not bear: what planned.sql forbids, and columns that would vanish with a session.

-- Keeps the planner out of the bodies of some functions. It stays out of any that has settings of its own, and
-- PostgreSQL and pg_dump both skip a setting that is NULL. A managed main refuses such functions instead.
CREATE OR REPLACE FUNCTION tine.close_bodies(functions oid[], stand_in name) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT tine.managed() THEN
        UPDATE pg_proc p SET proconfig = '{NULL}' WHERE oid = ANY (functions) AND tine.hides_calls(p) AND tine.is_suspect(oid, stand_in);
    END IF;
END $$;

-- A managed main may lock no row of pg_proc. So there each change of a function shares this lock, and whoever judges an expression takes it whole.
CREATE OR REPLACE FUNCTION tine.functions_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine functions', 0);

-- Judges the expressions that this transaction has made, or whose functions it has changed.
CREATE OR REPLACE FUNCTION tine.vet_planned() RETURNS void
LANGUAGE plpgsql SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    stand_in CONSTANT name := (SELECT 'tine_merge_' || pg_current_xact_id() FROM tine.cells LIMIT 1);
    objects oid[];
    functions oid[];
    fault text;
BEGIN
    IF NOT EXISTS (SELECT FROM tine.planned_calls()) OR NOT EXISTS (SELECT FROM (
        SELECT writer FROM tine.planned_calls() UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'tine_rows'::regnamespace
    ) every WHERE CASE WHEN age(writer) <= 0 THEN tine.wrote(writer) END) THEN
        RETURN; -- without reading any function's body
    END IF;
    objects := ARRAY(SELECT object FROM tine.planned_uses(stand_in), unnest(writers) writer WHERE CASE WHEN age(writer) <= 0 THEN tine.wrote(writer) END);
    IF objects = '{}' THEN
        RETURN;
    END IF;
    functions := ARRAY(SELECT function FROM tine.planned_uses(stand_in) WHERE object = ANY (objects));
    -- Whoever changes one of the functions meanwhile waits, and then sees these expressions or fails for an old snapshot.
    PERFORM tine.close_bodies(functions, stand_in);
    IF tine.managed() THEN
        PERFORM pg_advisory_xact_lock(tine.functions_lock());
    ELSE
        PERFORM FROM pg_proc WHERE oid = ANY (ARRAY(SELECT r.oid FROM unnest(functions) f, tine.reached(f) r)) ORDER BY oid FOR SHARE;
    END IF;
    PERFORM tine.close_bodies(functions, stand_in), tine.note_description();
    SELECT said INTO fault FROM tine.planned_uses(stand_in), tine.planned_fault(catalog, object, expressions, predicate, function, operator, stand_in) said
    WHERE object = ANY (objects) AND said IS NOT NULL;
    IF fault IS NOT NULL THEN
        RAISE '%', fault USING ERRCODE = 'insufficient_privilege',
            DETAIL = 'PostgreSQL would run that code for whoever plans a query or converts a value, and Tine does both as a superuser. An ordinary role can change it, or may be given it.',
            HINT = tine.planned_remedy();
    END IF;
END $$;

-- PostgreSQL ends a session's temporary objects with a cascade that fires no event trigger. It would take a column from every fork.
CREATE OR REPLACE FUNCTION tine.vet_temporary() RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    held record;
BEGIN
    SELECT pg_describe_object(d.classid, d.objid, d.objsubid) AS holder, pg_describe_object(d.refclassid, d.refobjid, 0) AS temporary INTO held
    FROM ONLY pg_depend own, LATERAL (
        SELECT own.classid, own.objid
        UNION ALL SELECT tableoid, unnest(ARRAY[oid, typarray]) FROM pg_type WHERE oid = CASE own.classid
            WHEN tableoid THEN own.objid WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = own.objid) END
    ) made (catalog, object) JOIN ONLY pg_depend d ON (d.refclassid, d.refobjid, d.deptype) = (catalog, object, 'n')
    WHERE (own.refclassid, own.refobjid) = ('pg_namespace'::regclass, pg_my_temp_schema()) AND tine.is_users((SELECT nspname FROM pg_namespace WHERE oid = CASE d.classid
        WHEN 'pg_type'::regclass THEN (SELECT typnamespace FROM pg_type WHERE oid = d.objid)
        WHEN 'pg_class'::regclass THEN (SELECT relnamespace FROM pg_class WHERE oid = d.objid AND d.objsubid > 0 AND relkind <> 'v')
        WHEN 'pg_attrdef'::regclass THEN (SELECT relnamespace FROM pg_attrdef a JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class c ON c.oid = adrelid
            WHERE a.oid = d.objid AND attgenerated <> '') END));
    IF FOUND THEN
        RAISE '% cannot depend on the temporary %', held.holder, held.temporary USING ERRCODE = 'feature_not_supported',
            DETAIL = 'It would be dropped with the session, unseen by Tine, while forks read it.', HINT = 'Create that in an ordinary schema.';
    END IF;
END $$;

-- A managed main's dumps have Tine's triggers. On a clone of a table, one would write the clone's rows to that table's history.
CREATE OR REPLACE VIEW tine.stray_triggers AS
    SELECT g.oid, tgname AS name, tgrelid AS relation FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
    WHERE pronamespace = 'tine_rows'::text::regnamespace AND proname ~ '^record' AND tgname NOT IN ('tine_history', 'tine_truncate');

CREATE OR REPLACE FUNCTION tine.vet_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN tine.stray_triggers ON oid = objid WHERE object_type = 'trigger') THEN
        RAISE 'that trigger''s function records another table''s rows for Tine' USING ERRCODE = 'reserved_name', HINT = 'Leave the trigger out: each table gets its own.';
    END IF;
END $$;

-- It runs before a statement too, since that may be inside one whose index is being built.
CREATE OR REPLACE FUNCTION tine.vet_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
BEGIN
    IF tine.own_ddl() THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(tine.functions_lock()) WHERE tine.managed() AND TG_TAG ~ '^(CREATE|ALTER) (FUNCTION|ROUTINE)$';
    PERFORM tine.vet_planned() WHERE pg_current_xact_id_if_assigned() IS NOT NULL;
    PERFORM tine.vet_temporary() WHERE TG_EVENT = 'ddl_command_end' AND pg_my_temp_schema() <> 0 AND NOT starts_with(session_user, 'tine_branch');
    PERFORM tine.vet_triggers() WHERE TG_EVENT = 'ddl_command_end' AND TG_TAG IN ('CREATE TRIGGER', 'CREATE SCHEMA');
    IF (TG_EVENT, TG_TAG) = ('ddl_command_start', 'CREATE INDEX') AND current_query() ~* 'concurrently' AND NOT current_setting('transaction_read_only')::bool THEN
        INSERT INTO tine.index_builds VALUES (pg_backend_pid());
        DELETE FROM tine.index_builds WHERE backend = pg_backend_pid();
    END IF;
END $$;

-- CREATE INDEX CONCURRENTLY commits its index before any event trigger hears of it, and a later REINDEX or TRUNCATE
-- would make that valid. A deferred trigger fires in that first commit.
CREATE OR REPLACE FUNCTION tine.vet_index_build() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
BEGIN
    PERFORM tine.vet_planned();
    PERFORM tine.require_latest_schema();
    RETURN NULL;
END $$;

-- Whether keeping up the indexes of some tables, valid or not, may run the user's code.
CREATE OR REPLACE FUNCTION tine.indexes_may_call_code(tables text[]) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (
    SELECT FROM pg_index JOIN ONLY pg_depend ON (classid, objid) = ('pg_class'::regclass, indexrelid)
    WHERE indrelid = ANY (ARRAY(SELECT name::regclass FROM unnest(tables) name UNION SELECT relid FROM unnest(tables) name, pg_partition_tree(name::regclass)))
      AND CASE WHEN refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
          THEN NOT tine.is_extensions_code(refclassid, refobjid) AND NOT EXISTS (SELECT FROM pg_type WHERE (tableoid, oid, typtype) = (refclassid, refobjid, 'e'))
          ELSE tine.may_measure(indexrelid) END);

-- Triggers of one event fire in the order of their names, and these come before any that reads a table.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_admit') THEN
        CREATE UNLOGGED TABLE tine.index_builds (backend int);
        CREATE CONSTRAINT TRIGGER vet AFTER INSERT ON tine.index_builds DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tine.vet_index_build();
        ALTER TABLE tine.index_builds ENABLE ALWAYS TRIGGER vet;
        PERFORM tine.add_event_trigger('tine_admit', 'ddl_command_start', 'tine.vet_ddl');
        PERFORM tine.add_event_trigger('tine_admit_result', 'ddl_command_end', 'tine.vet_ddl');
    END IF;
END $$;
