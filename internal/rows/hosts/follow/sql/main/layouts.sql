-- How main's side tables $1 are made, each as a layout. That of one in $2 is a sketch, which needs no lock: see locked.go.
WITH sides AS (
    SELECT t.*, ('tine_rows.l' || id)::regclass AS live, ('tine_rows.h' || id)::regclass AS history, ('tine_rows.v' || id)::regclass AS versions,
           to_regclass('tine_rows.o' || id) AS origins, to_jsonb(t) AS entry, id = ANY ($2::int8[]) IS TRUE AS sketch
    FROM tine.tables t WHERE branch = 1 AND id = ANY ($1::int8[])
)
SELECT id, jsonb_build_object(
    'id', id, 'entry', entry, 'sketch', sketch,
    'key', (SELECT jsonb_agg(jsonb_build_object('name', field, 'equal', equal) ORDER BY array_position(key, field))
            FROM tine.columns(columns) WHERE field = ANY (key)),
    'files', (SELECT coalesce(jsonb_object_agg(oid, relfilenode), '{}') FROM pg_class WHERE oid = ANY (leaves)),
    'materialized', EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'm'),
    'lost', EXISTS (SELECT FROM tine.losses l WHERE l.id = sides.id),
    'guarded', EXISTS (SELECT FROM pg_rewrite r JOIN ONLY pg_depend ON (classid, objid) = (r.tableoid, r.oid) -- see privacy.sql
                       WHERE ev_class = live AND (refclassid, refobjid) = ('pg_proc'::regclass, 'tine_rows.guard'::regproc) OFFSET 0),
    'indexes', (
        SELECT coalesce(jsonb_object_agg(name, definition) FILTER (WHERE definition IS NOT NULL), '{}') FROM (
            SELECT indexrelid::regclass::text, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid IN (history, versions, origins) AND indisvalid AND NOT sketch
            UNION ALL
            SELECT format('tine_main.t%s_key', id), CASE WHEN key = '{}'
                THEN format('CREATE INDEX t%1$s_key ON tine_main.t%1$s (tine_digest)', id)
                ELSE format('CREATE UNIQUE INDEX t%1$s_key ON tine_main.t%1$s (%2$s)', id, array_to_string(key, ', ')) END
            UNION ALL
            -- The user's own, by field. One that calls the user's code would run it as a superuser, and no branch's query could use it.
            SELECT format('tine_main.t%s_i%s', id, first_oid), format('CREATE INDEX t%1$s_i%2$s ON tine_main.t%1$s USING %3$I (%4$s)%5$s', id, first_oid, amname, (
                    SELECT string_agg(concat_ws(' ',
                        CASE WHEN indkey[n] > 0 THEN 'c' || indkey[n] ELSE format('(%s)', expressions[cardinality(array_positions((indkey::int2[])[0:n], 0))]) END,
                        'COLLATE ' || nullif(indcollation[n], 0)::regcollation,
                        CASE WHEN NOT opcdefault THEN format('%s.%I', opcnamespace::regnamespace, opcname) END,
                        (ARRAY[NULL, 'DESC NULLS LAST', 'NULLS FIRST', 'DESC'])[indoption[n] + 1]), ', ' ORDER BY n)
                    FROM generate_series(0, indnkeyatts - 1) n JOIN pg_opclass o ON o.oid = indclass[n]),
                ' WHERE ' || pg_get_expr(indpred, 'tine.fields'::regclass))
            FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam, LATERAL (
                SELECT array_agg(expression ORDER BY number) FROM ( -- split at the commas outside quotes and brackets
                    SELECT number, string_agg(token, '' ORDER BY place) FILTER (WHERE NOT parts) FROM (
                        SELECT *, count(*) FILTER (WHERE parts) OVER (ORDER BY place) AS number FROM (
                            SELECT token, place, token = ',' AND 0 = sum((token IN ('(', '['))::int - (token IN (')', ']'))::int) OVER (ORDER BY place) AS parts
                            FROM regexp_matches(pg_get_expr(indexprs, 'tine.fields'::regclass), $$'[^']*'|"[^"]*"|.$$, 'g') WITH ORDINALITY m (found, place),
                                 LATERAL (SELECT found[1]) f (token)) marked) numbered
                    GROUP BY number) split (number, expression)) e (expressions),
                 coalesce(CASE WHEN relation IS NULL THEN substring(relname FROM '_i(\d+)')::oid END, indexrelid) first_oid
            WHERE indrelid = coalesce(relation, tine.twin(id)) AND indisvalid AND NOT tine.is_prepared(relname)
              AND (indpred IS NOT NULL OR ARRAY(SELECT 'c' || indkey[n] FROM generate_series(0, indnkeyatts - 1) n) <> key)
              AND concat(indexprs, indpred) NOT LIKE '%:varattno 0 %' -- the whole row, which is another in the copy
              AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                              AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND NOT tine.is_extensions_code(refclassid, refobjid))
        ) each (name, definition))
) || (
    SELECT coalesce(jsonb_object_agg(side, fields), '{}') FROM (
        SELECT side, coalesce(jsonb_agg(jsonb_build_object(
            'name', attname,
            'type', concat(format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation),
            'default', pg_get_expr(adbin, 0),
            -- What the column holds in rows that were there before it: one value, unless it is computed, has been dropped since, or differs between partitions.
            'missing', (
                SELECT jsonb_agg(DISTINCT array_to_string(leaf.attmissingval, ''))
                FROM pg_attribute root JOIN pg_attribute leaf USING (attname)
                WHERE side = 'live' AND root.attrelid = relation AND 'c' || root.attnum = a.attname AND root.attgenerated = '' AND NOT root.attisdropped
                  AND leaf.attrelid = ANY (leaves))
        ) ORDER BY attnum) FILTER (WHERE attname IS NOT NULL), '[]')
        FROM (VALUES ('live', live), ('history', history), ('versions', versions), ('origins', origins)) s (side, holder)
        LEFT JOIN pg_attribute a ON attrelid = holder AND attnum > 0 AND NOT attisdropped AND NOT (side = 'live' AND attname ^@ 'tine_')
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE holder IS NOT NULL GROUP BY side) each (side, fields))
FROM sides ORDER BY id
