-- $1 says whether main is managed.
WITH adopted AS (
    SELECT c.oid, c.relispartition, c.relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|tine_|tine$|information_schema$)'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'tine_history' AND (tgrelid = c.oid OR tgrelid IN (SELECT relid FROM pg_partition_tree(c.oid))))
)
SELECT unnest(ARRAY[
    'Schemas named tine and tine_*, for Tine''s functions, side tables and generated views.',
    'Event triggers named tine_*, which follow schema changes.'] || CASE WHEN $1 THEN ARRAY[
    'The extension tsm_system_time, in a schema of Tine''s, which keeps forks'' rows out of dumps. Dumps will show the rest.',
    'No role, database or change to the catalogs, since the login is no superuser. Forks will need a row host.'] ELSE ARRAY[
    'A table information_schema.tine_concealed, which keeps all of this out of dumps.',
    'Roles named tine_branch_*, with no rights on your tables, once a branch first runs SQL.',
    'Up to 8 empty databases named tine_scratch_*, once a branch first changes its schema.'] END)
WHERE to_regclass('tine.state') IS NULL
UNION ALL
SELECT format('Your schemas in place of all tables in the publication %I, so that it carries nothing of Tine''s.', pubname) FROM pg_publication WHERE puballtables AND NOT $1
UNION ALL
(SELECT CASE
    WHEN relispartition THEN format('Triggers tine_history and tine_truncate on %s.', oid::regclass)
    WHEN relkind = 'p' THEN format('Empty side tables for %s.', oid::regclass)
    ELSE format('Triggers tine_history and tine_truncate on %s, and empty side tables for it.', oid::regclass) END
 FROM adopted WHERE relkind = 'r' OR NOT relispartition ORDER BY oid::regclass::text)
