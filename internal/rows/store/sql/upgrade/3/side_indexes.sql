-- Mirrors of main's indexes are made again once the new functions are in. Those of other side tables get their predicates here.
DO $$
DECLARE
    mirror record;
BEGIN
    FOR mirror IN
        SELECT indexrelid::regclass AS index, pg_get_indexdef(indexrelid) AS definition, relation, key, attname::text AS first
        FROM tine.tables t JOIN pg_index ON indrelid IN (to_regclass('tine_rows.v' || t.id), to_regclass('tine_rows.h' || t.id))
        JOIN pg_class c ON c.oid = indexrelid LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[1]
        WHERE CASE WHEN relname ~ '^v' AND key <> '{}' THEN relname ~ '_(i\d+|[0-9a-f]{12})$' AND indpred IS NULL
              ELSE relname ~ '_i\d+$' AND relation IS NOT NULL END
          AND (relname ~ '^v' OR EXISTS (
              SELECT FROM pg_index main WHERE main.indexrelid::text = substring(relname FROM '_i(\d+)$') AND (main.indpred IS NOT NULL OR main.indexprs IS NOT NULL)))
    LOOP
        EXECUTE format('DROP INDEX %s', mirror.index);
        IF mirror.relation IS NULL THEN
            EXECUTE mirror.definition || ' WHERE ' || CASE WHEN mirror.first = ANY (mirror.key) THEN 'NOT tine_deleted' ELSE mirror.first || ' IS NOT NULL' END;
        END IF;
    END LOOP;
END $$;
INSERT INTO tine.changes (side) SELECT id FROM tine.tables WHERE relation IS NOT NULL; -- for row hosts
