CREATE TABLE parent (id int PRIMARY KEY, n int);
CREATE TABLE child (id serial PRIMARY KEY, parent int REFERENCES parent INITIALLY DEFERRED);
INSERT INTO parent SELECT generate_series(1, 100), 0;
CREATE FUNCTION total(name text) RETURNS int8 LANGUAGE plpgsql AS 'DECLARE n int8; BEGIN EXECUTE ''SELECT count(*) FROM '' || name INTO n; RETURN n; END';
-- fork
-- An open writer holds up no new table. It goes on, and commits, without having heard of it.
/* @b */ SET lock_timeout = '20s';
BEGIN;
INSERT INTO child VALUES (1, 1);
DECLARE c CURSOR FOR SELECT id FROM parent WHERE id < 3 ORDER BY id;
/* @b */ BEGIN;
/* @b */ CREATE TYPE mood AS ENUM ('fine');
/* @b */ CREATE TABLE made (id serial PRIMARY KEY, mood mood);
/* @b */ CREATE UNIQUE INDEX ON made (mood);
/* @b */ INSERT INTO made (mood) VALUES ('fine');
INSERT INTO child VALUES (2, 2);
/* @b */ COMMIT;
/* @b */ CREATE TABLE copied AS TABLE child;
INSERT INTO child SELECT 10 + id, id FROM parent;
SELECT count(*) FROM child;
FETCH ALL c;
COMMIT;

-- It sees the table as soon as it looks.
BEGIN;
UPDATE parent SET n = 1 WHERE id = 1;
/* @b */ CREATE TABLE first AS SELECT 1 AS id;
SELECT relname FROM pg_class, parent WHERE relname = 'first' AND id = 1;
/* @b */ CREATE TABLE second AS SELECT 2 AS id;
INSERT INTO second VALUES (3);
/* @b */ CREATE VIEW third AS TABLE second;
SELECT total('third') FROM parent WHERE id = 1;
/* @b */ CREATE TABLE fourth ();
SELECT to_regclass('fourth') IS NULL FROM parent WHERE id = 1;
COMMIT;

-- Two that have written both add, and the adder's rows are locked as ever.
BEGIN;
UPDATE parent SET n = 2 WHERE id = 1;
/* @b */ BEGIN;
/* @b */ UPDATE parent SET n = 2 WHERE id = 2;
/* @b */ CREATE TABLE theirs (id int);
/* @b */ UPDATE parent SET n = n + 1 WHERE id = 3;
/* @waits */ UPDATE parent SET n = n + 1 WHERE id = 3;
/* @b */ COMMIT;
CREATE TABLE ours (id int);
COMMIT;

BEGIN ISOLATION LEVEL REPEATABLE READ;
UPDATE parent SET n = 3 WHERE id = 1;
/* @b */ CREATE SEQUENCE fifth;
INSERT INTO child VALUES (3, 3);
DELETE FROM child WHERE id = 1;
COMMIT;

-- A key to the writer's table waits, also after an addition has passed.
BEGIN;
DELETE FROM child WHERE id = 2;
/* @b */ BEGIN;
/* @b */ CREATE TABLE sixth AS SELECT 2 AS id;
/* @b @waits */ ALTER TABLE sixth ADD FOREIGN KEY (id) REFERENCES child;
COMMIT;
/* @b */ COMMIT;

-- A function of a new name is an addition too.
BEGIN;
UPDATE parent SET n = 4 WHERE id = 1;
/* @b */ CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql AS 'SELECT 2 * $1';
INSERT INTO child VALUES (4, 4);
INSERT INTO child VALUES (5, twice(4));
/* @b */ BEGIN;
/* @b */ CREATE TABLE seventh (id int);
/* @b */ CREATE FUNCTION doubled() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := twice(NEW.id); RETURN NEW; END';
/* @b */ CREATE TRIGGER doubled BEFORE INSERT ON seventh FOR EACH ROW EXECUTE FUNCTION doubled();
/* @b */ COMMIT;
INSERT INTO seventh VALUES (1) RETURNING id;
/* @b */ CREATE FUNCTION three() RETURNS SETOF int LANGUAGE sql AS 'VALUES (1), (2), (3)';
SELECT total('three()');
CREATE TABLE eighth ();
COMMIT;
