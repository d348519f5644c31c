-- The mirrors of indexes that an upgrade has dropped.
SELECT tine.mirror_indexes(t) FROM tine.tables t WHERE relation IS NOT NULL;

-- An earlier release gave materialized views no side tables.
SELECT tine.refresh('view', oid) FROM tine.objects JOIN pg_class ON oid = object::oid
WHERE (to_xid, kind, relkind) = ('9223372036854775807', 'view', 'm') AND NOT EXISTS (SELECT FROM tine.tables WHERE relation = oid);

-- An earlier release let a function share its number with another object.
DO $$
DECLARE
    f tine.objects;
BEGIN
    FOR f IN SELECT * FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'function') AND to_regclass('tine.following') IS NULL
        AND description -> 'oid' IN (SELECT description -> 'oid' FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'sequence', 'type'))
    LOOP
        PERFORM tine.put_object(f.kind, f.object, NULL);
        PERFORM tine.put_object(f.kind, f.object, f.description);
    END LOOP;
END $$;

SELECT tine.note_shared() WHERE to_regclass('tine.following') IS NULL;
