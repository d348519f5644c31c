-- The statements that make the extensions that main had in snapshot $1, and has since dropped.
SELECT format('CREATE SCHEMA IF NOT EXISTS %1$I; CREATE EXTENSION IF NOT EXISTS %2$I SCHEMA %1$I CASCADE', schema, name)
FROM tine.objects, jsonb_to_record(description -> 'installed') installed (schema name, name name)
WHERE kind = 'shared' AND description ? 'installed' AND tine.current_in(nullif($1::text, '')::pg_snapshot, from_xid, to_xid)
  AND name NOT IN (SELECT extname FROM pg_extension)
ORDER BY object
