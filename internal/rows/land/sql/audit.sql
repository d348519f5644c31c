-- What PostgreSQL's own catalogs say of the user's objects, one fact to a row. It locks none of them, and reads no description. See audit.go.
WITH schemas AS (
    SELECT tableoid, oid, nspname, nspowner, nspacl, CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END AS prefix
    FROM pg_namespace WHERE nspname !~ '^(pg_|tine_|tine$|information_schema$)'
), relations AS MATERIALIZED (
    SELECT c.*, prefix FROM pg_class c JOIN schemas n ON n.oid = relnamespace WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
), objects (oid, kind, name, parent, owner, acl) AS MATERIALIZED (
    SELECT oid::int8, CASE WHEN relispartition THEN 'partition' WHEN relkind = 'S' THEN 'sequence' WHEN relkind IN ('r', 'p') THEN 'table' ELSE 'view' END, prefix || relname,
        CASE WHEN relispartition THEN (SELECT inhparent FROM pg_inherits WHERE inhrelid = oid) WHEN relkind = 'S' THEN (
            SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, oid, 'pg_class'::regclass) LIMIT 1) END,
        relowner, relacl FROM relations
    UNION ALL
    SELECT (p.tableoid::int8 << 32) + p.oid::int8, 'function', prefix || proname, NULL, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
    WHERE p.oid >= 16384
    UNION ALL
    SELECT (t.tableoid::int8 << 32) + t.oid::int8, 'type', prefix || typname, NULL, typowner, coalesce(typacl, acldefault('T', typowner)) FROM pg_type t JOIN schemas n ON n.oid = typnamespace
    WHERE t.oid >= 16384 AND (typtype IN ('e', 'd') OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
    UNION ALL
    SELECT (tableoid::int8 << 32) + oid::int8, 'schema', nspname, NULL, nspowner, nspacl FROM schemas
), columns AS MATERIALIZED (
    SELECT attrelid, attnum, attname, atthasdef, attnotnull, attacl, relowner FROM relations JOIN pg_attribute ON attrelid = oid
    WHERE relkind <> 'S' AND attnum > 0 AND NOT attisdropped
), facts (holder, kind, name, id, attnum) AS (
    SELECT oid, kind, name, coalesce(parent, 0), 0 FROM objects
    UNION ALL SELECT oid, 'owner', pg_get_userbyid(owner), 0, 0 FROM objects
    UNION ALL SELECT oid, 'privilege', privilege_type || ' of ' || CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END, 0, 0
        FROM objects, aclexplode(nullif(acl, '{}')) WHERE grantee <> owner
    UNION ALL SELECT oid, 'owning column', '', 0, 0 FROM objects WHERE kind = 'sequence' AND parent IS NOT NULL
    UNION ALL SELECT oid::int8, 'contents', '', relfilenode, 0 FROM relations WHERE relfilenode <> 0
    UNION ALL SELECT oid::int8, 'row security', '', 0, 0 FROM relations WHERE relrowsecurity
    UNION ALL SELECT oid::int8, 'forced row security', '', 0, 0 FROM relations WHERE relforcerowsecurity
    UNION ALL SELECT attrelid::int8, 'column', attname, 0, attnum FROM columns
    UNION ALL SELECT attrelid::int8, 'default', '', 0, attnum FROM columns WHERE atthasdef
    UNION ALL SELECT attrelid::int8, 'NOT NULL', '', 0, attnum FROM columns WHERE attnotnull
    UNION ALL SELECT attrelid::int8, 'privilege', privilege_type || ' of ' || CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END, 0, attnum
        FROM columns, aclexplode(nullif(attacl, '{}')) WHERE grantee <> relowner
    UNION ALL SELECT r.oid::int8, k.kind, i.relname, i.oid, 0 FROM relations r JOIN pg_index ON indrelid = r.oid JOIN pg_class i ON i.oid = indexrelid,
        LATERAL (VALUES ('index', NOT i.relispartition), ('replica identity', indisreplident)) k (kind, holds) WHERE indisvalid AND holds AND NOT tine.is_prepared(i.relname)
    UNION ALL SELECT r.oid::int8, 'constraint', conname, k.oid, 0 FROM relations r JOIN pg_constraint k ON conrelid = r.oid
        WHERE contype IN ('c', 'f') AND conislocal AND conparentid = 0 AND to_jsonb(k) -> 'conenforced' IS DISTINCT FROM 'false'
    UNION ALL SELECT r.oid::int8, 'trigger', tgname, g.oid, 0 FROM relations r JOIN pg_trigger g ON tgrelid = r.oid
        WHERE NOT tgisinternal AND tgparentid = 0 AND tgname NOT IN ('tine_history', 'tine_truncate')
    UNION ALL SELECT polrelid::int8, 'policy', polname, 0, 0 FROM pg_policy
    UNION ALL SELECT ev_class::int8, 'rule', rulename, 0, 0 FROM relations r JOIN pg_rewrite ON ev_class = r.oid WHERE ev_type <> '1'
    UNION ALL SELECT prrelid::int8, 'place in publication', pubname, 0, 0 FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
)
SELECT holder, kind, name::text, id::oid::int8, attnum::int FROM facts
