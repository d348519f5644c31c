-- Makes the role that tine.role names. uninstall.sql knows it by its comment.
DO $$ BEGIN
    EXECUTE format('CREATE ROLE %1$I; COMMENT ON ROLE %1$I IS %2$L', current_setting('tine.role'),
        'tine_branch_real_' || (SELECT oid FROM pg_database WHERE datname = current_database()));
EXCEPTION WHEN duplicate_object OR unique_violation THEN
END $$
