-- Returns true if the process was spared because it is committing, unless all that it has left to do is to wait.
SELECT NOT tine.signal(pid, $3) AND wait_event IS DISTINCT FROM 'SyncRep'
FROM pg_stat_get_activity($1::int8::int4)
WHERE extract(epoch FROM backend_start)::text = $2
