-- What a branch makes, and each copy of a function, has another name on the server. None of that may show.
CREATE TABLE item (id int PRIMARY KEY, n int);
INSERT INTO item VALUES (1, 10), (2, 20);
CREATE VIEW seen AS SELECT * FROM item;
CREATE TABLE log (at serial, what text);
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT twice.n * 2';
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)';
CREATE FUNCTION pair(n int, OUT a int, OUT b text) LANGUAGE sql AS 'SELECT pair.n, pair.n::text';
CREATE FUNCTION anything() RETURNS record LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION above(n int) RETURNS SETOF item LANGUAGE sql BEGIN ATOMIC SELECT * FROM item WHERE item.n > above.n; END;
CREATE FUNCTION item(n int, wanted int) RETURNS int LANGUAGE sql AS 'SELECT item.n + wanted FROM item WHERE id = 1';
CREATE FUNCTION field(r item) RETURNS int LANGUAGE sql AS 'SELECT field.r.n';
CREATE FUNCTION "Ratio"(n int) RETURNS int LANGUAGE sql AS 'SELECT 1; SELECT 1 / "Ratio".n';
CREATE FUNCTION lower(n int) RETURNS int LANGUAGE sql RETURN n - 1;
CREATE VIEW called AS SELECT *, lower(1) FROM ROWS FROM (upto(2), twice(3)), upto(1) u;
CREATE FUNCTION find(id int, OUT n int) LANGUAGE plpgsql AS $$
#variable_conflict error
DECLARE
    id int := 2;
    other find.id%TYPE := find.id;
BEGIN
    SELECT item.n + other INTO find.n FROM item WHERE item.id = find.id;
    IF NOT find.found THEN
        FIND.n := 1 / (find.id - 3);
    END IF;
END -- with no semicolon $$;
CREATE FUNCTION a_function_whose_name_is_so_long_that_no_prefix_fits_before_it1(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 / n; END';
CREATE FUNCTION a_function_whose_name_is_so_long_that_no_prefix_fits_before_it2(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 / n; END';
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (what) VALUES (note.tg_name || note.new.id); RETURN NEW; END; $$;
CREATE TRIGGER b INSTEAD OF INSERT ON seen FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER a INSTEAD OF INSERT ON seen FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION diagnose(text) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    message text; rule name; kind text; stack text;
BEGIN
    EXECUTE $1;
EXCEPTION WHEN OTHERS THEN
    GET STACKED DIAGNOSTICS message = MESSAGE_TEXT, rule = CONSTRAINT_NAME, kind = PG_DATATYPE_NAME, stack = PG_EXCEPTION_CONTEXT;
    RETURN ARRAY[message, SQLERRM, rule, kind, substring(stack FROM '(?n)^.* function .*$')];
END $$;
-- fork
SELECT twice(2), (SELECT twice(3)), twice(4)::text, item(1, 2), field(item), lower(1), lower('A') FROM item ORDER BY twice, id;
SELECT twice, twice.twice, * FROM twice(2);
SELECT * FROM upto(2) WITH ORDINALITY, twice(1) t, pair(3), anything() AS (x int, y int);
SELECT upto.*, upto.twice FROM ROWS FROM (upto(2), pair(1), twice(3)) WITH ORDINALITY;
SELECT * FROM ROWS FROM (generate_series(1, 2), twice(3), upto(1)) named (first);
SELECT above.id FROM above(10);
SELECT * FROM lower(1);
TABLE called;
UPDATE item SET n = twice(n) WHERE id = 1 RETURNING twice(id);
SELECT find(1), find(4);
SELECT find(3); -- @context
SELECT "Ratio"(n - 20) FROM item; -- @context
SELECT twice('a', 1); -- @message
SELECT a_function_whose_name_is_so_long_that_no_prefix_fits_before_it1(1), a_function_whose_name_is_so_long_that_no_prefix_fits_before_it2(1);
SELECT a_function_whose_name_is_so_long_that_no_prefix_fits_before_it1(0); -- @context
SELECT diagnose('SELECT a_function_whose_name_is_so_long_that_no_prefix_fits_before_it2(0)');
SELECT diagnose('SELECT "Ratio"(n - 20) FROM item');
INSERT INTO seen VALUES (3, 30);
SELECT what FROM log ORDER BY at;
CREATE TYPE mood AS ENUM ('low', 'high');
CREATE TYPE "Pair" AS (m mood, n int);
CREATE DOMAIN small AS int CONSTRAINT "under ten" CHECK (VALUE < 10)
    CONSTRAINT a_constraint_whose_name_is_so_long_that_no_prefix_fits_before_it CHECK (VALUE > 0);
CREATE TABLE kept (m mood, s small, p "Pair");
SELECT 'low'::mood, mood 'high', 1::small, '{low}'::mood[], (NULL, 1)::"Pair", pg_typeof('low'::mood), pg_typeof('{1}'::small[]), 'mood'::regtype;
SELECT * FROM CAST('low' AS mood);
SELECT mood('low'), public.small(1), * FROM mood('high');
SELECT 'none'::mood; -- @message
SELECT 'low'::mood + 1; -- @message
SELECT (1, 2, 3)::"Pair"; -- @detail
SELECT 10::small; -- @detail
INSERT INTO kept (s) VALUES (0); -- @message
SELECT diagnose('SELECT 10::small'), diagnose('INSERT INTO kept (s) VALUES (0)');
CREATE SEQUENCE ticket MAXVALUE 2;
SELECT nextval('ticket') FROM generate_series(1, 3); -- @message
SELECT setval('ticket', 3); -- @message
CREATE DOMAIN hashed AS int CONSTRAINT d41d8cd98f00b204e9800998ecf8427e CHECK (VALUE > 0);
SELECT 0::hashed; -- @message
SELECT diagnose('SELECT 0::hashed');
