-- What a statement may change that no description shows: the extensions, the number of temporary objects and columns, and the number of
-- ways of storing that are not the usual. Last come all names and comments, of which descriptions show only most.
SELECT pg_catalog.concat(ARRAY(SELECT (extname, extnamespace::pg_catalog.regnamespace) FROM pg_catalog.pg_extension ORDER BY 1)),
    (SELECT pg_catalog.count(*) FROM pg_catalog.pg_depend LEFT JOIN pg_catalog.pg_attribute ON attrelid = objid AND NOT attisdropped
     WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema()),
    (SELECT pg_catalog.count(*) FROM pg_catalog.pg_class c WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm') AND (
        reltablespace <> 0 OR relam >= 16384 OR relispartition AND relpersistence = 'u' OR EXISTS (
            SELECT FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
            WHERE attrelid = c.oid AND attnum > 0 AND (attcompression <> '' OR attstorage <> typstorage)))),
    pg_catalog.concat(
        ARRAY(SELECT relname FROM pg_catalog.pg_class WHERE oid >= 16384 ORDER BY oid),
        ARRAY(SELECT conname FROM pg_catalog.pg_constraint WHERE oid >= 16384 ORDER BY oid),
        ARRAY(SELECT description FROM pg_catalog.pg_description WHERE objoid >= 16384 ORDER BY objoid, objsubid))
