-- What names this process, and the number in the names of its temporary tables' files.
SELECT extract(epoch FROM backend_start)::text, pg_catalog.current_setting('default_transaction_isolation'),
    (SELECT pg_catalog.split_part(virtualtransaction, '/', 1) FROM pg_catalog.pg_locks l WHERE l.pid = own.pid LIMIT 1)
FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()) own
