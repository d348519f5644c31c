SELECT tine.signal(holder.pid, true)
FROM pg_stat_activity waiter, unnest(pg_blocking_pids(waiter.pid)) blocking (pid)
JOIN pg_stat_activity holder USING (pid)
WHERE waiter.datname = current_database()
  AND waiter.wait_event = 'relation'
  AND waiter.query_start < now() - interval '1 second'
  AND NOT starts_with(waiter.usename, 'tine_branch')
  AND waiter.application_name <> 'tine'
  AND (starts_with(holder.usename, 'tine_branch') OR holder.application_name IN ('tine follower', 'tine indexer')
       AND waiter.application_name NOT IN (holder.application_name, 'tine indexer')
       -- No timeout ends a COPY whose node has stopped.
       OR holder.application_name = 'tine' AND holder.wait_event_type = 'Client' AND holder.query ~ '^\s*COPY' AND holder.query_start < now() - interval '30 seconds')
