-- For each of the user's schemas, and under OID zero for the database, who owns tables there, those with most first.
WITH owned AS MATERIALIZED (
    SELECT relnamespace AS home, relowner FROM tine.tables JOIN pg_class c ON c.oid = relation
    WHERE relkind <> 'm' AND pg_get_userbyid(relowner) !~ '^(tine|former)_branch' -- which a branch's dump names
), homes (home, name, owner) AS (
    SELECT n.oid, nspname::text, CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END
    FROM pg_namespace n, pg_database WHERE tine.is_users(nspname) AND datname = current_database()
    UNION ALL SELECT 0, '', datdba FROM pg_database WHERE datname = current_database())
SELECT home, name, rolname::text, rolsuper, r.oid = owner, tables, home = 0 OR has_schema_privilege(r.oid, home, 'CREATE')
FROM homes h, LATERAL (
    SELECT role, sum(tables)::int8 AS tables FROM (SELECT relowner, 1 FROM owned WHERE h.home IN (0, owned.home) UNION ALL SELECT owner, 0) l (role, tables) GROUP BY role) o
JOIN pg_roles r ON r.oid = role ORDER BY home, tables DESC, r.oid
