-- ROLLBACK TO frees whoever waits for a set's row. With no sets, each statement that is undone here takes fewer than 256 locks.
-- test/bugs/sql/C-a-waiter-is-not-freed-by-rollback-to-after-256-locks takes more.
CREATE TABLE buyers (id int PRIMARY KEY, name text);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES buyers, ref text UNIQUE, total int);
INSERT INTO buyers SELECT generate_series(1, 400);
INSERT INTO orders SELECT n, 1, 'r' || n, 0 FROM generate_series(1, 300) n;
-- fork
BEGIN;
SAVEPOINT before;
UPDATE buyers SET name = 'undone' WHERE id > 300;
UPDATE buyers SET name = concat(name, '!') WHERE id = 400 RETURNING name /* @b @waits */;
ROLLBACK TO before;
SELECT name FROM buyers WHERE id = 400 /* @b */;
DELETE FROM buyers WHERE id > 390;
INSERT INTO orders VALUES (2000, 400) /* @b @waits */;
ROLLBACK TO before;
DELETE FROM orders WHERE id = 2000 /* @b */;
DELETE FROM buyers WHERE id > 300;
INSERT INTO orders SELECT n, CASE n WHEN 2100 THEN 400 END FROM generate_series(2000, 2100) n /* @b @waits */;
COMMIT;
