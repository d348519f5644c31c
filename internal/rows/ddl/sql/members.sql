-- The extensions that have relations or functions in schema $1.
SELECT DISTINCT extname::pg_catalog.text FROM (
    SELECT tableoid, oid, relnamespace FROM pg_catalog.pg_class UNION ALL SELECT tableoid, oid, pronamespace FROM pg_catalog.pg_proc) objects (catalog, object, home)
JOIN pg_catalog.pg_namespace n ON n.oid = home AND nspname = $1
JOIN pg_catalog.pg_depend ON (classid, objid, deptype) = (catalog, object, 'e')
JOIN pg_catalog.pg_extension e ON e.oid = refobjid ORDER BY 1
