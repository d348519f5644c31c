-- The user's objects that descriptions leave out, each with its kind, schema, name, arguments and the statement that makes it.
-- Given a snapshot $1 for which main noted them, all but types and foreign tables are as they were then.
WITH noted AS (
    SELECT object, description -> 'made' AS made FROM tine.objects
    WHERE kind = 'shared' AND tine.current_in(nullif($1::text, '')::pg_snapshot, from_xid, to_xid)
), found (kind, catalog, object, namespace, name, arguments, statement) AS (
    SELECT made ->> 0, catalog, object, home, name, made ->> 3, definition
    FROM tine.unversioned(), tine.how_made(catalog, object, home, name, definition) made
    WHERE definition IS NOT NULL AND (catalog = 'pg_type'::regclass OR NOT EXISTS (TABLE noted))
    UNION ALL -- a multirange comes with its range
    SELECT 'named', t.tableoid, t.oid, typnamespace, typname, '', format('SELECT NULL::%s', rngtypid::regtype)
    FROM pg_range JOIN pg_type t ON t.oid = rngmultitypid WHERE rngtypid >= 16384
    UNION ALL
    SELECT 'foreign', c.tableoid, c.oid, relnamespace, relname, '', format('CREATE FOREIGN TABLE %s (%s) SERVER tine_nowhere', c.oid::regclass, (
        SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod), CASE WHEN attnotnull THEN 'NOT NULL' END,
            CASE attgenerated WHEN '' THEN 'DEFAULT ' || pg_get_expr(adbin, adrelid) END), ', ' ORDER BY attnum)
        FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_foreign_table JOIN pg_class c ON c.oid = ftrelid WHERE NOT relispartition
)
(SELECT kind, nspname, name, arguments, statement FROM found JOIN pg_namespace n ON n.oid = namespace
 WHERE (tine.is_users(nspname) OR nspname = 'pg_catalog') AND NOT tine.in_extension(catalog, object) ORDER BY object)
UNION ALL
(SELECT made ->> 0, made ->> 1, made ->> 2, made ->> 3, made ->> 4 FROM noted WHERE made IS NOT NULL ORDER BY object)
UNION ALL
SELECT 'member', nspname, relname, '', '' FROM pg_extension e
JOIN ONLY pg_depend ON refclassid = e.tableoid AND refobjid = e.oid AND deptype = 'e' AND classid = 'pg_class'::regclass
JOIN pg_class c ON c.oid = objid JOIN pg_namespace n ON n.oid = relnamespace
