-- The index that tine.create_versions now gives each of main's tables with a key. A row host takes it from main's layout.
DO $$
DECLARE
    side int8;
BEGIN
    FOR side IN SELECT id FROM tine.tables WHERE relation IS NOT NULL AND key <> '{}' AND to_regclass('tine.following') IS NULL LOOP
        EXECUTE format($sql$CREATE INDEX IF NOT EXISTS v%1$s_written ON tine_rows.v%1$s (tine_branch, tine_from)
            WHERE NOT tine_deleted AND tine_from < '9223372036854775807'$sql$, side);
    END LOOP;
END $$;
