-- Format 6 did not say that a branch had deleted a row and inserted another under its key, and reclaim has taken those deletions.
-- So each row that a branch wrote gets a mark that is in doubt. See marks.go in package land.
DO $$
DECLARE
    versions regclass;
BEGIN
    FOR versions IN SELECT to_regclass('tine_rows.v' || id) FROM tine.tables WHERE key <> '{}' AND pg_relation_size(to_regclass('tine_rows.v' || id)) > 0 LOOP
        EXECUTE format($sql$
            UPDATE %s SET tine_extra = coalesce(tine_extra, '{}') || jsonb_build_object('tine_renewed',
                concat_ws(' ', tine_from, coalesce(tine_origin_branch, tine_branch), coalesce(tine_origin_from, tine_from), '', '', '?'))
            WHERE NOT tine_deleted AND (tine_extra ? 'tine_renewed') IS NOT TRUE
        $sql$, versions);
    END LOOP;
END $$;
