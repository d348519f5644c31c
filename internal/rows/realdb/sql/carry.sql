-- What a door calls to take a session from one process to another. See carry.go in package conduit.
-- All of it runs with the session's own rights, so a branch that deceives it harms only that session.
DO $carry$
BEGIN
    IF to_regproc('pg_catalog.tine_resume') IS NOT NULL THEN
        RETURN;
    END IF;

    -- PostgreSQL cannot list custom settings. The door reads their names from texts, and this keeps those that are computed.
    CREATE FUNCTION pg_catalog.tine_noted(text) RETURNS text LANGUAGE sql RETURN CASE
        WHEN strpos($1 COLLATE "C", '.') = 0 OR $1 COLLATE "C" = ANY (string_to_array(current_setting('tine.custom', true), ' ')) THEN $1
        WHEN tine_set_config('tine.custom', concat(current_setting('tine.custom', true), ' ', $1), false) IS NOT NULL THEN $1 END;
    CREATE OR REPLACE FUNCTION pg_catalog.set_config(text, text, bool) RETURNS text LANGUAGE sql RETURN tine_set_config(tine_noted($1),
        CASE WHEN lower($1 COLLATE "C") = 'role' AND $2 COLLATE "C" IN ('none', current_setting('tine.login', true)) THEN '{{.Role}}' ELSE $2 END, $3);

    -- The bodies that may set a custom setting, or the seed.
    CREATE FUNCTION pg_catalog.tine_code() RETURNS SETOF text LANGUAGE sql STABLE BEGIN ATOMIC
        SELECT prosrc FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'pg_catalog'::regnamespace
            AND prosrc ~* $$\mset\s+((session|local)\s+)?"?(\w+"?\s*\.|\w*[%']|seed)|setseed$$;
    END;

    -- Nothing gives a process a currval without changing the sequence. So these fall back on what its predecessors drew.
    ALTER FUNCTION pg_catalog.currval RENAME TO tine_currval;
    ALTER FUNCTION pg_catalog.lastval RENAME TO tine_lastval;
    CREATE FUNCTION pg_catalog.tine_key(regclass) RETURNS text LANGUAGE sql STABLE RETURN (SELECT concat(oid, ' ', relname) FROM pg_class WHERE oid = $1); -- another server has other OIDs
    CREATE FUNCTION pg_catalog.tine_drew(text) RETURNS int8 LANGUAGE sql STABLE RETURN (nullif(current_setting('tine.drawn', true), '')::jsonb ->> $1)::int8;
    CREATE FUNCTION pg_catalog.currval(regclass) RETURNS int8 LANGUAGE plpgsql STRICT AS $$
    BEGIN
        RETURN pg_catalog.tine_currval($1);
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        IF pg_catalog.tine_drew(pg_catalog.tine_key($1)) IS NULL THEN
            RAISE;
        END IF;
        RETURN pg_catalog.tine_drew(pg_catalog.tine_key($1));
    END $$;
    CREATE FUNCTION pg_catalog.lastval() RETURNS int8 LANGUAGE plpgsql AS $$
    BEGIN
        RETURN pg_catalog.tine_lastval();
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        IF pg_catalog.tine_drew('last') IS NULL THEN
            RAISE;
        END IF;
        RETURN pg_catalog.tine_drew('last');
    END $$;
    CREATE FUNCTION pg_catalog.tine_drawn() RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 50 AS $$
    DECLARE
        drawn jsonb := '{}';
        id oid;
    BEGIN
        FOR id IN SELECT oid FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't' UNION ALL SELECT NULL LOOP
            BEGIN
                drawn := drawn || CASE WHEN id IS NULL THEN jsonb_build_object('last', lastval()) ELSE jsonb_build_object(tine_key(id), currval(id)) END;
            EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege OR undefined_table THEN
            END;
        END LOOP;
        RETURN drawn;
    END $$;

    -- It takes the names of custom settings, with spaces between. A tied session listens, or holds advisory locks.
    CREATE FUNCTION pg_catalog.tine_session(custom text, OUT obstacle text, OUT tied bool, OUT state jsonb) LANGUAGE sql BEGIN ATOMIC
        SELECT CASE WHEN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN 'a temporary table or other object'
                    WHEN EXISTS (SELECT FROM pg_cursors WHERE is_holdable) THEN 'a cursor WITH HOLD' END,
            EXISTS (SELECT FROM pg_listening_channels()) OR EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()),
            jsonb_build_object('channels', ARRAY(SELECT pg_listening_channels()), 'drawn', tine_drawn(),
                'libraries', ARRAY(SELECT DISTINCT split_part(name, '.', 1) FROM pg_settings WHERE strpos(name, '.') > 0), 'settings', (
                SELECT jsonb_object_agg(name, setting) FROM (
                    SELECT name, setting FROM pg_settings WHERE source = 'session' AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
                    UNION ALL SELECT name, current_setting(name, true) FROM string_to_table(concat('role ', custom, current_setting('tine.custom', true)), ' ') name
                    WHERE name <> '' AND lower(name) NOT IN (SELECT lower(s.name) FROM pg_settings s)) named
                WHERE setting IS NOT NULL));
    END;

    -- Only by freeing a lock does a session learn how many times it has taken it. This returns a call for each.
    CREATE FUNCTION pg_catalog.tine_free_locks() RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
    DECLARE
        calls text[] := '{}';
        tail text;
        freed bool;
    BEGIN
        FOR tail IN SELECT format('lock%s(%s)', CASE mode WHEN 'ShareLock' THEN '_shared' END,
                CASE objsubid WHEN 1 THEN format('%L::int8', classid::int4::int8 << 32 | objid::int8) ELSE format('%L::int4, %L::int4', classid::int4, objid::int4) END)
            FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
        LOOP
            LOOP
                EXECUTE 'SELECT pg_advisory_un' || tail INTO freed;
                EXIT WHEN NOT freed;
                calls := calls || ('SELECT pg_try_advisory_' || tail);
            END LOOP;
        END LOOP;
        RETURN calls;
    END $$;

    -- An extension has settings once its library is loaded. The session could load it by calling the function, which only a superuser can have made.
    CREATE FUNCTION pg_catalog.tine_load(library text) RETURNS void LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC
        SELECT fmgr_c_validator(oid) FROM (SELECT oid FROM pg_proc WHERE oid >= 16384 AND probin IN (library, '$libdir/' || library) LIMIT 1) found;
    END;

    CREATE FUNCTION pg_catalog.tine_resume(state jsonb, locks text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
        item text;
        taken bool;
    BEGIN
        FOREACH item IN ARRAY locks LOOP
            EXECUTE item INTO taken;
            IF NOT taken THEN
                RAISE lock_not_available USING MESSAGE = 'another session has taken one of its advisory locks';
            END IF;
        END LOOP;
        FOR item IN SELECT jsonb_array_elements_text(state -> 'channels') LOOP
            EXECUTE format('LISTEN %I', item);
        END LOOP;
        PERFORM tine_load(jsonb_array_elements_text(state -> 'libraries'));
        PERFORM tine_set_config('tine.drawn', state ->> 'drawn', false);
        PERFORM set_config(key, value, false) FROM jsonb_each_text(state -> 'settings'); -- which outlasts this function's own path
    END $$;
END $carry$;
