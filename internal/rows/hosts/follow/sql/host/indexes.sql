-- Statements that give each copy larger than $1 bytes the indexes of its layout, and no others.
SELECT statement FROM (SELECT * FROM tine.copies WHERE indexed AND pg_relation_size(to_regclass('tine_main.t' || id)) > $1 OFFSET 0) large, LATERAL (
    WITH found AS (SELECT format('tine_main.%I', relname) AS name, indisvalid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = to_regclass('tine_main.t' || id))
    SELECT 1, format('DROP INDEX CONCURRENTLY IF EXISTS %s', name) FROM found WHERE NOT indisvalid OR NOT layout -> 'indexes' ? name
    UNION ALL
    SELECT 2, 'CREATE INDEX CONCURRENTLY IF NOT EXISTS' || substr(value, length('CREATE INDEX') + 1) FROM jsonb_each_text(layout -> 'indexes')
    WHERE key ~ '^tine_main\.t\d+_i' AND key NOT IN (SELECT name FROM found WHERE indisvalid)
) chores (step, statement) ORDER BY step
