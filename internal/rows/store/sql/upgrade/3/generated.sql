-- Generated schemas had default privileges, which a dump would carry. They are made again when needed.
DO $$
DECLARE
    generated name;
BEGIN
    FOR generated IN SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'tine_g_') LOOP
        EXECUTE format('DROP SCHEMA %I CASCADE', generated);
    END LOOP;
END $$;
