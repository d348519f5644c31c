SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1::int8::int4) WHERE extract(epoch FROM backend_start)::text = $2
