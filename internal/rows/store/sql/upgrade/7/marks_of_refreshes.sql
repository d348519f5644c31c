-- Nor did format 6 mark such a change in a branch that took it from main, so a revert there would not know that it takes a row back.
-- Each version that a merge brought gets the marks that marks.sql has given its key.
DO $$
DECLARE
    t record;
BEGIN
    FOR t IN SELECT id, array_to_string(key, ', ') AS key FROM tine.tables WHERE key <> '{}' AND pg_relation_size(to_regclass('tine_rows.o' || id)) > 0 LOOP
        EXECUTE format($sql$
            UPDATE tine_rows.v%1$s SET tine_extra = coalesce(tine_extra, '{}') || (
                SELECT jsonb_object_agg(name, concat_ws(' ', tine_from, tine_origin_branch, tine_origin_from))
                FROM unnest(CASE WHEN tine_deleted THEN '{tine_moved}' ELSE '{tine_arrived,tine_renewed}'::text[] END) name)
            FROM (SELECT DISTINCT ROW(%2$s)::text, tine_after = -2 FROM tine_rows.o%1$s WHERE tine_after IN (-2, -3)) marked (tine_key, tine_left)
            WHERE ROW(%2$s)::text = tine_key AND tine_deleted = tine_left AND tine_origin_branch <> tine_branch
              AND (tine_extra ?| '{tine_moved,tine_arrived}') IS NOT TRUE
        $sql$, t.id, t.key);
    END LOOP;
END $$;
