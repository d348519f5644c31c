-- What stops this database from becoming a row host. $1 names main's extensions.
SELECT format('It lacks the extension %I, which main uses: install it on the server.', name)
FROM unnest($1::text[]) name WHERE name NOT IN (SELECT e.name FROM pg_available_extensions e)
UNION ALL
SELECT format('It must be empty, and holds %s: create a new database.', min(c.oid::regclass::text))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname !~ '^(pg_|tine_|tine$|information_schema$)' AND to_regclass('tine.following') IS NULL
  AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e') AND relkind <> 'i'
HAVING count(*) > 0
