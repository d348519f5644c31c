CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TYPE pair AS (x float8, tags text[]);
CREATE TABLE readings (x float8, spot point, at timestamptz, how mood, extra pair);
INSERT INTO readings VALUES (0.3, '(1,1)', '2014-10-25 21:30+00', 'calm', '(1,{})'), (0.1::float8 + 0.2, '(1,1)', '2014-10-25 21:30+00', 'calm', '(1,{})'),
    (1, '(1,1)', '2014-10-25 21:30+00', 'calm', NULL), (1, '(1,1)', '2014-10-25 22:30+00', 'calm', NULL),
    (2, NULL, NULL, NULL, ROW(0.3, '{}')), (2, NULL, NULL, NULL, ROW(0.1::float8 + 0.2, '{}')), (NULL, NULL, NULL, NULL, NULL);
CREATE TABLE loose (x float8 UNIQUE, n int);
CREATE TABLE gauges (x float8 PRIMARY KEY, tags text[] CHECK (tags <> '{NULL}'), note xml, span interval, at timestamptz);
CREATE TABLE dials (id int PRIMARY KEY, x float8 REFERENCES gauges ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE);
CREATE TABLE seen (LIKE gauges);
CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen SELECT NEW.*; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER see AFTER INSERT ON gauges DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION see();
CREATE FUNCTION see_all() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen TABLE gone; RETURN NULL; END $$;
CREATE TRIGGER see_all AFTER DELETE ON gauges REFERENCING OLD TABLE AS gone EXECUTE FUNCTION see_all();
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items VALUES (1), (2);
-- fork
-- These settings change how values print and how literals are read, and nothing that is stored.
ALTER TABLE items ADD tags text[] DEFAULT '{a,NULL}', ADD note xml, ADD extra pair, ADD padded bpchar;
UPDATE items SET tags = ARRAY[NULL, 'b'], note = 'a<b/>', extra = ROW(0.1::float8 + 0.2, '{NULL}'), padded = 'a  ' WHERE id = 1;
SET extra_float_digits = 0;
SET array_nulls = off;
SET xmloption = document;
SET TimeZone = 'Europe/Moscow';
SET DateStyle = 'SQL, DMY';
SET IntervalStyle = sql_standard;
SET bytea_output = escape;
SELECT id, tags[1] IS NULL, tags[2] IS NULL, note, (extra).tags[1] IS NULL, (extra).x > 0.3, padded FROM items;
SELECT tags[2] IS NULL FROM items WHERE id = 2;
UPDATE items SET padded = padded;
DELETE FROM readings WHERE x = 0.3 OR (extra).x = 0.3 OR x = 1 AND at = '2014-10-25 22:30+00';
SELECT x > 0.3, (extra).x > 0.3, extract(epoch FROM at) FROM readings;
UPDATE readings SET how = 'cross' FROM (VALUES (1), (2)) twice;
INSERT INTO loose VALUES (0.3, 1), (0.1::float8 + 0.2, 1);
INSERT INTO loose VALUES (0.3, 1) ON CONFLICT (x) DO UPDATE SET n = 2;
INSERT INTO gauges (x, tags) VALUES (9, ARRAY[NULL]);
BEGIN;
INSERT INTO gauges VALUES (0.1::float8 + 0.2, ARRAY['a', NULL], xmlparse(content 'a<b/>'), '-1 day +2 hours', '2014-10-25 21:30+00'), (0.3, NULL, NULL, NULL, NULL);
SET LOCAL DateStyle = 'SQL, MDY';
SET LOCAL IntervalStyle = postgres;
COMMIT;
INSERT INTO dials VALUES (1, 0.3), (2, 0.1::float8 + 0.2);
BEGIN ISOLATION LEVEL REPEATABLE READ;
INSERT INTO gauges (x) VALUES (0.3::float8 + 1e-16);
DELETE FROM gauges WHERE x = 0.1::float8 + 0.2;
DELETE FROM readings WHERE x = 1;
COMMIT;
