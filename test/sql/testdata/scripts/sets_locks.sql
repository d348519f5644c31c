-- A set holds just the rows and values that it writes, and shares just its parents.
CREATE TABLE buyers (id int PRIMARY KEY, name text);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES buyers, ref text UNIQUE, total int);
INSERT INTO buyers SELECT generate_series(1, 400);
INSERT INTO orders SELECT n, 1, 'r' || n, 0 FROM generate_series(1, 300) n;
-- fork
BEGIN;
INSERT INTO orders SELECT n, n - 300, 'r' || n, 0 FROM generate_series(301, 500) n;
INSERT INTO orders VALUES (501, 200, 'other') /* @b */;
UPDATE buyers SET name = 'shared' WHERE id = 200 /* @b */;
DELETE FROM buyers WHERE id = 201 /* @b */;
INSERT INTO orders SELECT n, n - 600, 'r' || n, 0 FROM generate_series(601, 800) n /* @b */;
INSERT INTO orders VALUES (502, 1, 'r500') /* @b @waits */;
UPDATE orders SET total = 1, ref = ref WHERE id = 500;
COMMIT;

BEGIN;
INSERT INTO orders SELECT n, n - 700 FROM generate_series(902, 1000) n;
DELETE FROM buyers WHERE id = 300 /* @b @waits */;
COMMIT;

BEGIN;
INSERT INTO orders SELECT generate_series(1001, 1100);
INSERT INTO orders VALUES (1100) /* @b @waits */;
ROLLBACK;

BEGIN;
UPDATE orders SET total = total + 1 WHERE id < 200;
UPDATE orders SET total = total + 10 WHERE id = 200 /* @b */;
SELECT id FROM orders WHERE id = 199 FOR KEY SHARE NOWAIT /* @b */;
SELECT id FROM orders WHERE id = 199 FOR UPDATE NOWAIT /* @b */;
SELECT id FROM orders WHERE id BETWEEN 198 AND 201 ORDER BY id FOR UPDATE SKIP LOCKED /* @b */;
UPDATE orders SET total = total + 10 WHERE id = 199 /* @b @waits */;
UPDATE orders SET total = total + 100 WHERE id = 199;
UPDATE orders SET total = total + 1000 WHERE id < 200;
COMMIT;

-- It waits for a row, and then sees what became of it.
BEGIN;
UPDATE orders SET total = -1 WHERE id = 299;
UPDATE orders SET total = total * 2 WHERE id < 300 /* @b @waits */;
COMMIT;

BEGIN;
DELETE FROM buyers WHERE id > 300;
INSERT INTO orders SELECT n, CASE n WHEN 2100 THEN 400 END FROM generate_series(2000, 2100) n /* @b @waits */;
COMMIT;
