-- The keys that an earlier release turned into text, and left with an extension's operator.
UPDATE tine.tables t SET columns = mended FROM (
    SELECT id, jsonb_agg(c || CASE WHEN c ->> 'stored' = 'text' AND c ->> 'equal' IS NOT NULL
        THEN jsonb_build_object('equal', tine.operator('=(text,text)'::regoperator)) ELSE '{}' END ORDER BY n)
    FROM tine.tables, jsonb_array_elements(columns) WITH ORDINALITY e (c, n) WHERE relation IS NULL GROUP BY id
) now (id, mended) WHERE t.id = now.id AND columns <> mended;
