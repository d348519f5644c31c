-- What names this process, the number in the names of its temporary tables' files, the names of the settings
-- that the database and the role gave it, and the values of all that a session can change.
WITH given (name) AS (
    SELECT DISTINCT pg_catalog.lower(name)
    FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) setting, pg_catalog.split_part(setting, '=', 1) name
    WHERE setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user)) AND name NOT LIKE 'tine.%'
      AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
)
SELECT extract(epoch FROM backend_start)::text, pg_catalog.current_setting('default_transaction_isolation'),
    (SELECT pg_catalog.split_part(virtualtransaction, '/', 1) FROM pg_catalog.pg_locks l WHERE l.pid = own.pid LIMIT 1),
    (SELECT pg_catalog.string_agg(name, ' ') FROM given),
    (SELECT pg_catalog.convert_to(pg_catalog.json_object_agg(name, pg_catalog.current_setting(name, true))::text, 'UTF8') FROM (
        SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE context = 'user'
        UNION SELECT name FROM given WHERE 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name)) AND name LIKE '%.%') changeable (name))
FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()) own
