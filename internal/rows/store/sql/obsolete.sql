-- Statements that drop the descriptions, generations and side tables of main's
-- that no kept cut sees. $1 and $2 give the epoch of a transaction id.
-- What one of the merges in $3 has made stays, for its revert.
WITH epochs AS (
    SELECT $1::int8[]::text[]::xid8[] AS starts, array_replace($2::int4[], -1, NULL) AS epoch
), revertible AS (
    SELECT unnest($3::int8[]::text[]::xid8[])
), gone AS (
    SELECT id FROM tine.objects, epochs
    WHERE to_xid < '9223372036854775807' AND epoch[width_bucket(from_xid, starts)] = epoch[width_bucket(to_xid, starts)]
      AND from_xid NOT IN (TABLE revertible)
)
SELECT format('SELECT tine.drop_generation(%L)', generation) FROM tine.generations WHERE branch = 1 AND objects && ARRAY(TABLE gone)
UNION ALL
-- A table that becomes a partition loses its origin. So the last description that has it stays for as long as the table: see checkMovedDrops.
SELECT format('DELETE FROM tine.objects WHERE id = ANY (%L)', array_agg(id)) FROM gone
WHERE id NOT IN (SELECT max(id) FROM tine.objects JOIN pg_class ON pg_class.oid::int8 = object WHERE kind = 'table' AND description ? 'origin' GROUP BY object)
HAVING count(*) > 0
UNION ALL
SELECT format('SELECT tine.%s_column(%s, %L)', CASE WHEN dropped THEN 'release' ELSE 'forget' END, id, field) FROM tine.kept, epochs
WHERE NOT dropped OR epoch[width_bucket(made, starts)] = 0
UNION ALL
-- A released column's table is emptied, and dropped once every writer that began before that has ended.
SELECT format(CASE relfilenode WHEN oid THEN 'TRUNCATE %s' ELSE 'DROP TABLE IF EXISTS %s' END, oid::regclass) FROM pg_class
WHERE relname BETWEEN 'k0' AND 'k:' AND relnamespace = 'tine_rows'::regnamespace AND relkind = 'r'
  AND relname NOT IN (SELECT format('k%s_%s', id, field) FROM tine.kept)
  AND (relfilenode = oid OR age(xmin) > age(pg_snapshot_xmin(pg_current_snapshot())::xid))
UNION ALL
SELECT format('SELECT tine.drop_side_tables(%s)', id) FROM tine.tables, epochs
WHERE epoch[width_bucket(created, starts)] = epoch[width_bucket(retired, starts)] AND created NOT IN (TABLE revertible)
UNION ALL
SELECT format('SELECT tine.forget_copies(%L)', nspname) FROM epochs, pg_namespace
JOIN tine.objects ON (to_xid, kind) = ('9223372036854775807', 'move') AND nspname ^@ format('tine_was_%s_', object)
WHERE nspname ^@ 'tine_was_' AND epoch[width_bucket(from_xid, starts)] = 0 AND to_regclass('tine.following') IS NULL
