CREATE TABLE jobs (id int PRIMARY KEY, n int, name text UNIQUE);
CREATE TABLE steps (id int PRIMARY KEY, job int REFERENCES jobs);
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (4, 0);
-- fork
-- Both add one.
BEGIN;
UPDATE jobs SET n = n + 1 WHERE id = 1;
SELECT n FROM jobs WHERE id = 1 /* @b */;
UPDATE jobs SET n = n + 1 WHERE id = 1 RETURNING n /* @b @waits */;
COMMIT;
SELECT n FROM jobs WHERE id = 1 /* @b */;
-- Both take one unique value.
BEGIN;
INSERT INTO jobs VALUES (5, 0, 'x');
INSERT INTO jobs VALUES (6, 0, 'x') /* @b @waits */;
COMMIT;
SELECT 1 /* @b */;
-- One adds a child, and the other deletes the parent.
BEGIN;
INSERT INTO steps VALUES (1, 4);
DELETE FROM jobs WHERE id = 4 /* @b @waits */;
COMMIT;
SELECT 1 /* @b */;
-- A locked row is read afresh.
BEGIN;
SELECT * FROM jobs WHERE id = 2 FOR UPDATE;
SELECT * FROM jobs WHERE id = 2 FOR UPDATE /* @b @waits */;
UPDATE jobs SET n = 7 WHERE id = 2;
COMMIT;
SELECT 1 /* @b */;
-- A snapshot holds, and cannot overwrite what it did not see.
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT sum(n) FROM jobs;
UPDATE jobs SET n = 100 WHERE id = 3 /* @b */;
SELECT sum(n) FROM jobs;
UPDATE jobs SET n = n + 1 WHERE id = 3;
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT count(*) FROM jobs;
INSERT INTO jobs VALUES (7, 0, 'y') /* @b */;
INSERT INTO jobs VALUES (8, 0, 'y');
ROLLBACK;
