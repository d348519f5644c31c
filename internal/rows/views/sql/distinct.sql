-- About how many values a field of a table has, by the server's statistics, or 0. It takes no lock on the table.
SELECT coalesce(max(greatest(n_distinct, -n_distinct * reltuples)), 0)::float8
FROM tine.tables t, LATERAL (VALUES (t.relation), (to_regclass('tine_main.t' || t.id)), (to_regclass('tine_rows.v' || t.id))) holders (holder)
JOIN pg_class c ON c.oid = holder JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute a ON attrelid = holder
CROSS JOIN LATERAL (SELECT n_distinct FROM pg_stats s WHERE (schemaname, tablename, s.attname) = (nspname, relname, a.attname) OFFSET 0) s
WHERE t.id = $1 AND CASE WHEN holder = t.relation THEN 'c' || attnum ELSE a.attname END = $2
