-- Whether a plan on main may hold what is true only of the client for whom it was made. The planner calls an immutable function, which may
-- not be one, and reads a literal such as 'now'. A function's own settings reach the plans of those that it calls.
SELECT EXISTS (
    SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND tine.is_users(nspname) AND (
        provolatile = 'i' AND prokind = 'f' AND lanname <> 'internal' AND NOT tine.in_extension('pg_proc', p.oid)
        OR lanispl AND lanname <> 'plpgsql'
        OR prosrc ~* '\m(today|tomorrow|yesterday|now(?!\s*\())\M'
        OR prosrc ~* '\me''.*\\|\mu&''|''\s*(--[^\n]*)?\n(\s|--[^\n]*\n)*''' -- escapes and continued strings can spell those
        OR EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting !~* '^search_path=')))
