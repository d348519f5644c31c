CREATE TYPE mood AS ENUM ('glad', 'sad');
CREATE DOMAIN small AS int NOT NULL CHECK (VALUE < 10);
CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), code varchar(3), price numeric(5, 2), m mood, s small DEFAULT 1, "Odd name" text);
INSERT INTO t SELECT n, n, 'a', 1, 'glad' FROM generate_series(1, 9) n;
CREATE TABLE pairs (a text, b int, note text, PRIMARY KEY (b, a));
INSERT INTO pairs VALUES ('x', 1, NULL), ('y', 1, NULL);
-- fork
UPDATE t SET n = n + 1 WHERE id = 1;
UPDATE t SET n = n + 1, price = 1.239, code = 12 WHERE id = 1 RETURNING *;
UPDATE t AS u SET "Odd name" = upper(code), m = 'sad' WHERE u.id = 1 AND n = 3 RETURNING u.n * 2 AS twice, "Odd name";
UPDATE t SET n = 0 WHERE id = 1 AND n = 99;
UPDATE t SET n = 0 WHERE id = 99 RETURNING id;
UPDATE t SET code = NULL, n = 2.5 WHERE id = 2;
UPDATE pairs SET note = a || b WHERE a = 'y' AND b = 1;
UPDATE pairs SET note = note || '!' WHERE a = 'y' AND b = 1 RETURNING *;
-- Every failure is PostgreSQL's, and leaves the row as it was.
UPDATE t SET n = NULL WHERE id = 1;
UPDATE t SET n = n - 100 WHERE id = 1;
UPDATE t SET code = 'long' WHERE id = 1;
UPDATE t SET price = 1000 WHERE id = 3;
UPDATE t SET s = s + 9 WHERE id = 3;
UPDATE t SET s = NULL WHERE id = 3;
UPDATE t SET m = 'mad' WHERE id = 3;
UPDATE t SET n = 1 / (n - 3) WHERE id = 3;
UPDATE t SET n = code WHERE id = 3;
UPDATE t SET n = 1, n = 2 WHERE id = 3;
UPDATE t SET n = count(*) WHERE id = 3;
UPDATE t SET n = generate_series(1, 1) WHERE id = 3;
SET default_transaction_read_only = on;
UPDATE t SET n = 5 WHERE id = 3;
RESET default_transaction_read_only;
DELETE FROM t WHERE id = 4;
UPDATE t SET n = 5 WHERE id = 4;
-- It waits for whoever holds the row, the table, or many rows.
BEGIN; -- @b
SELECT n FROM t WHERE id = 5 FOR SHARE; -- @b
UPDATE t SET n = n * 2 WHERE id = 6;
UPDATE t SET n = n * 2 WHERE id = 5 RETURNING n; -- @waits
UPDATE t SET n = n + 1 WHERE id = 5; -- @b
COMMIT; -- @b
BEGIN; -- @b
LOCK t IN SHARE MODE; -- @b
UPDATE t SET n = n * 2 WHERE id = 5 RETURNING n; -- @waits
COMMIT; -- @b
INSERT INTO t (id, n) SELECT n, 0 FROM generate_series(100, 500) n;
BEGIN; -- @b
SELECT count(*) FROM (SELECT FROM t WHERE id >= 100 ORDER BY id FOR UPDATE) held; -- @b
UPDATE t SET n = n + 1 WHERE id = 500 RETURNING n; -- @waits
DELETE FROM t WHERE id >= 100; -- @b
COMMIT; -- @b
ALTER TABLE t ADD CHECK (n < 50); -- @b
UPDATE t SET n = 50 WHERE id = 7;
UPDATE t SET n = 49 WHERE id = 7;
SELECT * FROM t ORDER BY id;
