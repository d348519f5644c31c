-- A select list that has the columns of view $1, and no values.
SELECT coalesce(string_agg(format('NULL::%s%s AS %I', format_type(atttypid, atttypmod),
    ' COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum), '')
FROM pg_attribute WHERE attrelid = $1 AND attnum > 0
