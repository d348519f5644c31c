SELECT served::text, coalesce(clock_timestamp() - served_at, '0'), coalesce(nullif(problem, ''), (
    SELECT 'catching up with ' || string_agg(name, ', ' ORDER BY name) FROM tine.behind JOIN tine.tables USING (id)), (
    SELECT format('%s of %s tables copied', count(*) FILTER (WHERE snapshot IS NOT NULL AND indexed), count(*))
    FROM tine.copies WHERE served IS NULL OR NOT tine.covers(served, pulled) HAVING count(*) > 0), ''),
    problem = '' AND EXISTS (SELECT FROM tine.behind),
    ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8,
    coalesce(host(inet_server_addr()), $1) -- the server's own word for it looks through a proxy
FROM tine.following
