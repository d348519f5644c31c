-- Statements that empty each large history of which nothing is as late as transaction $1.
SELECT format('SELECT tine.clear_history(%s, %L)', id, $1::int8) FROM tine.tables
WHERE tine.size_unless_locked(to_regclass('tine_rows.h' || id)) > 4 << 20
