-- Ends the open transaction that has a merge's tag. Trying the lock first spares most calls a reading of pg_locks.
SELECT pg_terminate_backend(pid)
FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE NOT (SELECT pg_try_advisory_xact_lock($1::int, $2::int))
  AND locktype = 'advisory' AND (classid, objid, objsubid) = ($1::int::oid, $2::int::oid, 2) AND mode = 'ShareLock'
  AND datname = current_database() AND application_name ~ '^tine( merge [0-9]+)?$'
