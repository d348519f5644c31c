-- Statements that give back the space of deleted versions. Autovacuum would come
-- only once a minute, and never shrinks the indexes of a table that has emptied. A vacuum has every
-- connection plan its statements again, so a table in use waits half a minute for the next, unless much is dead.
SELECT format('VACUUM (SKIP_LOCKED, ANALYZE %s) %s', (pg_stat_get_mod_since_analyze(oid) > 10 * greatest(reltuples, 1000))::text, oid::regclass)
FROM pg_class
WHERE relkind = 'r' AND (relnamespace IN ('tine'::regnamespace, 'tine_rows'::regnamespace)
                         OR relpersistence = 'u' AND relname ^@ 'writer' AND relnamespace::regnamespace::text ^@ 'tine_g_') -- see "staging writer"
  AND pg_stat_get_dead_tuples(oid) > 1000 + pg_stat_get_live_tuples(oid) / 2
  AND (pg_stat_get_dead_tuples(oid) > 100000 OR pg_stat_get_live_tuples(oid) = 0
       OR (pg_stat_get_last_vacuum_time(oid) > now() - interval '30 seconds') IS NOT TRUE)
UNION ALL
-- Branches keep their plans. One made for a table that was empty may use the wrong index.
SELECT format('ANALYZE (SKIP_LOCKED) %s', oid::regclass) FROM pg_class
WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r'
  AND pg_stat_get_mod_since_analyze(oid) > 200 AND pg_stat_get_live_tuples(oid) > 200 + 4 * greatest(reltuples, 0)
UNION ALL
SELECT format('ANALYZE (SKIP_LOCKED) %s', oid::regclass) FROM pg_class -- see truncate.sql
WHERE relname BETWEEN 'f0' AND 'f:' AND relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND pg_stat_get_last_analyze_time(oid) IS NULL
UNION ALL
SELECT format('REINDEX TABLE %s', oid::regclass) FROM pg_class
WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND CASE WHEN relpages = 0 AND reltuples = 0
    THEN CASE WHEN tine.size_unless_locked(oid) = 0 THEN pg_indexes_size(oid) > 1 << 20 END END
