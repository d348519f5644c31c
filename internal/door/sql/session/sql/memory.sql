-- The bytes of private memory that each of processes $1 has, with its parallel workers. Only Linux's /proc tells.
SELECT coalesce(leader_pid, pid), sum(kilobytes[1]::int8 * 1024)::int8
FROM pg_stat_get_activity(NULL), regexp_matches(
    CASE WHEN coalesce(leader_pid, pid) = ANY ($1::int8[]) THEN pg_read_file('/proc/' || pid || '/status', 0, 4096, true) END,
    '^(?:RssAnon|VmSwap):\s*(\d+) kB', 'gn') kilobytes
GROUP BY 1
