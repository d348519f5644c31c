-- The type of table $1's rows, and then all that it is made of.
WITH RECURSIVE parts (part) AS (
    SELECT reltype FROM pg_class WHERE oid = $1::text::regclass
    UNION SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
    FROM parts JOIN pg_type t ON t.oid = part)
SELECT part, typbasetype, typelem, format_type(part, NULL), names, types FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
    SELECT array_agg(attname::text ORDER BY attnum), array_agg(atttypid ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) fields (names, types)
ORDER BY typrelid <> $1::regclass
