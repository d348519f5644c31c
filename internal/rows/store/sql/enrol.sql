-- Puts backend $1 on this session's roll. See tine.watch_door.
SELECT pg_advisory_lock_shared(pid, (floor(extract(epoch FROM backend_start))::int8 % 2147483648)::int4) FROM pg_stat_get_activity($1)
