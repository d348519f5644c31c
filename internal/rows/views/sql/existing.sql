-- The schemas of a space, and the relations and functions in them.
WITH schemas AS (SELECT oid, nspname FROM pg_namespace WHERE nspname ^@ $1)
SELECT nspname::text FROM schemas
UNION ALL
SELECT nspname || '.' || coalesce(relname, proname) FROM schemas s
JOIN pg_depend d ON refclassid = 'pg_namespace'::regclass AND refobjid = s.oid
LEFT JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid
LEFT JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
WHERE coalesce(relname, proname) IS NOT NULL
