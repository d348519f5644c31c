CREATE SERVER elsewhere FOREIGN DATA WRAPPER postgres_fdw OPTIONS (updatable 'false');
CREATE FOREIGN TABLE remote (id int OPTIONS (column_name 'key') NOT NULL) SERVER elsewhere OPTIONS (table_name 'far');
CREATE VIEW distant AS SELECT count(*) FROM remote;
COMMENT ON FUNCTION shout IS 'compiled';
COMMENT ON OPERATOR ||| (mood, mood) IS 'the gladder';
