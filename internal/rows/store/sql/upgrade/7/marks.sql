-- Format 6 marked no change of key on main. So wherever a transaction has emptied one key and filled another, it may have made one.
-- The keys that it filled are also marked as renewed, so that no value follows a row on the strength of a guess.
DO $$
DECLARE
    t record;
BEGIN
    FOR t IN SELECT id, array_to_string(key, ', ') AS key FROM tine.tables WHERE to_regclass('tine_rows.o' || id) IS NOT NULL AND pg_relation_size(to_regclass('tine_rows.h' || id)) > 0 LOOP
        EXECUTE format($sql$
            INSERT INTO tine_rows.o%1$s (tine_xid, tine_after, tine_origin_branch, tine_origin_from, %2$s)
            SELECT DISTINCT tine_to, tine_mark, 1, tine_to, %2$s FROM (
                SELECT tine_to, tine_absent, %2$s, bool_or(tine_absent) OVER one AND NOT bool_and(tine_absent) OVER one AS tine_both
                FROM tine_rows.h%1$s WHERE tine_file IS NOT NULL AND (tine_absent OR tine_place IS NULL) WINDOW one AS (PARTITION BY tine_to)
            ) h, unnest(CASE WHEN tine_absent THEN ARRAY[-3, -5] ELSE ARRAY[-2] END) tine_mark WHERE tine_both
            ON CONFLICT DO NOTHING
        $sql$, t.id, t.key);
    END LOOP;
END $$;
