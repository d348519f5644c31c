-- Statements that give the user's indexes of its layout, and no others, to each copy larger than $1 bytes and to each table of versions.
SELECT statement FROM (
    SELECT layout, side FROM tine.copies, LATERAL (VALUES ('tine_main.t' || id), ('tine_rows.v' || id)) sides (side)
    WHERE indexed AND (side ^@ 'tine_rows.' OR pg_relation_size(to_regclass(side)) > $1) OFFSET 0
) kept, LATERAL (
    WITH found AS (
        SELECT name, indisvalid FROM pg_index JOIN pg_class c ON c.oid = indexrelid, format('%s.%I', relnamespace::regnamespace, relname) name
        WHERE indrelid = to_regclass(side) AND name ^@ (side || '_i'))
    SELECT 1, format('DROP INDEX CONCURRENTLY IF EXISTS %s', name) FROM found WHERE NOT indisvalid OR NOT layout -> 'indexes' ? name
    UNION ALL
    SELECT 2, 'CREATE INDEX CONCURRENTLY IF NOT EXISTS' || substr(value, length('CREATE INDEX') + 1) FROM jsonb_each_text(layout -> 'indexes')
    WHERE key ^@ (side || '_i') AND key NOT IN (SELECT name FROM found WHERE indisvalid)
) chores (step, statement) ORDER BY step
