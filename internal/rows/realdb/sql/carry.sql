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

    -- The bodies that may set a custom setting, the seed or how literals are read, or forget what has been drawn.
    CREATE FUNCTION pg_catalog.tine_code() RETURNS SETOF text LANGUAGE sql STABLE BEGIN ATOMIC
        SELECT prosrc FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'pg_catalog'::regnamespace
            AND prosrc ~* $$\mset\s+((session|local)\s+)?"?(\w+"?\s*\.|\w*[%']|seed|time\s*zone|datestyle|intervalstyle|standard_conforming)|setseed|discard\s+sequences|{{.Unreported}}$$;
    END;

    -- Nothing gives a process a currval without changing the sequence. So these fall back on what its predecessors drew, which is in the setting
    -- tine.drawn: a value for each sequence's OID, and under 'last' those of which one was drawn last. PostgreSQL tells only that one's value.
    ALTER FUNCTION pg_catalog.currval RENAME TO tine_currval;
    ALTER FUNCTION pg_catalog.lastval RENAME TO tine_lastval;
    CREATE FUNCTION pg_catalog.tine_drew() RETURNS jsonb LANGUAGE sql STABLE RETURN nullif(current_setting('tine.drawn', true), '')::jsonb;
    CREATE FUNCTION pg_catalog.currval(regclass) RETURNS int8 LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        RETURN tine_currval($1);
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        IF tine_drew() ->> $1::oid::text IS NULL THEN
            RAISE;
        END IF;
        RETURN tine_drew() ->> $1::oid::text;
    END $$;
    CREATE FUNCTION pg_catalog.lastval() RETURNS int8 LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
        answers int8[];
    BEGIN
        RETURN tine_lastval();
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        answers := ARRAY(SELECT DISTINCT (SELECT currval(seqrelid) FROM pg_sequence WHERE seqrelid = id::oid) FROM jsonb_array_elements_text(tine_drew() -> 'last') id);
        IF cardinality(answers) > 1 THEN
            RAISE feature_not_supported USING MESSAGE = 'lastval is not known, since the session has moved and a sequence has then changed', HINT = 'Call currval.';
        ELSIF answers[1] IS NULL THEN
            RAISE;
        END IF;
        RETURN answers[1];
    END $$;

    -- The door puts these in the place of RESET ALL and DISCARD SEQUENCES.
    CREATE PROCEDURE pg_catalog.tine_reset_all() LANGUAGE plpgsql AS $$
    DECLARE
        drawn pg_catalog.text := pg_catalog.current_setting('tine.drawn', true);
    BEGIN
        RESET ALL;
        PERFORM pg_catalog.tine_set_config('tine.drawn', drawn, false);
        CALL pg_catalog.tine_done('RESET');
    END $$;
    CREATE PROCEDURE pg_catalog.tine_discard_sequences() LANGUAGE plpgsql AS $$
    BEGIN
        DISCARD SEQUENCES;
        SET tine.drawn = '';
        CALL pg_catalog.tine_done('DISCARD SEQUENCES');
    END $$;

    -- A load replaces this, with an id of its own and the OID that it gave each sequence. Any other copy keeps the OIDs.
    CREATE FUNCTION pg_catalog.tine_loaded() RETURNS jsonb LANGUAGE sql STABLE RETURN '{"id": ""}'::jsonb;
    CREATE FUNCTION pg_catalog.tine_drawn() RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 50 AS $$
    DECLARE
        drawn jsonb := '[]';
        id oid;
        latest int8;
    BEGIN
        BEGIN
            latest := tine_lastval();
        EXCEPTION WHEN object_not_in_prerequisite_state THEN
        END;
        FOR id IN SELECT oid FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't' LOOP
            BEGIN
                drawn := drawn || jsonb_build_object('id', id, 'name', id::regclass, 'value', currval(id), 'last', coalesce(currval(id) = latest, tine_drew() -> 'last' ? id::text));
            EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege OR undefined_table THEN
            END;
        END LOOP;
        RETURN drawn;
    END $$;
    -- What was defined before these stand-ins has kept the OIDs of PostgreSQL's own two.
    CREATE FUNCTION pg_catalog.tine_bypassed() RETURNS bool LANGUAGE sql STABLE RETURN EXISTS (
        SELECT FROM ({{template "expressions"}}) e WHERE tree ~ ':funcid (1575|2559) ');

    -- It takes the names of custom settings, with spaces between. A tied session listens, or holds advisory locks.
    CREATE FUNCTION pg_catalog.tine_session(custom text, OUT obstacle text, OUT tied bool, OUT state text) LANGUAGE sql BEGIN ATOMIC
        SELECT CASE WHEN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN 'a temporary table or other object'
                    WHEN EXISTS (SELECT FROM pg_cursors WHERE is_holdable) THEN 'a cursor WITH HOLD'
                    WHEN drawn <> '[]' AND tine_bypassed() THEN 'drawn from a sequence, and a definition from an earlier release calls currval or lastval' END,
            EXISTS (SELECT FROM pg_listening_channels()) OR EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()),
            encode(convert_to(jsonb_build_object('channels', ARRAY(SELECT pg_listening_channels()), 'drawn', drawn, 'load', tine_loaded() -> 'id',
                'libraries', ARRAY(SELECT DISTINCT split_part(name, '.', 1) FROM pg_settings WHERE strpos(name, '.') > 0), 'settings', (
                SELECT jsonb_object_agg(name, setting) FROM (
                    SELECT name, setting FROM pg_settings WHERE source = 'session' AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
                    UNION ALL SELECT name, current_setting(name, true) FROM string_to_table(concat('role ', custom, current_setting('tine.custom', true)), ' ') name
                    WHERE name NOT IN ('', 'tine.drawn') AND lower(name) NOT IN (SELECT lower(s.name) FROM pg_settings s)) named
                WHERE setting IS NOT NULL))::text, getdatabaseencoding()), 'hex')
        FROM tine_drawn() drawn;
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

    CREATE FUNCTION pg_catalog.tine_resume(packed text, locks text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
        state jsonb := convert_from(decode(packed, 'hex'), getdatabaseencoding());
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
        PERFORM tine_set_config('tine.drawn', (jsonb_object_agg(here, value) || jsonb_build_object('last', coalesce(array_agg(here) FILTER (WHERE last), '{}')))::text, false)
        FROM tine_loaded() loaded, jsonb_to_recordset(state -> 'drawn') AS d (id text, name text, value int8, last bool),
            coalesce(CASE WHEN loaded -> 'id' = state -> 'load' THEN id ELSE loaded -> 'sequences' ->> name END, '0') here;
        PERFORM set_config(key, value, false) FROM jsonb_each_text(state -> 'settings'); -- which outlasts this function's own path
    END $$;
END $carry$;
