-- The generated schemas hold copies of functions and triggers under the user's own names. This release makes others,
-- so these are put out of use, and reclaim drops them: see abandoned.sql.
DO $$
DECLARE
    space record;
BEGIN
    FOR space IN SELECT oid, nspname FROM pg_namespace WHERE nspname ^@ 'tine_g_' AND nspname !~ '_past0' LOOP
        EXECUTE format('ALTER SCHEMA %I RENAME TO %I', space.nspname, left(space.nspname, 23) || '_past0' || space.oid);
    END LOOP;
END $$;
