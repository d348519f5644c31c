-- Statements that remove Tine, each in a transaction of its own.
WITH roles AS (
    SELECT DISTINCT r.oid, rolname FROM pg_roles r JOIN pg_shdepend ON refobjid = r.oid, pg_database d
    WHERE starts_with(rolname, 'tine_branch')
      AND (d.datname = current_database() OR starts_with(d.datname, format('tine_scratch_%s_', (SELECT oid FROM pg_database WHERE datname = current_database()))))
      AND d.oid IN (dbid, objid)
)
SELECT statement FROM (
    SELECT 1, 'UPDATE tine.state SET ready = false, format = 0' WHERE to_regclass('tine.state') IS NOT NULL
    UNION ALL
    SELECT 2, format('SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usesysid = %s', oid) FROM roles
    UNION ALL
    SELECT 3, format('DROP EVENT TRIGGER %I', evtname) FROM pg_event_trigger WHERE evtname IN ('tine_before_ddl', 'tine_before_rewrite', 'tine_after_ddl', 'tine_note_ddl', 'tine_after_removal')
    UNION ALL
    SELECT 4, format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass)
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace = to_regnamespace('tine_rows')
    UNION ALL
    SELECT CASE WHEN nspname = 'tine' THEN 8 WHEN starts_with(nspname, 'tine_g_') THEN 5 ELSE 7 END, format('DROP SCHEMA IF EXISTS %I CASCADE', nspname)
    FROM pg_namespace WHERE nspname ~ '^tine(_|$)' AND to_regclass('tine.state') IS NOT NULL
    UNION ALL
    SELECT 6, format('DROP TABLE IF EXISTS %s CASCADE', oid::regclass) FROM pg_class WHERE relnamespace = to_regnamespace('tine_rows') AND relkind = 'r'
    UNION ALL
    SELECT 7, 'SELECT tine.unfurnish()' WHERE to_regproc('tine.unfurnish') IS NOT NULL
    UNION ALL
    SELECT 9, format('DROP DATABASE IF EXISTS %I (FORCE)', datname) FROM pg_database
    WHERE starts_with(datname, format('tine_scratch_%s_', (SELECT oid FROM pg_database WHERE datname = current_database())))
    UNION ALL
    SELECT 10, format('DROP OWNED BY %1$I; DROP ROLE %1$I', rolname) FROM roles
) steps (step, statement) ORDER BY step
