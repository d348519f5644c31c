CREATE TABLE t (id int PRIMARY KEY);
CREATE VIEW which AS SELECT oid::regclass::text AS name FROM pg_class WHERE relname = 't';
-- fork
-- A view is translated with no search path. Being the first to use the catalogs, it must not leave them with none.
TABLE which;
SELECT 't'::regclass, pg_table_is_visible('t'::regclass), current_schema;
