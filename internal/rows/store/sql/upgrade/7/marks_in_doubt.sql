-- Format 6 did not say that a branch had deleted a row and inserted another under its key, and reclaim has taken those deletions.
-- So each row that a branch wrote gets a mark that is in doubt, and so does each that a merge has brought to main. See marks.go in package land.
DO $$
DECLARE
    versions regclass;
    t record;
BEGIN
    FOR versions IN SELECT to_regclass('tine_rows.v' || id) FROM tine.tables WHERE key <> '{}' AND pg_relation_size(to_regclass('tine_rows.v' || id)) > 0 LOOP
        EXECUTE format($sql$
            UPDATE %s SET tine_extra = coalesce(tine_extra, '{}') || jsonb_build_object('tine_renewed',
                concat_ws(' ', tine_from, coalesce(tine_origin_branch, tine_branch), coalesce(tine_origin_from, tine_from), '', '', '?'))
            WHERE NOT tine_deleted AND (tine_extra ? 'tine_renewed') IS NOT TRUE
        $sql$, versions);
    END LOOP;
    FOR t IN SELECT id, array_to_string(key, ', ') AS key FROM tine.tables WHERE key <> '{}' AND pg_relation_size(to_regclass('tine_rows.o' || id)) > 0 LOOP
        EXECUTE format($sql$
            INSERT INTO tine_rows.o%1$s (tine_xid, tine_after, tine_origin_branch, tine_origin_from, %2$s)
            SELECT tine_xid, -17, tine_origin_branch, tine_origin_from, %2$s FROM tine_rows.o%1$s WHERE tine_after >= 0
            ON CONFLICT DO NOTHING
        $sql$, t.id, t.key);
    END LOOP;
END $$;
