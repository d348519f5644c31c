-- A row host can refuse a table. It amends text search objects in place, and copies again the tables whose values it may have left dangling.
DO $$ BEGIN
    IF to_regclass('tine.copies') IS NOT NULL THEN
        ALTER TABLE tine.copies ADD refused text;
        UPDATE tine.furniture SET marks = '{}' WHERE kind IN ('text search configuration', 'text search dictionary');
        UPDATE tine.copies SET snapshot = NULL WHERE layout @? '$.live[*].type ? (@ starts with "reg")'
            OR layout -> 'key' = 'null' AND jsonb_array_length(layout #> '{entry,leaves}') > 1; -- or a partition doubled
    END IF;
END $$;
