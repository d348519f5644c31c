CREATE TABLE IF NOT EXISTS tine.subjects_checked (writer xid8 PRIMARY KEY DEFAULT pg_current_xact_id(), relations oid[], functions oid[], stamp text);

-- Earlier cuts do not say which partitions have row security. This object stands in for that, in the catalog of each cut that lacks it.
INSERT INTO tine.objects (kind, object, description)
SELECT 'subject', -1, jsonb_build_object('owners_unknown', true, 'partitioned', jsonb_agg(DISTINCT coalesce(description #> '{origin,oid}', description -> 'oid')))
FROM pg_class c JOIN tine.objects ON (to_xid, kind, object) = ('9223372036854775807', 'table', pg_partition_root(c.oid)::oid::int8)
WHERE relispartition AND relrowsecurity AND to_regclass('tine.following') IS NULL -- a row host takes main's
HAVING count(*) > 0 ON CONFLICT DO NOTHING;
