CREATE TABLE jobs (id int PRIMARY KEY, n int);
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (4, 0);
-- fork
BEGIN;
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
BEGIN /* @b */;
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED /* @b */;
-- Writers of different rows do not wait for each other.
UPDATE jobs SET n = 1 WHERE id = 1;
UPDATE jobs SET n = 2 WHERE id = 2 /* @b */;
INSERT INTO jobs VALUES (5, 0);
INSERT INTO jobs VALUES (6, 0) /* @b */;
UPDATE jobs SET n = 3 WHERE id = (SELECT id FROM jobs WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id /* @b */;
SELECT id FROM jobs WHERE id = 4 FOR SHARE;
SELECT id FROM jobs WHERE id = 4 FOR SHARE NOWAIT /* @b */;
SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT /* @b */;
ROLLBACK /* @b */;
COMMIT;
SELECT * FROM jobs FOR UPDATE NOWAIT /* @b */;
-- Write skew.
BEGIN ISOLATION LEVEL SERIALIZABLE;
BEGIN ISOLATION LEVEL SERIALIZABLE /* @b */;
SELECT sum(n) FROM jobs;
SELECT sum(n) FROM jobs /* @b */;
UPDATE jobs SET n = 9 WHERE id = 3;
UPDATE jobs SET n = 9 WHERE id = 4 /* @b */;
COMMIT;
COMMIT /* @b */;

-- A locking cursor passes over the rows that its own transaction has changed since it was declared.
CREATE TABLE fetched (id int PRIMARY KEY, n int);
INSERT INTO fetched SELECT generate_series(1, 5), 0;
BEGIN;
UPDATE fetched SET n = 1 WHERE id IN (3, 4);
DECLARE locking CURSOR FOR SELECT * FROM fetched ORDER BY id FOR UPDATE;
FETCH locking;
UPDATE fetched SET n = 2 WHERE id IN (2, 4);
DELETE FROM fetched WHERE id = 5;
FETCH ALL locking;
COMMIT;
BEGIN ISOLATION LEVEL REPEATABLE READ;
UPDATE fetched SET n = 3 WHERE id = 1;
DECLARE locking CURSOR FOR SELECT * FROM fetched ORDER BY id FOR SHARE;
SAVEPOINT s;
UPDATE fetched SET n = 3 WHERE id = 2;
ROLLBACK TO s;
UPDATE fetched SET n = 3 WHERE id = 3;
FETCH ALL locking;
COMMIT;

-- So does one of a table without a key, and a loop in a block or procedure that is a transaction by itself.
CREATE TABLE copies (n int);
INSERT INTO copies VALUES (1), (1), (2), (2), (3), (4), (5);
BEGIN;
DELETE FROM copies WHERE n = 5;
DECLARE locking CURSOR FOR SELECT n FROM copies ORDER BY n FOR UPDATE;
DELETE FROM copies WHERE n = 2;
UPDATE copies SET n = n WHERE n = 3;
FETCH ALL locking;
COMMIT;
BEGIN;
DELETE FROM copies WHERE n = 4;
DECLARE locking CURSOR FOR SELECT n FROM copies ORDER BY n FOR UPDATE;
SAVEPOINT s;
DELETE FROM copies WHERE n = 3;
ROLLBACK TO s;
DELETE FROM copies WHERE n = 1;
SELECT n FROM copies ORDER BY n FOR UPDATE;
FETCH ALL locking;
ROLLBACK;
BEGIN;
DELETE FROM copies USING (SELECT ctid FROM copies WHERE n = 1 LIMIT 2 FOR UPDATE SKIP LOCKED) taken WHERE copies.ctid = taken.ctid RETURNING n;
ROLLBACK;
CREATE PROCEDURE take_first() LANGUAGE plpgsql AS $$ DECLARE i int; BEGIN FOR i IN SELECT id FROM fetched ORDER BY id FOR UPDATE LOOP INSERT INTO copies VALUES (-i); UPDATE fetched SET n = 9; END LOOP; END $$;
CALL take_first();
SELECT n FROM copies ORDER BY n;
