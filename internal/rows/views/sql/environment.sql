-- What the server has besides the user's own objects.
SELECT jsonb_build_object(
    'User', session_user,
    'Version', current_setting('server_version_num')::int,
    'SearchPath', coalesce(
        (SELECT substr(setting, 13) FROM pg_db_role_setting, unnest(setconfig) setting
         WHERE setting ^@ 'search_path=' AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
           AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'),
    'Functions', (
        SELECT jsonb_object_agg(name, traits) FROM (
            SELECT name, jsonb_build_object('Aggregate', bool_or(aggregate), 'Set', bool_or(set), 'Volatile', bool_or(volatile),
                                            'Definer', bool_or(definer), 'OID', bool_and(gives_oid), 'Core', bool_and(core)) AS traits
            FROM (
                SELECT proname, prokind IN ('a', 'w'), proretset, provolatile = 'v', prosecdef, pg_get_function_result(oid) ~ '\m(oid|reg(class|type|proc\w*|namespace|role))\M',
                       pronamespace = 'pg_catalog'::regnamespace FROM pg_proc
                WHERE pronamespace = 'pg_catalog'::regnamespace OR pronamespace = 'information_schema'::regnamespace
                   OR oid IN (SELECT objid FROM ONLY pg_depend WHERE classid = 'pg_proc'::regclass AND deptype IN ('e', 'i'))
            ) functions (name, aggregate, set, volatile, definer, gives_oid, core) GROUP BY name) named),
    'Operands', (
        SELECT jsonb_object_agg((pg_identify_object('pg_type'::regclass, type, 0)).identity, true)
        FROM (SELECT unnest(ARRAY[oprleft, oprright]), oprcode::oid FROM pg_operator WHERE oid >= 16384
              UNION SELECT castsource, castfunc FROM pg_cast WHERE oid >= 16384) operands (type, function)
        WHERE type >= 16384 AND function >= 16384
          AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_proc'::regclass AND objid = function AND deptype IN ('e', 'i'))),
    'Types', (SELECT jsonb_object_agg(typname, true) FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace),
    'Relations', (
        SELECT jsonb_object_agg(relname, nspname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname IN ('pg_catalog', 'information_schema') AND relkind IN ('r', 'v') AND (nspname = 'pg_catalog') = (relname ^@ 'pg_')))
