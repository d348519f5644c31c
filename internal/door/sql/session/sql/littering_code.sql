-- Whether main has code that may leave more in a session than stateful_code.sql looks for, or may run after a transaction's last statement.
WITH functions AS MATERIALIZED ( -- so that Tine's own are not searched
    SELECT p.oid, proname, prosrc, probin, provolatile, nspname, lanname IN ('c', 'internal') AS compiled
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND nspname !~ '^tine(_|$)'
), unread AS MATERIALIZED ( -- nobody can read an extension's C, so it counts if it is volatile and anything may call it
    SELECT oid, proname FROM functions WHERE compiled AND provolatile = 'v' AND (probin ~ '/(pgcrypto|uuid-ossp|pg_stat_statements)$') IS NOT TRUE
)
SELECT EXISTS (SELECT FROM functions WHERE NOT compiled AND (NOT tine.is_users(nspname) OR prosrc ~* '\m(create|temp|temporary|pg_temp|hold|listen)\M'))
    OR EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable AND NOT tgisinternal AND tgfoid IN (SELECT oid FROM functions))
    OR EXISTS (SELECT FROM unread u JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = u.oid)
    OR EXISTS (SELECT FROM unread u JOIN functions f ON NOT compiled AND strpos(lower(prosrc), lower(u.proname)) > 0)
