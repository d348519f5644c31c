-- The statements that make schema $2, with a copy of each compiled function of extension $1 that needs none of its types.
-- An operator is only named in its function's comment: a real one would count as the user's. The dictionary is unaccent's.
WITH members AS (
    SELECT classid, objid FROM pg_catalog.pg_extension e
    JOIN pg_catalog.pg_depend ON (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e') WHERE extname = $1
), templates AS (
    SELECT t.* FROM members JOIN pg_catalog.pg_ts_template t ON (t.tableoid, t.oid) = (classid, objid)
), functions AS (
    SELECT p.*, format('%I.%I', $2::text, 'tine__' || proname) AS name FROM members JOIN pg_catalog.pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
    WHERE probin IS NOT NULL AND (p.oid IN (SELECT unnest(ARRAY[tmplinit, tmpllexize]::oid[]) FROM templates)
        OR NOT EXISTS (SELECT FROM unnest(proargtypes::oid[] || prorettype) type WHERE type >= 16384 OR type = 'internal'::regtype))
)
SELECT statement FROM (
    SELECT 1, format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', $2::text)
    UNION ALL
    SELECT 2, 'CREATE FUNCTION ' || name || substring(pg_get_functiondef(oid) FROM '\(.*') FROM functions
    UNION ALL
    SELECT 3, format('COMMENT ON FUNCTION %s(%s) IS %L', name, pg_get_function_identity_arguments(f.oid), oprname)
    FROM functions f JOIN pg_catalog.pg_operator ON oprcode = f.oid
    UNION ALL
    SELECT 4, format('CREATE TEXT SEARCH TEMPLATE %1$I.%2$I (init = %3$s, lexize = %4$s); CREATE TEXT SEARCH DICTIONARY %1$I.%2$I (template = %1$I.%2$I, %5$s)',
        $2::text, 'tine__' || dictname, (SELECT name FROM functions WHERE oid = tmplinit), (SELECT name FROM functions WHERE oid = tmpllexize), dictinitoption)
    FROM templates t JOIN pg_catalog.pg_ts_dict ON dicttemplate = t.oid
    UNION ALL
    SELECT 5, format('SELECT tine.conceal_objects(ARRAY[d.tableoid, %L::regclass], ARRAY[d.oid, dicttemplate]) FROM pg_ts_dict d WHERE dictnamespace = %L::regnamespace',
        'pg_ts_template', $2::text) FROM templates
) steps (place, statement) ORDER BY place
