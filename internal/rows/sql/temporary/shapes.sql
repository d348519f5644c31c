-- Statements that make empty tables like the session's temporary relations named in $1, with all their trimmings if $2.
WITH relations AS (
    SELECT oid, relname FROM pg_catalog.pg_class
    WHERE relnamespace = pg_catalog.pg_my_temp_schema() AND relkind IN ('r', 'p', 'v', 'S')
      AND relname IN (SELECT pg_catalog.json_array_elements_text($1::pg_catalog.json))
)
SELECT pg_catalog.format('CREATE TEMP TABLE %I (%s)', relname, pg_catalog.array_to_string(ARRAY(
    SELECT pg_catalog.concat_ws(' ', pg_catalog.quote_ident(attname), pg_catalog.format_type(atttypid, atttypmod),
        'COLLATE ' || NULLIF(attcollation, 0)::pg_catalog.regcollation, CASE WHEN attnotnull THEN 'NOT NULL' END, CASE
            WHEN NOT $2::bool THEN NULL
            WHEN attidentity <> '' THEN 'GENERATED ' || CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END || ' AS IDENTITY'
            WHEN attgenerated <> '' THEN 'GENERATED ALWAYS AS (' || expression || ') STORED'
            ELSE 'DEFAULT ' || expression END)
    FROM pg_catalog.pg_attribute LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_catalog.pg_get_expr(adbin, adrelid) expression
    WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum
) || ARRAY(
    SELECT pg_catalog.format('CONSTRAINT %I %s', conname, pg_catalog.pg_get_constraintdef(oid)) FROM pg_catalog.pg_constraint
    WHERE $2::bool AND conrelid = r.oid AND contype IN ('c', 'p', 'u', 'x') ORDER BY oid
), ', ')) || pg_catalog.array_to_string(ARRAY(
    SELECT '; ' || pg_catalog.pg_get_indexdef(indexrelid, 0, true) FROM pg_catalog.pg_index
    WHERE $2::bool AND indrelid = r.oid AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conrelid = r.oid AND conindid = indexrelid) ORDER BY indexrelid
), '')
FROM relations r
