-- A row host took values of regclass that named a composite type, which it numbers for itself. A new copy of their tables vets them.
DO $$ BEGIN
    IF to_regclass('tine.copies') IS NOT NULL THEN
        UPDATE tine.copies SET snapshot = NULL WHERE layout @? '$.live[*].type ? (@ starts with "regclass")';
    END IF;
END $$;
