-- For each branch whose rows and temporary tables are past its limit, the position in $1 of the
-- session with the largest. $1 has the sessions' slots, $2 their branches and $3 the limits. Only the files
-- tell, since another session cannot see a table that is still being made.
WITH sizes AS (
    SELECT substring(name FROM '^t(\d+)_') AS slot, sum((pg_stat_file(directory || '/' || name, true)).size) AS bytes
    FROM regexp_replace(pg_relation_filepath('pg_class'), '/[^/]*$', '') directory, pg_ls_dir(directory) name
    WHERE name ^@ 't'
    GROUP BY 1
)
SELECT (array_agg(position ORDER BY bytes DESC))[1]
FROM unnest($1::text[], $2::int8[], $3::int8[]) WITH ORDINALITY session (slot, branch, most, position) JOIN sizes USING (slot)
WHERE bytes > 0
GROUP BY branch
HAVING sum(bytes) + (SELECT coalesce(sum(w.bytes), 0) FROM tine_run.written w WHERE w.branch = session.branch) > min(most)
