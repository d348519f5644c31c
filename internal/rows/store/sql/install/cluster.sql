-- The number of the cluster that this database serves. A restored one has the secret and the cuts of the one
-- that was backed up, but a number of its own. The table is empty from a restore until a node has claimed it.
CREATE TABLE IF NOT EXISTS tine.cluster (number int8 NOT NULL);

CREATE OR REPLACE FUNCTION tine.whose(OUT cluster int8, OUT marker int8)
LANGUAGE sql AS $$
    SELECT coalesce((TABLE tine.cluster), 0), coalesce(pg_sequence_last_value('tine.marker_ids'), 0)
$$;
