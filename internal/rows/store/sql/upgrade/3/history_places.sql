-- Where a transaction's own rows are. See tine.create_recorder.
DO $$
DECLARE
    history regclass;
BEGIN
    FOR history IN SELECT oid FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname ~ '^h\d+$' LOOP
        EXECUTE format('ALTER TABLE %s ADD tine_place tid, ADD tine_file oid', history);
    END LOOP;
END $$;
