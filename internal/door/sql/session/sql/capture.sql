-- The session's state, as hexadecimal JSON.
-- PostgreSQL cannot list custom settings, so they are looked up by name: those
-- in $1 and, if $2, those that pattern $3 finds in the user's functions.
-- $4 is the role that the door logged in as. $5 says to look for advisory locks, which is slow.
WITH custom (name) AS (
    SELECT pg_catalog.json_array_elements_text(pg_catalog.convert_from(pg_catalog.decode($1, 'hex'), 'UTF8')::pg_catalog.json)
    UNION
    SELECT pg_catalog.lower(found[1])
    FROM pg_catalog.pg_proc, pg_catalog.regexp_matches(prosrc, $3, 'gi') found
    WHERE $2 AND oid >= 16384 AND pronamespace NOT IN (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname ~ '^tine(_|$)')
), changed (name, value) AS (
    SELECT pg_catalog.lower(name), setting
    FROM pg_catalog.pg_settings
    WHERE source = 'session' AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
    UNION ALL
    SELECT name, pg_catalog.current_setting(name, true)
    FROM custom
    WHERE name LIKE '%.%' AND name NOT LIKE 'tine.%' AND 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))
      AND (name NOT LIKE 'tine\_session.%' OR pg_catalog.current_setting(name, true) <> '')
)
SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.json_build_object(
    'Settings', (SELECT pg_catalog.json_object_agg(name, value) FROM changed),
    'Functions', CASE WHEN $2 THEN (:functions_stamp) END,
    'Temporary', ARRAY(SELECT relname FROM pg_catalog.pg_class
                       WHERE pg_catalog.pg_my_temp_schema() <> 0 AND relnamespace = pg_catalog.pg_my_temp_schema() ORDER BY 1),
    'Channels', ARRAY(SELECT pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex') FROM pg_catalog.pg_listening_channels() name),
    'Locked', $5 AND EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()),
    'Prepared', ARRAY(SELECT name FROM pg_catalog.pg_prepared_statements WHERE NOT from_sql),
    'Holding', current_user <> $4 OR session_user <> $4
        OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql)
        OR EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
        OR EXISTS (SELECT FROM pg_catalog.pg_depend
                   WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema())
)::pg_catalog.text, 'UTF8'), 'hex')
