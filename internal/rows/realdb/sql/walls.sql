-- Keeps a real database's sessions from seeing or reaching the rest of the server.
--
-- Each database has its own rights on the shared catalogs, and its own functions and views, so nothing here shows in another.
-- All that this makes is in pg_catalog, which a branch cannot change and no dump includes.
LOCK pg_seclabel IN SHARE UPDATE EXCLUSIVE MODE; -- against another node that runs this
SET LOCAL allow_system_table_mods = on;
SET LOCAL client_min_messages = error;

DO $walls$
DECLARE
    -- Stand-ins take the names of these.
    replaced CONSTANT name[] := '{current_database, pg_stat_get_activity, pg_lock_status, pg_stat_get_progress_info, pg_prepared_xact,
        pg_cancel_backend, pg_terminate_backend, pg_blocking_pids, pg_database_size, shobj_description,
        pg_advisory_lock, pg_advisory_lock_shared, pg_advisory_xact_lock, pg_advisory_xact_lock_shared,
        pg_try_advisory_lock, pg_try_advisory_lock_shared, pg_try_advisory_xact_lock, pg_try_advisory_xact_lock_shared}';
    views text[];
    statement text;
    f record;
BEGIN
    IF to_regproc('pg_catalog.tine_refuse') IS NOT NULL THEN
        RETURN;
    END IF;
    IF (SELECT nspowner = 'pg_database_owner'::regrole FROM pg_namespace WHERE nspname = 'public') THEN
        ALTER SCHEMA public OWNER TO {{.Role}};
    END IF;

    {{template "forget grants" .}} -- which pg_upgrade has made again

    -- A function stays open if it is immutable, a fork may call it, SQL cannot call it, or it keeps to the database or the session.
    FOR f IN SELECT oid::regprocedure FROM pg_proc
        WHERE oid < 16384 AND pronamespace = 'pg_catalog'::regnamespace AND provolatile <> 'i' AND has_function_privilege('public', oid, 'EXECUTE')
          AND (proname = ANY (replaced) OR proname ~ '^pg_(stat_get_db_|tablespace_(databases|size))' OR NOT (
            proname = ANY ('{ {{- .Listed -}} }') OR prorettype = 'trigger'::regtype OR proargtypes::oid[] && '{internal, cstring}'::regtype[]::oid[]
            OR proname ~ ('^(lo_|lo(read|write)$|(query|cursor|table|schema|database)_to_xml|ts_(stat|rewrite)$|brin_(de)?summarize|gin_clean_pending_list$|currtid2$'
                '|pg_(cursor|prepared_statement|export_snapshot|partition_root|describe_object|identify_object|identify_object_as_address|filenode_relation)$'
                '|pg_(restore|clear)_(relation|attribute)_stats$)')))
    LOOP
        EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', f.oid);
    END LOOP;

    -- One statement could fill the server's table of locks before the door next looks. To count them is slow, and a session
    -- could change any tally that it kept, so one call in 256 counts.
    CREATE FUNCTION pg_catalog.tine_check_locks() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        IF (SELECT count(*) > 3000 FROM tine_pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_backend_pid()) THEN
            RAISE configuration_limit_exceeded USING MESSAGE = 'a session of a branch may hold 3000 advisory locks';
        END IF;
    END $$;

    -- A view holds on to a function that is renamed, so those that call one are made again below.
    views := ARRAY(SELECT format('CREATE OR REPLACE VIEW %s AS %s', oid::regclass, definition) FROM pg_class, pg_get_viewdef(oid) definition
        WHERE oid < 16384 AND relkind = 'v' AND definition ~ ('\m(' || array_to_string(replaced, '|') || ')\('));
    FOR f IN SELECT oid::regprocedure, proname, pg_get_function_arguments(oid) AS arguments, pronargs, prorettype::regtype FROM pg_proc
        WHERE oid < 16384 AND proname = ANY (replaced) ORDER BY proname <> 'pg_stat_get_activity'
    LOOP
        EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC; ALTER FUNCTION %1$s RENAME TO %I', f.oid, 'tine_' || f.proname);
        IF f.proname = 'pg_stat_get_activity' THEN
            CREATE FUNCTION pg_catalog.tine_database() RETURNS oid
            LANGUAGE sql STABLE SECURITY DEFINER RETURN (SELECT oid FROM pg_database WHERE datname = CURRENT_CATALOG);
            CREATE FUNCTION pg_catalog.tine_sessions() RETURNS int[]
            LANGUAGE sql STABLE SECURITY DEFINER RETURN ARRAY(
                SELECT pid FROM tine_pg_stat_get_activity(NULL) WHERE datid = (SELECT tine_database()) AND starts_with(pg_get_userbyid(usesysid), '{{.Role}}_'));
        END IF;
        statement := CASE WHEN f.proname IN ('pg_stat_get_activity', 'pg_lock_status', 'pg_stat_get_progress_info') THEN 'pid = ANY ((SELECT tine_sessions())::int[])'
            WHEN f.proname = 'pg_prepared_xact' THEN 'false' END;
        IF statement IS NOT NULL THEN
            EXECUTE format('CREATE FUNCTION pg_catalog.%I(%s) RETURNS SETOF record LANGUAGE sql SECURITY DEFINER
                BEGIN ATOMIC %s SELECT * FROM %I(%s) WHERE %s; END', f.proname, f.arguments,
                CASE f.proname WHEN 'pg_lock_status' THEN 'SELECT pg_stat_clear_snapshot();' END, -- it shows sessions that are newer than the transaction
                'tine_' || f.proname, repeat('$1', f.pronargs), statement);
        ELSIF f.proname ~ 'advisory' THEN
            EXECUTE format($$CREATE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE sql STRICT SECURITY DEFINER BEGIN ATOMIC
                SELECT tine_check_locks() WHERE gen_random_uuid()::text ^@ '00'; SELECT %I($1%s); END$$,
                f.proname, f.arguments, f.prorettype, 'tine_' || f.proname, repeat(', $2', f.pronargs - 1));
        END IF;
    END LOOP;

    -- The door gives each session the name that its branch knows the database by, and writes the list before a statement reads it.
    CREATE FUNCTION pg_catalog.current_database() RETURNS name LANGUAGE sql STABLE PARALLEL SAFE
    RETURN coalesce(current_setting('tine.database', true)::name COLLATE "C", CURRENT_CATALOG);
    CREATE FUNCTION pg_catalog."current_catalog"() RETURNS name LANGUAGE sql STABLE PARALLEL SAFE RETURN current_database();
    CREATE FUNCTION pg_catalog.tine_databases() RETURNS jsonb LANGUAGE sql STABLE RETURN '{}'::jsonb; -- for each name, the server's database that holds it
    REVOKE ALL ON FUNCTION pg_catalog.tine_databases FROM PUBLIC;

    CREATE PROCEDURE pg_catalog.tine_refuse(code text, message text, hint text) LANGUAGE plpgsql AS $$
    BEGIN
        RAISE USING ERRCODE = code, MESSAGE = message, HINT = hint;
    END $$;
    -- It stands for a statement that the door carries out, and tells the door which tag to answer with.
    CREATE PROCEDURE pg_catalog.tine_done(tag text) LANGUAGE plpgsql AS $$
    BEGIN
        RAISE INFO USING ERRCODE = 'TN100', MESSAGE = tag;
    END $$;

    CREATE FUNCTION pg_catalog.pg_cancel_backend(pid int) RETURNS bool
    LANGUAGE sql STRICT SECURITY DEFINER BEGIN ATOMIC
        SELECT pg_stat_clear_snapshot(); -- an old one may have a number that is now another process's
        SELECT CASE WHEN pid = ANY (tine_sessions()) THEN tine_pg_cancel_backend(pid) ELSE false END;
    END;
    CREATE FUNCTION pg_catalog.pg_terminate_backend(pid int, timeout int8 DEFAULT 0) RETURNS bool
    LANGUAGE sql STRICT SECURITY DEFINER BEGIN ATOMIC
        SELECT pg_stat_clear_snapshot();
        SELECT CASE WHEN pid = ANY (tine_sessions()) THEN tine_pg_terminate_backend(pid, timeout) ELSE false END;
    END;
    CREATE FUNCTION pg_catalog.pg_blocking_pids(pid int) RETURNS int[]
    LANGUAGE sql STRICT SECURITY DEFINER BEGIN ATOMIC
        SELECT pg_stat_clear_snapshot();
        SELECT CASE WHEN pid = ANY (tine_sessions()) THEN tine_pg_blocking_pids(pid) ELSE '{}' END;
    END;
    CREATE FUNCTION pg_catalog.shobj_description(oid, name) RETURNS text LANGUAGE sql STABLE RETURN NULL::text;
    CREATE FUNCTION pg_catalog.pg_database_size(oid) RETURNS int8
    LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        IF $1 <> tine_database() THEN
            RAISE feature_not_supported USING MESSAGE = 'the size of another database is not supported in a branch''s real one', HINT = 'Connect to that database.';
        END IF;
        RETURN tine_pg_database_size($1);
    END $$;
    CREATE FUNCTION pg_catalog.pg_database_size(name) RETURNS int8
    LANGUAGE sql STRICT RETURN pg_database_size(CASE WHEN $1 = current_database() THEN tine_database() ELSE 0::oid END);

    FOREACH statement IN ARRAY views LOOP
        EXECUTE statement;
    END LOOP;

    -- A shared catalog cannot be renamed in one database. So it is closed, and the door points a statement that names it at one of these views.
    -- Their names are as long as the catalogs', which keeps the positions of errors. pg_dump asks for a tableoid, which only to_database has.
    -- Each reads a function of the same name. PostgreSQL's own views must call that, since pg_dump shuts out all other views.
    EXECUTE format($$CREATE FUNCTION pg_catalog.tn_database() RETURNS SETOF pg_database LANGUAGE sql STABLE SECURITY DEFINER BEGIN ATOMIC SELECT %s FROM pg_database,
            jsonb_each_text(tine_databases() || jsonb_build_object(current_database(), CURRENT_CATALOG)) listed (name, holder) WHERE datname = holder; END$$,
        (SELECT string_agg(CASE attname
            WHEN 'oid' THEN 'CASE name WHEN current_database() THEN oid ELSE (hashtext(name) | -2147483648)::oid END AS oid'
            WHEN 'datname' THEN 'name::name AS datname'
            WHEN 'datdba' THEN $$to_regrole('{{.Role}}')::oid AS datdba$$
            WHEN 'datistemplate' THEN $$name IN ('template0', 'template1') AS datistemplate$$
            WHEN 'datacl' THEN 'NULL::aclitem[] AS datacl'
            ELSE attname::text END, ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'pg_database'::regclass AND attnum > 0));
    FOR f IN SELECT oid::regclass, relname, overlay(relname PLACING 'tn' FROM 1) AS shown FROM pg_class
        WHERE relisshared AND relkind = 'r' AND relname NOT IN ('pg_tablespace', 'pg_authid')
    LOOP
        IF f.relname <> 'pg_database' THEN
            EXECUTE format('CREATE FUNCTION pg_catalog.%I() RETURNS SETOF %s LANGUAGE plpgsql STABLE AS %L', f.shown, f.oid, 'BEGIN END');
        END IF;
        EXECUTE format('REVOKE ALL ON %2$s FROM PUBLIC; CREATE VIEW pg_catalog.%1$I AS SELECT * FROM %1$I(); GRANT SELECT ON %1$I TO PUBLIC', f.shown, f.oid);
    END LOOP;
    CREATE VIEW pg_catalog.to_database AS SELECT *, 'pg_database'::regclass::oid AS tableoid FROM tn_database;
    GRANT SELECT ON to_database TO PUBLIC;

    -- PostgreSQL's own views read the catalogs with their owner's rights.
    FOR f IN SELECT oid::regclass, definition FROM pg_class, pg_get_viewdef(oid) definition
        WHERE oid < 16384 AND relkind = 'v' AND definition ~ '\m(pg_database|pg_shseclabel|pg_db_role_setting|pg_auth_members)\M'
    LOOP
        statement := regexp_replace(rtrim(f.definition, ';'), '\mpg(_database|_shseclabel|_db_role_setting|_auth_members)\M', 'tn\1', 'g');
        statement := regexp_replace(statement, '((FROM|JOIN) \(*tn_\w+)', '\1()', 'g');
        statement := replace(statement, 'dat.tableoid', $$'pg_database'::regclass$$);
        EXECUTE format('CREATE OR REPLACE VIEW %s WITH (security_barrier) AS SELECT * FROM (%s) shown %s', f.oid, statement, (
            SELECT format($$WHERE %1$I !~ '^tine_branch' OR %1$I IN (session_user, '{{.Role}}') OR current_setting('is_superuser')::bool$$, attname)
            FROM pg_attribute WHERE attrelid = f.oid AND attnum = 1 AND attname IN ('rolname', 'usename', 'groname')));
    END LOOP;

    -- pg_dump passes over the rights that an object is said to have had from the start.
    DELETE FROM pg_init_privs WHERE privtype = 'i' AND (classoid = 'pg_proc'::regclass
        OR classoid = 'pg_class'::regclass AND objoid IN (SELECT oid FROM pg_class WHERE relisshared)
        OR classoid = 'pg_namespace'::regclass AND objoid = to_regnamespace('public'));
    INSERT INTO pg_init_privs
    SELECT oid, tableoid, 0, 'i'::"char", proacl FROM pg_proc WHERE (oid < 16384 OR pronamespace = 'pg_catalog'::regnamespace) AND proacl IS NOT NULL
    UNION ALL SELECT oid, tableoid, 0, 'i', relacl FROM pg_class
    WHERE relacl IS NOT NULL AND (relisshared OR oid >= 16384 AND relnamespace = 'pg_catalog'::regnamespace)
    UNION ALL SELECT oid, tableoid, 0, 'i', nspacl FROM pg_namespace WHERE oid < 16384 AND nspname = 'public';
END $walls$;

-- A database of 0.6.0 has all the above, and gets this at its next login. The branch has the same rights on each that it can list.
DO $rights$
DECLARE
    f record;
BEGIN
    IF to_regproc('pg_catalog.tine_database_like') IS NOT NULL THEN
        RETURN;
    END IF;
    CREATE FUNCTION pg_catalog.tine_database_like(text) RETURNS oid LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        IF NOT EXISTS (SELECT FROM tn_database() WHERE datname = $1::name) THEN
            RAISE invalid_catalog_name USING MESSAGE = format('database "%s" does not exist', $1);
        END IF;
        RETURN tine_database();
    END $$;
    FOR f IN SELECT oid::regprocedure, pg_get_function_arguments(oid) AS arguments, pronargs, proargtypes[pronargs - 2] = 'text'::regtype AS by_name
        FROM pg_proc WHERE oid < 16384 AND proname = 'has_database_privilege' ORDER BY by_name
    LOOP
        EXECUTE format('ALTER FUNCTION %s RENAME TO tine_has_database_privilege', f.oid);
        EXECUTE format('CREATE FUNCTION pg_catalog.has_database_privilege(%s) RETURNS bool LANGUAGE sql STABLE STRICT RETURN tine_has_database_privilege(%s%s, $%s)',
            f.arguments, repeat('$1, ', f.pronargs - 2),
            format(CASE WHEN f.by_name THEN 'tine_database_like($%s)' ELSE '(SELECT tine_database() FROM tn_database() WHERE oid = $%s LIMIT 1)' END, f.pronargs - 1), f.pronargs);
    END LOOP;
END $rights$;

-- Likewise. The client's login is no role of the server's, and what the session's own role made, no later session could use.
DO $roles$
DECLARE
    f record;
BEGIN
    IF to_regproc('pg_catalog.tine_role') IS NOT NULL THEN
        RETURN;
    END IF;
    CREATE FUNCTION pg_catalog.tine_role(name) RETURNS name LANGUAGE sql STABLE PARALLEL SAFE
    RETURN CASE WHEN $1 = current_setting('tine.login', true)::name COLLATE "C" THEN '{{.Role}}' ELSE $1 END;
    FOR f IN SELECT oid::regprocedure, proname, pg_get_function_arguments(oid) AS arguments, (
            SELECT string_agg(format(CASE type WHEN 'name'::regtype THEN 'tine_role($%s)' ELSE '$%s' END, n), ', ' ORDER BY n)
            FROM unnest(proargtypes::oid[]) WITH ORDINALITY a (type, n)) AS passed
        FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^(has_\w+_privilege|pg_has_role)$' AND 'name'::regtype = ANY (proargtypes)
    LOOP
        EXECUTE format('ALTER FUNCTION %1$s RENAME TO %2$I; CREATE FUNCTION pg_catalog.%3$I(%4$s) RETURNS bool LANGUAGE sql STABLE STRICT RETURN %2$I(%5$s)',
            f.oid, 'tine_role_' || f.proname, f.proname, f.arguments, f.passed);
    END LOOP;
    ALTER FUNCTION pg_catalog.set_config RENAME TO tine_set_config;
    CREATE FUNCTION pg_catalog.set_config(text, text, bool) RETURNS text LANGUAGE sql RETURN tine_set_config($1,
        CASE WHEN lower($1 COLLATE "C") = 'role' AND $2 COLLATE "C" IN ('none', current_setting('tine.login', true)) THEN '{{.Role}}' ELSE $2 END, $3);
END $roles$;
