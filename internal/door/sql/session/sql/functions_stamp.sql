-- Changes with main's functions. It may run as any role, under any search path.
SELECT pg_catalog.concat_ws(' ', pg_catalog.count(*), pg_catalog.sum(p.xmin::pg_catalog.text::pg_catalog.int8)) FROM pg_catalog.pg_proc p
WHERE p.oid >= 16384 AND pronamespace IN (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname !~ '^(pg_|tine_|tine$|information_schema$)')
