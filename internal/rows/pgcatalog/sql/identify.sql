SELECT o.oid, o.catalog::regclass::text, identity, coalesce(nspname, ''), coalesce(relname, proname, typname, ''),
    o.catalog = 'pg_extension'::regclass OR NOT tine.in_extension(o.catalog, o.oid) AND coalesce(
        relkind = 'f', lanname NOT IN ('sql', 'plpgsql'), typtype IN ('b', 'r', 'm') AND typelem = 0, false)
FROM (
    ({{template "objects.sql" .Schemas}})
    UNION SELECT tableoid, oid FROM pg_extension WHERE oid >= 16384
    UNION SELECT classid, objid FROM ONLY pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e' AND objid >= 16384
    {{- range $name, $_ := .Uncopied}}
    UNION SELECT tableoid, oid FROM {{$name}} WHERE oid >= 16384
    {{- end}}
) o (catalog, oid)
CROSS JOIN pg_identify_object(o.catalog, o.oid, 0)
LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (o.catalog, o.oid)
LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (o.catalog, o.oid)
LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (o.catalog, o.oid)
LEFT JOIN pg_language l ON l.oid = prolang
LEFT JOIN pg_namespace n ON n.oid = coalesce(relnamespace, pronamespace, typnamespace)
