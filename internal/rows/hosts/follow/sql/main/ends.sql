-- The ends of indexes that main has noted since snapshot $1.
SELECT jsonb_agg(e) FROM tine.ends e WHERE writer >= pg_snapshot_xmin($1::text::pg_snapshot) AND NOT pg_visible_in_snapshot(writer, $1::pg_snapshot)
