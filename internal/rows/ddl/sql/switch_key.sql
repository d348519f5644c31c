BEGIN
    IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
        RAISE 'the triggers of foreign key "%%" are turned off, which takes a superuser; turn them on with ENABLE TRIGGER ALL', %[2]s
        USING ERRCODE = 'insufficient_privilege';
    END IF;
    EXECUTE coalesce((
        WITH RECURSIVE copies (id) AS (
            SELECT oid FROM pg_constraint WHERE conrelid = %[1]s::regclass AND conname = %[2]s
            UNION ALL SELECT oid FROM copies JOIN pg_constraint ON conparentid = id)
        SELECT format('ALTER TABLE %%s %[5]s TRIGGER %%I', tgrelid::regclass, tgname) FROM copies JOIN pg_trigger ON tgconstraint = id
        WHERE tgrelid = to_regclass(%[3]s) AND tgfoid::regproc::text ~ '%[4]s'), '');
END
