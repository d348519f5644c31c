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
