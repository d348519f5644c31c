CREATE TABLE log (n float8);
CREATE FUNCTION grow(name text) RETURNS float8 LANGUAGE plpgsql AS $$
DECLARE n float8 := random(); BEGIN EXECUTE format('CREATE TABLE %I ()', name); RETURN n + random(); END $$;
CREATE PROCEDURE job() LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (random()); CREATE TABLE done (); COMMIT; END';
CREATE TABLE drawn (n float8 DEFAULT random());
-- fork
-- Code that changes the schema is run again, which shows only after a seed.
SELECT grow('a') < 2;
SET application_name = 'seeded';
SELECT setseed(0.1234567890123456789);
DO $$ BEGIN INSERT INTO log VALUES (random()); EXECUTE 'INSERT INTO log VALUES (random())'; END $$;
CREATE TABLE b ();
INSERT INTO drawn DEFAULT VALUES;
SELECT random();
DO $$ BEGIN INSERT INTO log VALUES (random()); CREATE TABLE c (); END $$ /* @refused */;
DO $$ BEGIN INSERT INTO drawn DEFAULT VALUES; EXECUTE 'CRE' || 'ATE TABLE c ()'; END $$ /* @refused */;
SELECT grow('c') /* @refused */;
CALL job() /* @refused */;

-- No rollback takes a seed back, and SET gives one too.
/* @b */ BEGIN;
/* @b */ SET LOCAL seed = -0.75;
/* @b */ ROLLBACK;
/* @b */ SELECT grow('c') /* @refused */;
SELECT n FROM log ORDER BY n;
TABLE drawn;
