-- The pages of the largest table that holds the live rows of side tables $1, and a name for this transaction's snapshot.
SELECT coalesce(max(pg_relation_size(leaf)), 0) / current_setting('block_size')::int8, pg_export_snapshot()
FROM tine.tables, unnest(leaves || tine.twin(id)::oid) leaf WHERE id = $1
