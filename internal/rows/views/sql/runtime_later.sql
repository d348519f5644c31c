-- What main may have created since a statement was translated. See later.go in package recheck.
--
-- PostgreSQL plans with the latest catalogs, while a query of them sees its snapshot. So these checks are made by VOLATILE
-- functions, which take a new snapshot where they can. Where they cannot, a sequence says whether the old one will do.

-- Each holds the greatest transaction that has made or moved such an object. Callers are operators and casts: see bind.Reach for their kinds.
CREATE SEQUENCE IF NOT EXISTS tine_run.last_caller;
CREATE SEQUENCE IF NOT EXISTS tine_run.last_usual_caller;
CREATE SEQUENCE IF NOT EXISTS tine_run.last_core_caller;
CREATE SEQUENCE IF NOT EXISTS tine_run.last_function;

CREATE OR REPLACE FUNCTION tine_run.note_later() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF TG_TAG = 'ALTER SCHEMA' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ '^"?tine_g_') THEN
        RETURN; -- Tine puts a branch's own schema out of use
    END IF;
    IF TG_TAG NOT LIKE '%FUNCTION' THEN
        PERFORM tine.note_writer('tine_run.last_caller');
        PERFORM tine.note_writer('tine_run.last_usual_caller') WHERE TG_TAG NOT LIKE '%OPERATOR' OR EXISTS (
            SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_operator o ON o.oid = objid JOIN pg_operator core USING (oprname) WHERE core.oid < 16384);
        PERFORM tine.note_writer('tine_run.last_core_caller') FROM pg_event_trigger_ddl_commands() JOIN pg_cast c ON (c.tableoid, c.oid) = (classid, objid)
        WHERE greatest(castsource, casttarget) < 16384;
    END IF;
    IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type <> 'function' OR tine.is_users(schema_name)) THEN
        PERFORM tine.note_writer('tine_run.last_function');
    END IF;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_later') THEN
        CREATE EVENT TRIGGER tine_later ON ddl_command_end
        WHEN TAG IN ('CREATE OPERATOR', 'ALTER OPERATOR', 'CREATE CAST', 'ALTER SCHEMA', 'ALTER EXTENSION', 'CREATE FUNCTION', 'ALTER FUNCTION')
        EXECUTE FUNCTION tine_run.note_later();
        ALTER EVENT TRIGGER tine_later ENABLE ALWAYS;
        PERFORM tine.note_writer('tine_run.last_caller') FROM pg_cast WHERE oid >= 16384 LIMIT 1;
    END IF;
END $$;

-- Stands for the operators and casts that are not PostgreSQL's own, as far as a bind.Reach goes.
-- The cast that comes with each range type joins two new types, and so displaces nothing. Reclaim drops copies of such types at any time.
CREATE OR REPLACE FUNCTION tine_run.callers(reach int) RETURNS int8
LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT coalesce(bit_xor(hashtextextended(caller, 0)), 0) FROM (
        SELECT concat_ws(' ', oid, (SELECT nspname FROM pg_namespace n WHERE n.oid = oprnamespace), oprcode::oid) FROM pg_operator
        WHERE oid >= 16384 AND (reach = 3 OR reach = 2 AND oprname IN (SELECT oprname FROM pg_operator WHERE oid < 16384))
        UNION ALL SELECT oid::text FROM pg_cast WHERE oid >= 16384 AND (reach > 1 OR greatest(castsource, casttarget) < 16384)
            AND (castsource, casttarget) NOT IN (SELECT rngtypid, rngmultitypid FROM pg_range)) own (caller));
END $$;

-- The error has the door translate the statement again, in a new space.
CREATE OR REPLACE FUNCTION tine_run.callers_are(known int8, space text, reach int) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tine_run.sees_writers((ARRAY['tine_run.last_core_caller', 'tine_run.last_usual_caller', 'tine_run.last_caller'])[reach]::regclass);
    IF tine_run.callers(reach) <> known THEN
        RAISE 'main has changed its operators or casts since % was made', space USING ERRCODE = 'undefined_object';
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.has_function(field name) RETURNS bool
LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE proname = field AND p.oid >= 16384 AND pronargs > 0 AND pronargs - pronargdefaults <= 1 AND tine.is_users(nspname)
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')));
END $$;

CREATE OR REPLACE FUNCTION tine_run.no_function(field name) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tine_run.sees_writers('tine_run.last_function');
    IF tine_run.has_function(field) THEN
        RAISE 'a field with the name of main''s later function % is not supported in a branch', field USING ERRCODE = 'TN004';
    END IF;
    RETURN true;
END $$;

-- PL/pgSQL converts what it assigns and returns by casts that no text shows. So each body starts with this, which
-- fails if main has since made such a cast, with a function of its own, between two types that the branch may have.
CREATE OR REPLACE FUNCTION tine_run.no_later_cast() RETURNS bool LANGUAGE sql STABLE AS
$$ SELECT pg_catalog.pg_sequence_last_value('tine_run.last_caller') IS NULL OR tine_run.casts_unaltered() $$;

CREATE OR REPLACE FUNCTION tine_run.casts_unaltered() RETURNS bool
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tine_run.unaltered('caller', proname) FROM pg_cast c JOIN pg_proc p ON p.oid = castfunc
    WHERE c.oid >= 16384 AND castcontext <> 'e' AND NOT tine.in_extension('pg_proc', p.oid) AND NOT EXISTS (
        SELECT FROM tine.objects WHERE kind = 'type' AND object IN (castsource::int8, casttarget::int8)
        GROUP BY object HAVING NOT bool_or(tine.current_in(tine_run.field(5)::pg_snapshot, from_xid, to_xid)));
    -- Nor is the type of a variable always known, so neither may main have changed a function that such a cast reaches. An explicit one has its own check.
    PERFORM tine_run.unchanged('function', nspname, proname) FROM (
        WITH RECURSIVE reached AS (
            SELECT castfunc FROM pg_cast WHERE oid >= 16384 AND castfunc >= 16384 AND castcontext <> 'e' AND NOT tine.in_extension('pg_proc', castfunc)
            UNION
            SELECT callee.oid FROM reached JOIN pg_proc caller ON caller.oid = castfunc
            CROSS JOIN lower(coalesce(pg_get_function_sqlbody(caller.oid), caller.prosrc)) body
            JOIN pg_proc callee ON callee.oid >= 16384 AND CASE WHEN strpos(body, lower(callee.proname)) = 0 THEN false
                WHEN callee.proname ~ '^[a-z0-9_]+$' THEN body ~ ('(^|[^a-z0-9_])' || callee.proname || '($|[^a-z0-9_])') ELSE true END
            WHERE tine.is_users((SELECT nspname FROM pg_namespace WHERE oid = callee.pronamespace))
        ) TABLE reached
    ) reached JOIN pg_proc p ON p.oid = castfunc JOIN pg_namespace n ON n.oid = pronamespace
    WHERE EXISTS (SELECT FROM tine.objects WHERE kind = 'function' AND to_xid >= pg_snapshot_xmin(tine_run.field(5)::pg_snapshot) AND to_xid < '9223372036854775807');
    RETURN tine_run.sees_writers('tine_run.last_usual_caller');
END $$;
