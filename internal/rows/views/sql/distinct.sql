-- About how many values a field of a table has, by the server's statistics, or 0. It takes no lock on the table.
SELECT coalesce(max(CASE WHEN stadistinct < 0 THEN -stadistinct * reltuples ELSE stadistinct END), 0)::float8
FROM tine.tables t, LATERAL (VALUES (t.relation), (to_regclass('tine_main.t' || t.id)), (to_regclass('tine_rows.v' || t.id))) holders (holder)
JOIN pg_class c ON c.oid = holder JOIN pg_attribute a ON attrelid = holder JOIN pg_statistic ON (starelid, staattnum) = (holder, attnum)
WHERE t.id = $1 AND CASE WHEN holder = t.relation THEN 'c' || attnum ELSE attname END = $2
