-- Those of side tables $1 whose rows and history take more than $2 pages.
SELECT ARRAY(SELECT id FROM tine.tables WHERE id = ANY ($1::int8[]) AND $2::int8 * current_setting('block_size')::int8 < (
    SELECT sum(pg_relation_size(holder)) FROM unnest(leaves || tine.twin(id)::oid || to_regclass('tine_rows.h' || id)::oid) holder))
