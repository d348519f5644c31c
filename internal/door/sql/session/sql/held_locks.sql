SELECT classid::pg_catalog.int8 << 32 | objid::pg_catalog.int8, mode = 'ExclusiveLock'
FROM pg_catalog.pg_locks
WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()
