EXECUTE coalesce((
    WITH RECURSIVE copies (id) AS (
        SELECT oid FROM pg_constraint WHERE conrelid = %s::regclass AND conname = %s
        UNION ALL SELECT oid FROM copies JOIN pg_constraint ON conparentid = id)
    SELECT format('ALTER TABLE %%s %[5]s TRIGGER %%I', tgrelid::regclass, tgname) FROM copies JOIN pg_trigger ON tgconstraint = id
    WHERE tgrelid = to_regclass(%[3]s) AND tgfoid::regproc::text ~ '%[4]s'), '');
