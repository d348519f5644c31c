-- A views.Size. It takes no lock, and needs no superuser.
WITH counted AS NOT MATERIALIZED (SELECT oid, relkind, relpages, reltuples, greatest(reltuples, pg_stat_get_live_tuples(oid)) AS count FROM pg_class)
SELECT coalesce(sum(c.count), 0)::int8,
    coalesce((SELECT count FROM counted WHERE oid = to_regclass('tine_rows.h' || $1::int8)), 0)::int8,
    coalesce((SELECT count / greatest(1, n_distinct, -n_distinct * reltuples)
              FROM counted LEFT JOIN pg_stats ON (schemaname, tablename, attname) = ('tine_rows', ('v' || $1::int8)::name, 'tine_branch')
              WHERE oid = to_regclass('tine_rows.v' || $1::int8)), 0)::int8,
    coalesce(sum(relpages), 0) * current_setting('block_size')::int8
FROM tine.tables t, LATERAL (
    SELECT unnest(t.leaves || t.relation)
    UNION SELECT to_regclass('tine_rows.' || CASE t.branch WHEN 1 THEN 'h' ELSE 'v' END || t.id) WHERE t.relation IS NULL
    UNION SELECT to_regclass('tine_main.t' || t.id)) holders (holder)
JOIN counted c ON c.oid = holder AND c.relkind <> 'p'
WHERE t.id = $1
