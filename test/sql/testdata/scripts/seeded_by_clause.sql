CREATE FUNCTION reseed() RETURNS float8 LANGUAGE plpgsql AS 'BEGIN RETURN random(); END';
-- PostgreSQL 15 takes this clause, and 18 does not.
DO 'BEGIN ALTER FUNCTION reseed SET seed = 0.3; PERFORM reseed(); EXCEPTION WHEN feature_not_supported THEN END';
-- fork
SELECT setseed(0.5);
SELECT reseed();
DO $$ BEGIN CREATE TABLE made (); END $$;
SELECT random();
