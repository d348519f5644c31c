-- What a statement may have changed although no description would show it: the extensions, and the number of temporary objects.
SELECT pg_catalog.concat(ARRAY(SELECT (extname, extnamespace::pg_catalog.regnamespace) FROM pg_catalog.pg_extension ORDER BY 1)),
    pg_catalog.count(*) FROM pg_catalog.pg_depend WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema()
