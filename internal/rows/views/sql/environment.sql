-- What the server has besides the user's own objects.
SELECT jsonb_build_object(
    'User', session_user,
    'SearchPath', coalesce(
        (SELECT substr(setting, 13) FROM pg_db_role_setting, unnest(setconfig) setting
         WHERE setting ^@ 'search_path=' AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
           AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'),
    'Functions', (
        SELECT jsonb_object_agg(name, traits) FROM (
            SELECT name, jsonb_build_object('Aggregate', bool_or(aggregate), 'Set', bool_or(set), 'Volatile', bool_or(volatile),
                                            'Definer', bool_or(definer)) AS traits
            FROM (
                SELECT proname, prokind IN ('a', 'w'), proretset, provolatile = 'v', prosecdef FROM pg_proc
                WHERE pronamespace = 'pg_catalog'::regnamespace OR pronamespace = 'information_schema'::regnamespace
                   OR oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype IN ('e', 'i'))
            ) functions (name, aggregate, set, volatile, definer) GROUP BY name) named),
    'Types', (SELECT jsonb_object_agg(typname, true) FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace),
    'Relations', (
        SELECT jsonb_object_agg(relname, nspname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname IN ('pg_catalog', 'information_schema') AND relkind IN ('r', 'v') AND (nspname = 'pg_catalog') = (relname ^@ 'pg_')))
