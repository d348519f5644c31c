-- A views.Spread. It takes no lock on the table.
SELECT (SELECT jsonb_object_agg(value, share * reltuples) FROM unnest(common, shares) listed (value, share)),
    coalesce((1 - null_frac - (SELECT coalesce(sum(share), 0) FROM unnest(shares) share)) * reltuples
        / greatest(1, greatest(n_distinct, -n_distinct * reltuples) - coalesce(cardinality(common), 0)), 0)::float8,
    bounds, coalesce(reltuples, 0)::float8
FROM (SELECT) one LEFT JOIN (
    SELECT reltuples, s.* FROM tine.tables t, LATERAL (VALUES (t.relation), (to_regclass('tine_main.t' || t.id))) holders (holder)
    JOIN pg_class c ON c.oid = holder JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute a ON attrelid = holder
    CROSS JOIN LATERAL (
        SELECT null_frac, n_distinct, most_common_vals::text::text[] AS common, most_common_freqs AS shares, histogram_bounds::text::text[] AS bounds
        FROM pg_stats s WHERE (schemaname, tablename, s.attname, inherited) = (nspname, relname, a.attname, relkind = 'p') OFFSET 0) s
    WHERE t.id = $1 AND CASE WHEN holder = t.relation THEN 'c' || attnum ELSE a.attname END = $2 LIMIT 1
) known ON true
