-- What names this process, the number in the names of its temporary tables' files, and the custom settings that it was given.
SELECT extract(epoch FROM backend_start)::text, pg_catalog.current_setting('default_transaction_isolation'),
    (SELECT pg_catalog.split_part(virtualtransaction, '/', 1) FROM pg_catalog.pg_locks l WHERE l.pid = own.pid LIMIT 1),
    (SELECT pg_catalog.string_agg(pg_catalog.lower(name), ' ')
     FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) setting, pg_catalog.split_part(setting, '=', 1) name
     WHERE setrole = 0 AND setdatabase IN (0, own.datid) AND name LIKE '%.%' AND name NOT LIKE 'tine.%')
FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()) own
