-- In a search path "$user" is the schema that has the current role's name, and PostgreSQL's default path begins with it. No setting can keep that
-- from a definer's callers or from a function's own path. So no role that may use one of Tine's schemas has its name.
-- An earlier release took such a login. It goes on if no stored path has "$user", and main's door refuses that word to it.
WITH namesakes AS (
    SELECT oid, rolname FROM pg_roles
    WHERE rolname ~ '^tine(_rows|_run|_main)?$' AND (pg_has_role(oid, session_user, 'USAGE') OR pg_has_role(oid, 'pg_read_all_data', 'USAGE') OR pg_has_role(oid, 'pg_write_all_data', 'USAGE'))
), paths AS (
    SELECT setrole, setting FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setting ^@ 'search_path=' AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
)
SELECT format('The role %I has a name that Tine keeps for its schemas and roles, so that "$user" in a search path could mean one of those: rename it. Tine''s login may not be named tine or tine_*.', rolname)
FROM pg_roles
WHERE to_regclass('tine.state') IS NULL AND (oid IN (SELECT oid FROM namesakes) OR rolname = session_user AND rolname ~ '^tine(_|$)')
UNION ALL
SELECT format('Tine''s login is the role %I, so "$user" in a search path means Tine''s own schema of that name. Rename the role, or take "$user" out of %s.', rolname, string_agg(place, ' and '))
FROM namesakes, LATERAL (
    SELECT format('the database''s path, as by ALTER DATABASE %I SET search_path = public', current_database())
    WHERE (SELECT bool_or(strpos(setting, '$user') > 0) FROM paths WHERE setrole = 0) IS NOT FALSE
    UNION ALL
    SELECT DISTINCT format('the path of the role %s', setrole::regrole) FROM paths WHERE setrole = namesakes.oid AND strpos(setting, '$user') > 0
    UNION ALL
    SELECT format('the path of %s', p.oid::regprocedure) FROM pg_proc p, unnest(proconfig) setting
    WHERE setting ^@ 'search_path=' AND strpos(setting, '$user') > 0 AND pronamespace::regnamespace::text !~ '^tine(_|$)') places (place)
WHERE to_regclass('tine.state') IS NOT NULL AND rolname = session_user
GROUP BY rolname
