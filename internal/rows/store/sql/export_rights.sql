-- What main has now that keeps roles from rows, or lets them at some. Without it, a loaded export is open to other roles than main is.
WITH users AS (
    SELECT oid FROM pg_namespace WHERE tine.is_users(nspname)
), relations AS (
    SELECT c.tableoid AS catalog, c.* FROM pg_class c WHERE relnamespace IN (TABLE users) AND NOT tine.in_extension(c.tableoid, c.oid)
), routines AS (
    SELECT p.tableoid AS catalog, p.* FROM pg_proc p WHERE pronamespace IN (TABLE users) AND NOT tine.in_extension(p.tableoid, p.oid)
), granted (catalog, object, part, acl, usual) AS (
    SELECT catalog, oid, 0, relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner) FROM relations
    UNION ALL SELECT catalog, r.oid, attnum, attacl, '{}' FROM relations r JOIN pg_attribute ON attrelid = r.oid AND NOT attisdropped
    UNION ALL SELECT catalog, oid, 0, proacl, acldefault('f', proowner) FROM routines
    UNION ALL SELECT tableoid, oid, 0, typacl, acldefault('T', typowner) FROM pg_type
        WHERE typacl IS NOT NULL AND typnamespace IN (TABLE users) AND NOT tine.in_extension(tableoid, oid)
    UNION ALL SELECT tableoid, oid, 0, coalesce(nspacl, acldefault('n', nspowner)),
        acldefault('n', nspowner) || CASE nspname WHEN 'public' THEN ARRAY[makeaclitem(0, nspowner, 'USAGE', false)] END
        FROM pg_namespace WHERE oid IN (TABLE users) AND NOT tine.in_extension(tableoid, oid)
), parts (what, catalog, object, part) AS (
    SELECT 'the row security of', catalog, oid, 0 FROM relations WHERE relrowsecurity OR oid IN (SELECT polrelid FROM pg_policy)
    UNION ALL
    SELECT 'the privileges on', catalog, object, part FROM granted, LATERAL (SELECT ARRAY(SELECT item FROM unnest(acl) item WHERE item::text !~ '^tine_branch')) l (given)
    WHERE acl IS NOT NULL AND NOT (given @> usual AND given <@ usual)
    UNION ALL -- it would run as whoever loads the script
    SELECT 'the owner of SECURITY DEFINER', catalog, p.oid, 0 FROM routines p JOIN pg_roles r ON r.oid = proowner WHERE prosecdef AND NOT rolsuper
)
SELECT concat_ws(' ', what, o.type, o.identity) FROM parts, pg_identify_object(catalog, object, part) o
UNION
SELECT 'the default privileges of role ' || defaclrole::regrole FROM pg_default_acl WHERE defaclnamespace = 0 OR defaclnamespace IN (TABLE users)
ORDER BY 1 DESC
