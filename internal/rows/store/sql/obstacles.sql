-- What keeps a login that is no superuser from following the user's objects, and the remedy. Tine must put triggers
-- on each table, read all its rows, draw from each sequence, and merge as each one's owner.
SELECT oid, unnest(ARRAY[CASE
    WHEN NOT pg_has_role(relowner, 'USAGE') OR NOT pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
    THEN format('%I lacks the rights of %s, which owns some of your tables or sequences: GRANT %2$s TO %1$I, or give them another owner.', current_user, relowner::regrole)
    END, CASE WHEN relrowsecurity AND relforcerowsecurity AND NOT (SELECT rolbypassrls FROM pg_roles WHERE rolname = current_user)
    THEN format('%s forces row security, which would hide rows from forks: ALTER ROLE %I BYPASSRLS.', oid::regclass, current_user) END])
FROM pg_class c WHERE relkind IN ('r', 'p', 'm', 'S') AND (SELECT nspname !~ '^(pg_|tine_|tine$|information_schema$)' FROM pg_namespace WHERE oid = relnamespace)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
UNION ALL
SELECT oid, format('%I may not use the schema %I: GRANT USAGE ON SCHEMA %2$I TO %1$I.', current_user, nspname)
FROM pg_namespace WHERE nspname !~ '^(pg_|tine_|tine$|information_schema$)' AND NOT has_schema_privilege(oid, 'USAGE')
