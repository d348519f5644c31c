SELECT o.oid, o.tableoid::regclass::text, identity, coalesce(nspname, ''), coalesce(relname, '')
FROM ({{template "objects.sql" .}}) o
CROSS JOIN pg_identify_object(o.tableoid, o.oid, 0)
LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (o.tableoid, o.oid)
LEFT JOIN pg_namespace n ON n.oid = relnamespace
