-- Those of side tables $1 that cannot be read just now, since DDL has locked them or waits to; and those of $2 whose history or versions cannot.
SELECT ARRAY(SELECT id FROM tine.tables, to_regclass('tine_rows.h' || id) history, (
    SELECT array_agg(relation) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation'
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) l (locked)
WHERE id = ANY ($1::int8[]) AND locked && (leaves || ARRAY[relation, to_regclass('tine_rows.l' || id), history]::oid[])
   OR id = ANY ($2::int8[]) AND locked && ARRAY[history, to_regclass('tine_rows.v' || id)]::oid[])
