-- It gains an argument.
DROP FUNCTION IF EXISTS tine.written_between(int8, pg_snapshot, pg_snapshot);
