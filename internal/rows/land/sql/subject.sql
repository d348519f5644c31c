-- The owner of the ddl.Subject of kind $1, in schema $2, with name $3 and arguments $4, if that exists. It also gives the OID of the schema.
WITH home AS (SELECT oid, nspowner FROM pg_namespace WHERE nspname = $2::name), found (owner, is_table) AS (
    SELECT relowner, relkind IN ('r', 'p', 'i', 'I') FROM pg_class WHERE $1 = 'relation' AND (relname, relnamespace) = ($3::name, (SELECT oid FROM home))
    UNION ALL SELECT typowner, false FROM pg_type WHERE $1 = 'type' AND (typname, typnamespace) = ($3::name, (SELECT oid FROM home))
    UNION ALL SELECT stxowner, false FROM pg_statistic_ext WHERE $1 = 'statistics' AND (stxname, stxnamespace) = ($3::name, (SELECT oid FROM home))
    UNION ALL SELECT nspowner, false FROM home WHERE $1 = 'schema'
    UNION ALL SELECT proowner, false FROM pg_proc WHERE $1 = 'routine' AND (proname, pronamespace) = ($3::name, (SELECT oid FROM home))
        AND CASE WHEN $4::text <> '' THEN oid = to_regprocedure(format('%I.%I%s', $2::name, $3::name, $4::text)) END)
SELECT coalesce((SELECT oid FROM home), 0), coalesce((SELECT pg_get_userbyid(owner)::text FROM found), ''), EXISTS (SELECT FROM found WHERE is_table)
