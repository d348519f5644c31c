-- The objects that a probe has marked. It fails if one of the roles $1 does not exist.
SELECT ARRAY(
    SELECT oid FROM (
        SELECT oid, relacl FROM pg_catalog.pg_class WHERE oid >= 16384 AND relpersistence <> 't'
        UNION ALL SELECT oid, proacl FROM pg_catalog.pg_proc WHERE oid >= 16384 AND pronamespace <> pg_catalog.pg_my_temp_schema()
        UNION ALL SELECT oid, typacl FROM pg_catalog.pg_type WHERE oid >= 16384 UNION ALL SELECT oid, nspacl FROM pg_catalog.pg_namespace
    ) objects (oid, rights) WHERE rights::pg_catalog.text ~ '[{,]pg_signal_backend='
), $1::pg_catalog.text[]::pg_catalog.regrole[]::pg_catalog.text
