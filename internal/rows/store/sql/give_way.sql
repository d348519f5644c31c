-- Ends the transactions of Tine's that have held a table for a second while main's DDL waited for it.
-- One that only waits for the table too, ahead of the DDL, is left alone.
WITH locks AS MATERIALIZED (
    SELECT * FROM pg_locks WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation')
)
SELECT tine.signal(holder.pid, true)
FROM locks wanted JOIN pg_stat_activity waiter USING (pid), unnest(pg_blocking_pids(wanted.pid)) blocking (pid)
JOIN pg_stat_activity holder USING (pid)
WHERE NOT wanted.granted AND wanted.waitstart < clock_timestamp() - interval '1 second'
  AND holder.pid IN (SELECT pid FROM locks held WHERE held.granted AND held.relation = wanted.relation)
  AND NOT starts_with(waiter.usename, 'tine_branch')
  AND waiter.application_name <> 'tine'
  AND (starts_with(holder.usename, 'tine_branch') OR holder.application_name IN ('tine follower', 'tine indexer')
       AND waiter.application_name NOT IN (holder.application_name, 'tine indexer')
       -- No timeout ends an export or a COPY whose node has stopped.
       OR holder.application_name = 'tine' AND holder.wait_event_type = 'Client' AND holder.state_change < now() - interval '12 seconds')
UNION ALL
-- A concurrent build waits for every older snapshot in the database, whatever that has read. It keeps nobody out meanwhile,
-- so a branch's transaction has longer: until it has been idle for 5 seconds, or has kept the build waiting for a minute.
SELECT tine.signal(holder.pid, true)
FROM pg_stat_progress_create_index build JOIN pg_stat_activity waiter USING (pid) JOIN pg_stat_activity holder ON holder.pid = build.current_locker_pid
WHERE build.datname = current_database() AND waiter.wait_event = 'virtualxid' AND NOT starts_with(waiter.usename, 'tine_branch') AND waiter.application_name <> 'tine indexer'
  AND starts_with(holder.usename, 'tine_branch') AND holder.pid = ANY (pg_blocking_pids(waiter.pid))
  AND (holder.state <> 'active' AND holder.state_change < clock_timestamp() - interval '5 seconds'
       OR (SELECT min(waitstart) FROM pg_locks l WHERE l.pid = waiter.pid AND NOT granted) < clock_timestamp() - interval '1 minute')
