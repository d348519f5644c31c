-- About how many rows hold a table's current ones. It takes no lock.
SELECT coalesce(sum(greatest(c.reltuples, pg_stat_get_live_tuples(c.oid))), 0)::int8
FROM tine.tables t, LATERAL (
    SELECT unnest(t.leaves || t.relation)
    UNION SELECT to_regclass('tine_rows.' || CASE t.branch WHEN 1 THEN 'h' ELSE 'v' END || t.id) WHERE t.relation IS NULL
    UNION SELECT to_regclass('tine_main.t' || t.id)) holders (holder)
JOIN pg_class c ON c.oid = holder AND c.relkind <> 'p'
WHERE t.id = $1
