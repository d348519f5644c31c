-- A commit that waits for a standby is spared. Ending that wait would show
-- readers a write that a failover can still lose.
SELECT CASE WHEN $3 THEN pg_terminate_backend(pid) ELSE pg_cancel_backend(pid) END
FROM pg_stat_get_activity($1::int8::int4)
WHERE extract(epoch FROM backend_start)::text = $2 AND wait_event IS DISTINCT FROM 'SyncRep'
