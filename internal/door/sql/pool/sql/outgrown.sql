-- Those of processes $1 that have over $2 bytes of their own, or over $3 while the machine has under a fifth of its memory free.
-- A server that is not on Linux has none.
WITH machine AS MATERIALIZED (
    SELECT substring(info FROM 'MemAvailable:\s*(\d+)')::int8 * 5 < substring(info FROM 'MemTotal:\s*(\d+)')::int8 AS short
    FROM pg_read_file('/proc/meminfo', 0, 4096, true) info
)
SELECT pid FROM machine, unnest($1::int8[]) pid
WHERE substring(pg_read_file(format('/proc/%s/status', pid), 0, 4096, true) FROM 'RssAnon:\s*(\d+)')::int8 * 1024
    > CASE WHEN short THEN $3::int8 ELSE $2::int8 END
