CREATE TABLE t (id serial PRIMARY KEY, n int);
CREATE VIEW v AS SELECT n FROM t;
INSERT INTO t (n) VALUES (1);
-- fork
DROP SCHEMA public CASCADE;
CREATE TABLE t (id int);
CREATE SCHEMA public;
SELECT * FROM v;
CREATE TABLE t (id serial PRIMARY KEY, word text);
INSERT INTO t (word) VALUES ('anew') RETURNING *;
