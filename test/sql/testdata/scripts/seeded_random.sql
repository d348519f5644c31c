CREATE TABLE log (n float8);
CREATE FUNCTION grow(name text) RETURNS float8 LANGUAGE plpgsql AS $$
DECLARE n float8 := random(); BEGIN EXECUTE format('CREATE TABLE %I ()', name); RETURN n + random(); END $$;
CREATE PROCEDURE job() LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (random()); CREATE TABLE done (); COMMIT; END';
-- fork
SELECT setseed(0.1234567890123456789);
SELECT max(random()) FROM generate_series(1, 100000);
DO $$ BEGIN INSERT INTO log VALUES (random()); CREATE TABLE a (); INSERT INTO log VALUES (random()); CREATE TABLE b (); END $$;
SELECT random();

-- No rollback takes a seed back.
BEGIN;
SELECT setseed(-0.75);
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT random(), grow('c');
COMMIT;
CALL job();
DO $$ BEGIN INSERT INTO log VALUES (random()); PERFORM setseed(0.25); CREATE TABLE d (); END $$;
SELECT grow('e');
SELECT random();
SELECT n FROM log ORDER BY n;

-- An earlier seed does not come back.
SELECT FROM set_config('seed', '0.3', false);
DO $$ BEGIN CREATE TABLE f (); END $$;
SELECT random();
SELECT setseed(0.5);
DO $$ BEGIN SET seed = 0.7; END $$;
DO $$ BEGIN CREATE TABLE g (); END $$;
SELECT random();
SELECT setseed(0.5);
SET seed = 0.4;
DO $$ BEGIN CREATE TABLE h (); END $$;
SELECT random();

-- Each way to give a seed counts.
SET seed = -0.25;
SELECT grow('i');
SET "SEED" TO 1;
SELECT random(), grow('j');
SET seed = 7;
RESET seed;
SET seed TO DEFAULT;
SELECT grow('k');
BEGIN;
SET LOCAL seed = ' 1e-1 ';
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
SELECT grow('l');
COMMIT;
SELECT FROM set_config('se' || 'ed', '0.3', true);
SELECT grow('m');
DO $$ BEGIN SET seed = 0; END $$;
SELECT grow('n');
DO $$ BEGIN EXECUTE 'SET seed = 0.6'; END $$;
SELECT grow('o');

-- So does a change that no word shows.
DO $$ BEGIN INSERT INTO log VALUES (random()); EXECUTE 'CRE' || 'ATE TABLE p ()'; END $$;
DO $$ BEGIN INSERT INTO log VALUES (random()); COMMENT ON TABLE p IS 'new'; END $$;
SELECT n FROM log ORDER BY n;
