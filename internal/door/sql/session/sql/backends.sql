-- What the server knows of backends $1, which serve branches $2, as the fields of an Activity. A wait for a lock is told by the lock.
WITH locks AS (
    SELECT backend AS pid, jsonb_agg(lock) AS locks, min(lock ->> 'locktype') FILTER (WHERE lock -> 'granted' = 'false') AS awaited
    FROM tine_run.locks_of($1::int8[]::int4[], $2::int8[]) GROUP BY backend
)
SELECT pid, jsonb_build_object('backend_xid', backend_xid, 'backend_xmin', backend_xmin, 'locks', locks,
    'wait_event_type', CASE WHEN awaited IS NOT NULL THEN 'Lock' WHEN wait_event_type NOT IN ('Lock', 'Client') THEN wait_event_type END,
    'wait_event', CASE WHEN awaited IS NOT NULL THEN awaited WHEN wait_event_type NOT IN ('Lock', 'Client') THEN wait_event END,
    'blockers', CASE WHEN awaited IS NOT NULL THEN pg_blocking_pids(pid) END)
FROM pg_stat_get_activity(NULL) LEFT JOIN locks USING (pid) WHERE pid = ANY ($1::int8[])
