-- Whether a branch other than main is as its latest cut shows it, so that another fork can have the same one. lineage is as for tine.cut.
--
-- It must cost less than a commit, so it says no if there is much to look at, or anything to wait for.
CREATE OR REPLACE FUNCTION tine.stands_as_cut(lineage int8[], marker int8) RETURNS bool
LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
DECLARE
    most_tables CONSTANT int := 512;
    most_filled CONSTANT int := 48;
    most_versions CONSTANT int := 1000; -- in one table
    since pg_snapshot;
    tables int8[];
    changed bool;
BEGIN
    SELECT snapshot INTO since FROM tine.markers m JOIN tine.draws d ON d.marker = m.id
    WHERE m.id = $2 AND m.branch = lineage[1] AND d.readings = tine.readings(lineage)
      AND NOT EXISTS (SELECT FROM tine.markers later WHERE later.branch = lineage[1] AND later.branch > 1 AND later.id > $2)
      AND NOT EXISTS (SELECT FROM (SELECT branch, from_xid FROM tine.schemas UNION ALL SELECT branch, from_xid FROM tine.positions) changes
                      WHERE changes.branch = lineage[1] AND NOT pg_visible_in_snapshot(from_xid, snapshot));
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    tables := ARRAY(SELECT id FROM tine.tables LIMIT most_tables + 1);
    IF cardinality(tables) > most_tables THEN
        RETURN false;
    END IF;
    tables := ARRAY(SELECT id FROM unnest(tables) id WHERE tine.is_filled('v', id));
    IF cardinality(tables) > most_filled THEN
        RETURN false;
    END IF;
    EXECUTE 'SELECT false' || coalesce((SELECT string_agg(format($sql$
        OR (SELECT count(*) > $3 OR bool_or(NOT pg_visible_in_snapshot(tine_from, $2) OR tine_to <> '9223372036854775807' AND NOT pg_visible_in_snapshot(tine_to, $2)) IS TRUE
            FROM (SELECT tine_from, tine_to FROM tine_rows.v%s WHERE tine_branch = $1 LIMIT $3 + 1) own)
    $sql$, id), '') FROM unnest(tables) id), '') INTO changed USING lineage[1], since, most_versions;
    RETURN NOT changed;
EXCEPTION WHEN lock_not_available OR undefined_table THEN
    RETURN false;
END $$;
