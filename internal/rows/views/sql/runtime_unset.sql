-- A backend cannot forget a custom setting, whether another session defined it or the database gave it at login. It can only
-- blank it. So one that is blank counts as missing, unless tine_session.defined lists it. See rewrite.UnsetSettings.

-- Until an extension's library is loaded, its settings look like an application's. Whoever can call this could also call the extension.
CREATE OR REPLACE FUNCTION tine_run.load_extensions() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    library text;
BEGIN
    FOR library IN SELECT DISTINCT probin FROM pg_proc WHERE oid >= 16384 AND probin IS NOT NULL LOOP
        BEGIN
            EXECUTE format('LOAD %L', library);
        EXCEPTION WHEN OTHERS THEN -- then it defines no settings
        END;
    END LOOP;
END $$;

-- An extension's own setting goes back to the extension's default.
CREATE OR REPLACE FUNCTION tine_run.unset(names text) RETURNS void
LANGUAGE sql BEGIN ATOMIC
    SELECT tine_run.load_extensions();
    SELECT count(pg_catalog.set_config(wanted, coalesce(boot_val, ''), false))
    FROM string_to_table(names, ' ') wanted LEFT JOIN pg_settings ON lower(name) = wanted
    WHERE wanted ~ '\.' AND wanted !~* '^tine\.' AND coalesce(context, 'user') = 'user';
END;

CREATE OR REPLACE FUNCTION tine_run.current_setting(name text, missing_ok bool DEFAULT false) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
DECLARE
    value CONSTANT text := pg_catalog.current_setting(name, missing_ok);
BEGIN
    IF value = '' AND name COLLATE "C" LIKE '%.%' AND 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))
       AND lower(name COLLATE "C") <> ALL (string_to_array(coalesce(pg_catalog.current_setting('tine_session.defined', true), ''), ' ')) THEN
        IF missing_ok THEN
            RETURN NULL;
        END IF;
        RAISE 'unrecognized configuration parameter "%"', name USING ERRCODE = 'undefined_object';
    END IF;
    RETURN CASE lower(name)
        WHEN 'session_replication_role' THEN tine_run.replication_role()
        WHEN 'transaction_isolation' THEN tine_run.isolation()
        ELSE value END;
END $$;
