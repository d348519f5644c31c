CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE SEQUENCE c;
CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t VALUES (7, 1), (8, 2), (9, 3);
CREATE TABLE log (n numeric);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO log VALUES (%s)', NEW.n); RETURN NEW; END $$;
CREATE FUNCTION rest() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY FETCH 1 FROM cur; EXECUTE 'SELECT 41'; END $$;
-- fork
-- A fork runs a statement again when its code comes to a new text or a schema change. None of that may show.
DO $$ BEGIN PERFORM setval('a', nextval('a') + 99); CREATE TABLE one (id int); CREATE TABLE two (id int); END $$;
SELECT last_value, currval('a'), lastval() FROM a;
DO $$ BEGIN PERFORM setval('a', last_value + 100) FROM a; PERFORM setval('b', last_value + 100) FROM b; DROP TABLE one; END $$;
SELECT nextval('a'), nextval('b');
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT count(*) FROM t;
DO $$ BEGIN PERFORM setval('c', last_value + 100) FROM c; PERFORM setval('a', nextval('a') + 9); DROP TABLE two; END $$;
ROLLBACK;
SELECT nextval('a'), nextval('c');

-- More texts than a statement could be run again for.
DO $$ BEGIN FOR i IN 1..260 LOOP EXECUTE format('SELECT setval(%L, %s)', 't_id_seq', i); END LOOP; END $$;
INSERT INTO t (n) VALUES (4) RETURNING id;

CREATE TABLE own (id serial PRIMARY KEY, n int);
DO $$ BEGIN INSERT INTO own (n) SELECT generate_series(1, 200); EXECUTE 'SELECT 1'; END $$;
SELECT min(id), max(id) FROM own;
BEGIN;
DO $$ BEGIN INSERT INTO own (n) VALUES (0); INSERT INTO log VALUES (lastval()); TRUNCATE own RESTART IDENTITY; INSERT INTO own (n) VALUES (1); EXECUTE 'SELECT 2'; END $$;
COMMIT;
BEGIN;
SELECT count(*) FROM own;
DO $$ BEGIN INSERT INTO log VALUES (currval('own_id_seq')); INSERT INTO own (n) VALUES (2); EXECUTE 'SELECT 3'; END $$;
/* @b */ SELECT nextval('own_id_seq');
COMMIT;
CREATE TRIGGER audit AFTER INSERT ON own FOR EACH ROW EXECUTE FUNCTION audit();
INSERT INTO own (n) VALUES (3), (4);
INSERT INTO own (n) VALUES (5);
SELECT * FROM own ORDER BY id;
DO $$ BEGIN CREATE TABLE parent (id serial PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); INSERT INTO parent DEFAULT VALUES; INSERT INTO child VALUES (1); END $$;

CREATE TEMP TABLE scratch (id serial, n int8);
INSERT INTO scratch (n) VALUES (0);
DO $$ BEGIN INSERT INTO log VALUES (lastval()), (currval('scratch_id_seq')); INSERT INTO scratch (n) VALUES (nextval('a')); EXECUTE 'SELECT 4'; END $$;
SELECT * FROM scratch ORDER BY id;
DROP TABLE scratch;

BEGIN;
DECLARE cur NO SCROLL CURSOR FOR SELECT id FROM t ORDER BY id;
DO $$ BEGIN EXECUTE 'MOVE cur'; EXECUTE 'SELECT 5'; END $$;
SELECT rest();
FETCH cur;
DO $$ <<here>> DECLARE c refcursor := 'cur'; BEGIN CLOSE here.c; EXECUTE 'SELECT 6'; END $$;
-- The statement's own cursor goes with the attempt.
DO $$ DECLARE c CURSOR FOR SELECT 1; n int; BEGIN OPEN c; FETCH c INTO n; CLOSE c; CREATE TABLE three (id int); END $$;
COMMIT;

SELECT setseed(0.5);
DO $$ BEGIN INSERT INTO log VALUES (random()); EXECUTE 'SELECT 7'; END $$;
SELECT random();
SELECT n FROM log ORDER BY n;
