-- Changes with what server.sql reads.
SELECT concat(version(), ARRAY(SELECT (oid, extversion, extnamespace) FROM pg_extension ORDER BY oid),
    ARRAY(SELECT oid FROM pg_namespace WHERE nspname >= 'tine_lent_' AND nspname < 'tine_lenu' ORDER BY oid), tine_run.callers(3), ARRAY(SELECT rngtypid FROM pg_range ORDER BY 1),
    ARRAY(SELECT s::text FROM pg_db_role_setting s ORDER BY 1),
    ARRAY(SELECT (oid, xmin) FROM pg_proc WHERE oid IN ({{template "uncopied"}}) ORDER BY oid))

{{/* The functions of main's that a branch might run as they are: those that cannot be copied, and if anything calls a
function other than by its name, all of them. */}}
{{define "uncopied"}}
SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND tine.is_users(nspname) AND (lanname NOT IN ('sql', 'plpgsql') OR EXISTS (
    SELECT FROM (SELECT 'pg_operator'::regclass, oid FROM pg_operator WHERE oid >= 16384
                 UNION ALL SELECT 'pg_cast'::regclass, oid FROM pg_cast WHERE oid >= 16384
                 UNION ALL SELECT 'pg_proc'::regclass, aggfnoid::oid FROM pg_aggregate WHERE aggfnoid::oid >= 16384) callers (class, object)
    WHERE NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = class AND objid = object AND deptype IN ('e', 'i'))))
{{end}}
