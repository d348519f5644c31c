-- The index by which the history is scanned gains tine_from.
DO $$
DECLARE
    id int8;
BEGIN
    FOR id IN SELECT t.id FROM tine.tables t JOIN pg_index ON indexrelid = to_regclass(format('tine_rows.h%s_to', t.id)) WHERE indnatts = 1 LOOP
        EXECUTE format('DROP INDEX tine_rows.h%1$s_to; CREATE INDEX h%1$s_to ON tine_rows.h%1$s (tine_to, tine_from)', id);
    END LOOP;
END $$;
