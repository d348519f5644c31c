-- An origin holds the record of its key's past. A row host's copy gains the column in the same place.
DO $$
DECLARE
    origins regclass;
BEGIN
    FOR origins IN SELECT oid FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname ~ '^o[0-9]+$' LOOP
        EXECUTE format('ALTER TABLE %s ADD IF NOT EXISTS tine_past text', origins);
    END LOOP;
END $$;
