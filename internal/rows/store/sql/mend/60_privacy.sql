-- The side tables that an earlier release left open. See privacy.sql.
SELECT tine.guard_table(t), CASE WHEN tine.managed() THEN tine.guard_history(t) END FROM tine.tables t WHERE tine.has_row_security(id);

DO $$
DECLARE
    versions regclass;
BEGIN
    FOR versions IN SELECT oid FROM pg_class
        WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname ~ '^v' AND NOT relrowsecurity AND tine.managed()
    LOOP
        EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', versions);
    END LOOP;
END $$;
