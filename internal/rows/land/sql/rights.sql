-- The owner and privileges of each of main's objects. A partition, a schema or an extension's function has no serial, and goes by its name.
WITH described AS MATERIALIZED (
    SELECT kind, object::oid AS oid, coalesce(description #>> '{origin,oid}', description ->> 'oid')::oid AS serial, description #> '{origin,columns}' AS ids
    FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'sequence', 'function', 'type') AND object > 0
), relations (oid, serial, ids) AS (
    SELECT oid, serial, ids FROM described WHERE kind IN ('table', 'view', 'sequence')
    UNION ALL
    SELECT oid, 0, NULL FROM pg_class WHERE relispartition AND relkind IN ('r', 'p', 'f') AND tine.is_users((SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace))
), holders (serial, name, noun, catalog, oid, home, owner, acl, columns) AS (
    SELECT serial, CASE serial WHEN 0 THEN (pg_identify_object(c.tableoid, c.oid, 0)).identity END, CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END,
        c.tableoid, c.oid, relnamespace, relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)), (
            SELECT jsonb_object_agg(CASE WHEN serial = 0 OR relkind NOT IN ('r', 'p') THEN '=' || attname ELSE coalesce(ids ->> ('c' || attnum), 'c' || attnum) END, attacl::text[])
            FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL AND NOT attisdropped)
    FROM relations r JOIN pg_class c ON c.oid = r.oid
    UNION ALL
    SELECT serial, NULL, 'ROUTINE', p.tableoid, p.oid, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)), NULL
    FROM described d JOIN pg_proc p ON p.oid = d.oid WHERE kind = 'function'
    UNION ALL
    SELECT 0, p.oid::regprocedure::text, 'ROUTINE', p.tableoid, p.oid, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)), NULL
    FROM pg_proc p WHERE p.oid >= 16384 AND pronamespace = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE tine.is_users(nspname))) AND tine.in_extension('pg_proc', p.oid)
    UNION ALL
    SELECT serial, NULL, 'TYPE', t.tableoid, t.oid, typnamespace, typowner, coalesce(typacl, acldefault('T', typowner)), NULL
    FROM described d JOIN pg_type t ON t.oid = d.oid WHERE kind = 'type'
    UNION ALL
    SELECT 0, quote_ident(nspname), 'SCHEMA', tableoid, oid, oid, nspowner, coalesce(nspacl, acldefault('n', nspowner)), NULL FROM pg_namespace WHERE tine.is_users(nspname)
)
SELECT serial, coalesce(name, ''), noun, catalog, oid, home, pg_get_userbyid(owner)::text, acl::text[], columns FROM holders
