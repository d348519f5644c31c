-- What has become of main's schema since snapshot $1 (NULL: the beginning).
WITH changes AS (SELECT * FROM tine.changes WHERE NOT pg_visible_in_snapshot(xid, $1::text::pg_snapshot))
SELECT
    ARRAY(SELECT id FROM tine.tables WHERE branch = 1),
    ARRAY(SELECT id FROM tine.tables WHERE branch = 1 AND ($1 IS NULL OR id IN (SELECT side FROM changes))),
    ARRAY(SELECT side FROM changes WHERE unrecorded),
    ARRAY(SELECT id FROM tine.objects),
    (SELECT coalesce(jsonb_agg(o), '[]') FROM tine.objects o
     WHERE $1 IS NULL OR NOT pg_visible_in_snapshot(from_xid, $1::pg_snapshot)
        OR (to_xid <> '9223372036854775807' AND NOT pg_visible_in_snapshot(to_xid, $1::pg_snapshot))),
    -- Whether any cut may be as old as snapshot $2.
    EXISTS (SELECT FROM tine.markers WHERE read AND tine.covers($2::text::pg_snapshot, snapshot))
