CREATE TYPE place AS (total int, city text);
CREATE TABLE t (id int PRIMARY KEY, n int, at place);
CREATE TABLE bill (id int PRIMARY KEY, total int);
CREATE FUNCTION total(t) RETURNS int LANGUAGE sql AS 'SELECT $1.n * 2';
CREATE FUNCTION gone(t) RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*)::int FROM public.t';
CREATE FUNCTION owed(b bill) RETURNS int LANGUAGE sql AS 'SELECT b.total + $1.total';
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total := NEW.total + 1; RETURN NEW; END';
CREATE TRIGGER bump BEFORE INSERT ON bill FOR EACH ROW EXECUTE FUNCTION bump();
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)';
INSERT INTO t VALUES (1, 1, (7, 'x')), (2, 2, NULL);
-- fork
-- A call that is written as a field reaches the branch's function.
CREATE OR REPLACE FUNCTION total(t) RETURNS int LANGUAGE sql AS 'SELECT $1.n * 3';
DROP FUNCTION gone;
SELECT t.total, (t).total, public.t.total FROM t WHERE t.total > 3;
SELECT s.total FROM (TABLE t) s FOR UPDATE;
SELECT s.total FROM (SELECT n AS total FROM t) s;
WITH a AS (TABLE t), t AS (SELECT a.total FROM a) SELECT t.total FROM t;
WITH t AS (SELECT t.total FROM t) TABLE t;
UPDATE t SET n = t.total WHERE id = 1 RETURNING t.total, total(t);
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.total RETURNING n;
DELETE FROM t WHERE t.total = 6 RETURNING id;
SELECT s.gone FROM (TABLE t) s;
SELECT t.thrice FROM t;
-- A field that has a function's name is still a field.
SELECT (at).total, (t.at).total + 1, (ARRAY[at])[1].total FROM t;
INSERT INTO bill VALUES (1, 10) RETURNING bill.total, bill.owed;
SELECT r.total, s.total FROM unnest(ARRAY[4]) r (total), (WITH w AS (SELECT 1 AS total) TABLE w) s GROUP BY r.total, s.total;
WITH w AS (UPDATE bill SET id = id RETURNING *) SELECT w.total, count(*) FROM w GROUP BY total;
WITH w AS (UPDATE t SET id = id RETURNING *) SELECT w.total FROM w;
-- So does a call of a function that overloads a built-in one.
CREATE OR REPLACE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2) + count(*) FROM t';
SELECT round(1.25::float8, 1), round(1.25, 1), round(n), round(1.5::float8) FROM t;
CREATE FUNCTION lower(int) RETURNS int LANGUAGE sql AS 'SELECT $1 - 1';
SELECT lower(n), lower('A'), lower(int4range(3, 4)) FROM t;
