-- Statements that remove Tine, each in a transaction of its own.
WITH roles AS (
    SELECT DISTINCT r.oid, rolname FROM pg_roles r JOIN pg_shdepend ON refobjid = r.oid, pg_database d
    WHERE rolname ~ '^tine_branch_([0-9a-f]{12}|scratch_\d+)$'
      AND (d.datname = current_database() OR starts_with(d.datname, format('tine_scratch_%s_', (SELECT oid FROM pg_database WHERE datname = current_database()))))
      AND d.oid IN (dbid, objid)
    UNION -- an interrupted removal may have dropped its databases
    SELECT r.oid, rolname FROM pg_roles r JOIN pg_database d ON rolname = 'tine_branch_scratch_' || d.oid WHERE datname = current_database()
), secluded AS ( -- see seclusion.sql
    SELECT classid, objid, format('ALTER EXTENSION %I DROP %s %s; ', extname, type, identity) AS release
    FROM pg_extension e JOIN ONLY pg_depend ON (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e'), pg_identify_object(classid, objid, 0)
    WHERE extnamespace = to_regnamespace('tine_rows')
), vacuums (dismissal) AS (
    SELECT CASE WHEN to_regproc('tine.dismiss_vacuum') IS NOT NULL THEN 'SELECT tine.dismiss_vacuum(%s::oid); ' ELSE '' END
)
SELECT statement FROM (
    SELECT 1, 'UPDATE tine.state SET ready = false, format = 0' WHERE to_regclass('tine.state') IS NOT NULL
    UNION ALL
    SELECT 2, format('SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usesysid = %s', oid) FROM roles
    UNION ALL
    SELECT 3, format('%sDROP EVENT TRIGGER %I', release, evtname) FROM pg_event_trigger e LEFT JOIN secluded ON (classid, objid) = (e.tableoid, e.oid)
    WHERE evtfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('tine'))
    UNION ALL
    SELECT 4, format(dismissal, tgrelid) || format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass)
    FROM vacuums, pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace = to_regnamespace('tine_rows')
    UNION ALL
    SELECT 4, 'DROP TABLE IF EXISTS information_schema.tine_concealed; SELECT tine.conceal_usage(false)' WHERE to_regproc('tine.conceal_usage') IS NOT NULL
    UNION ALL
    SELECT 4, format('UPDATE pg_proc SET proconfig = nullif(array_remove(proconfig, NULL), ''{}'') WHERE oid = %s', oid) -- see tine.close_bodies
    FROM pg_proc WHERE proconfig <> array_remove(proconfig, NULL)
    UNION ALL
    SELECT 8, CASE WHEN to_regproc('tine.widening') IS NULL THEN 'DROP SCHEMA tine CASCADE' ELSE $sql$DO $$
        DECLARE
            widening text := (SELECT string_agg(statement, '') FROM tine.widening() statement);
        BEGIN
            DROP SCHEMA tine CASCADE;
            EXECUTE coalesce(widening, '');
        END $$ $sql$ END WHERE to_regclass('tine.state') IS NOT NULL
    UNION ALL
    SELECT CASE WHEN starts_with(nspname, 'tine_g_') THEN 5 ELSE 7 END,
        CASE WHEN to_regproc('tine.dismantle') IS NULL THEN format('DROP SCHEMA IF EXISTS %I CASCADE', nspname) ELSE format('CALL tine.dismantle(%s)', oid) END
    FROM pg_namespace WHERE to_regclass('tine.state') IS NOT NULL -- as tine.is_own
      AND nspname ~ '^tine_(rows|run|main|lent_[a-z_]+|catalog_\d+|g_[0-9a-f]{16}(_\w+)?|a_\d+s?|stage_\d+|(was|merge)_\d+_\d+)$'
    UNION ALL
    SELECT 6, format(dismissal, oid) || format('%sDROP TABLE IF EXISTS %s CASCADE', release, oid::regclass)
    FROM vacuums, pg_class c LEFT JOIN secluded ON (classid, objid) = (c.tableoid, c.oid)
    WHERE relnamespace = to_regnamespace('tine_rows') AND relkind = 'r'
    UNION ALL
    SELECT 6.5, format('DROP EXTENSION %I CASCADE', extname) FROM pg_extension WHERE extnamespace = to_regnamespace('tine_rows')
    UNION ALL
    SELECT 7, 'SELECT tine.unfurnish()' WHERE to_regproc('tine.unfurnish') IS NOT NULL
    UNION ALL
    SELECT 9, format('DROP DATABASE IF EXISTS %I (FORCE)', datname) FROM pg_database
    WHERE starts_with(datname, format('tine_scratch_%s_', (SELECT oid FROM pg_database WHERE datname = current_database())))
    UNION ALL -- see package realdb
    SELECT 9, format('DROP DATABASE IF EXISTS %I (FORCE)', made.datname) FROM pg_database made, pg_database d
    WHERE d.datname = current_database() AND starts_with(made.datname, format('tine_real_%s_', d.oid))
    UNION ALL
    SELECT 9.5, format('DROP OWNED BY %1$I; DROP ROLE %1$I', rolname) FROM pg_roles r, pg_database d
    WHERE datname = current_database() AND (rolname ~ format('^tine_branch_real_%s(_|$)', d.oid) OR shobj_description(r.oid, 'pg_authid') = 'tine_branch_real_' || d.oid)
    UNION ALL
    SELECT 9, format('DROP OWNED BY %1$I; DROP ROLE %1$I', rolname || '_indexes') FROM roles WHERE to_regrole(rolname || '_indexes') IS NOT NULL
    UNION ALL
    -- A branch's dump names the role as the owner, so what it still owns is the user's. Any other owner could give a definer more rights.
    -- Another database in which it has been granted something may be attached, and need it.
    SELECT 10, format('DO %L', format($sql$BEGIN
        IF (SELECT bool_and(dbid IN (0, d.oid) OR deptype = 'o') AND bool_or(CASE WHEN dbid NOT IN (0, d.oid) THEN true
                WHEN dbid = d.oid AND deptype = 'o' AND classid <> 'pg_default_acl'::regclass
                THEN coalesce((pg_identify_object(classid, objid, 0)).schema, '') !~ '^pg_(toast_)?temp' END)
            FROM pg_shdepend, pg_database d WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass AND refobjid = %2$s) THEN
            ALTER ROLE %1$I NOLOGIN PASSWORD NULL;
            ALTER ROLE %1$I RENAME TO former_branch_%2$s;
        ELSE
            DROP OWNED BY %1$I;
            DROP ROLE %1$I;
        END IF;
    END$sql$, rolname, oid)) FROM roles
) steps (step, statement) ORDER BY step
