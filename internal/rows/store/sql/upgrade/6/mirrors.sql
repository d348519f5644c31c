-- The histories' mirrors are built again in the background, with their intervals. Until then they serve as they did.
CREATE TABLE IF NOT EXISTS tine.late_mirrors (id int8 PRIMARY KEY);
INSERT INTO tine.late_mirrors
SELECT id FROM tine.tables WHERE relation IS NOT NULL AND to_regclass('tine.following') IS NULL AND EXISTS (
    SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = to_regclass('tine_rows.h' || id) AND relname ~ '_i\d+$')
ON CONFLICT DO NOTHING;
