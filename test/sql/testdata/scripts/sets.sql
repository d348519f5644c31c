-- Writes of enough rows to go as sets, with a fault far enough in that a set meets it.
CREATE EXTENSION citext;
CREATE TABLE buyers (id int PRIMARY KEY, mail citext UNIQUE, name text NOT NULL DEFAULT 'none', code int UNIQUE);
CREATE TABLE orders (id bigint PRIMARY KEY, buyer int REFERENCES buyers ON DELETE CASCADE, ref text UNIQUE, place int UNIQUE, total numeric(8, 2) CHECK (total >= 0));
CREATE UNIQUE INDEX folded ON orders (lower(ref)) WHERE total > 0;
CREATE TABLE lines ("order" bigint REFERENCES orders ON DELETE CASCADE, n int, helper int REFERENCES buyers ON DELETE SET NULL, PRIMARY KEY ("order", n));
CREATE TABLE claims (id int PRIMARY KEY, "order" bigint, n int, code int REFERENCES buyers (code), FOREIGN KEY ("order", n) REFERENCES lines);
CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE);
CREATE TABLE later (id int PRIMARY KEY, node int REFERENCES nodes DEFERRABLE INITIALLY DEFERRED, place int UNIQUE DEFERRABLE);
CREATE TABLE loose (n int UNIQUE, tags text[] UNIQUE, body text);
INSERT INTO buyers SELECT n, 'm' || n, 'b' || n, n FROM generate_series(1, 300) n;
INSERT INTO orders SELECT n, n, 'r' || n, n, n FROM generate_series(1, 300) n;
INSERT INTO lines SELECT o, n, 301 - o FROM generate_series(1, 300) o, generate_series(1, 2) n;
INSERT INTO claims VALUES (1, 290, 1, NULL);
CREATE FUNCTION next_node() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) + 1 FROM nodes); END $$;
CREATE VIEW next_nodes AS SELECT next_node() FROM generate_series(1, 80);
-- fork
INSERT INTO orders SELECT n, 1 + n % 300, 'r' || n, n, n / 7.0 FROM generate_series(301, 500) n;
INSERT INTO orders SELECT n FROM generate_series(600, 500, -1) n /* @message */;
INSERT INTO orders SELECT n FROM generate_series(-100, 1) n /* @message */;
INSERT INTO orders SELECT least(n, 700) FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, 1, 'x' || least(n, 700) FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, 1, CASE n WHEN 700 THEN 'R7' ELSE 'x' || n END, n, 1 FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, n - 400 FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, 1, NULL, NULL, 700 - n FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, n - 380, NULL, least(n, 690), 700 - n FROM generate_series(601, 701) n /* @message */;
INSERT INTO orders SELECT n, NULL, CASE n WHEN 700 THEN 'R7' END, NULL, 0 FROM generate_series(601, 701) n RETURNING id, orders, total;
INSERT INTO buyers SELECT n, 'M' || 801 - n FROM generate_series(401, 501) n /* @message */;
INSERT INTO buyers SELECT n, NULL, nullif(n, 500) FROM generate_series(401, 501) n /* @message */;
INSERT INTO buyers (id) SELECT generate_series(401, 500) RETURNING *;
INSERT INTO lines SELECT 7, n FROM generate_series(100, 2, -1) n /* @message */;
INSERT INTO lines SELECT 7, n FROM generate_series(100, 3, -1) n;
INSERT INTO claims SELECT n, 7, n FROM generate_series(2, 101) n /* @message */;
INSERT INTO claims SELECT n, NULL, NULL, n + 200 FROM generate_series(2, 101) n /* @message */;
INSERT INTO loose SELECT n, ARRAY[n::text], repeat(md5(n::text), n * 20) FROM generate_series(1, 100) n;
INSERT INTO loose SELECT NULL FROM generate_series(1, 100);
INSERT INTO loose SELECT n FROM generate_series(200, 100, -1) n /* @message */;
INSERT INTO loose SELECT -n, ARRAY[n::text] FROM generate_series(200, 100, -1) n /* @message */;

-- A row may refer to a later one, and a volatile function sees the rows so far.
INSERT INTO nodes SELECT n, nullif(n / 2, 0) FROM generate_series(400, 1, -1) n;
INSERT INTO nodes SELECT next_node() FROM generate_series(1, 80);
INSERT INTO nodes TABLE next_nodes;
BEGIN;
INSERT INTO later SELECT n, n + 500, n FROM generate_series(1, 100) n;
INSERT INTO nodes SELECT generate_series(561, 600);
COMMIT;
BEGIN;
UPDATE later SET node = node, place = place + 1;
ALTER TABLE later ADD first int;
COMMIT;
BEGIN;
UPDATE later SET node = least(node, 599);
ALTER TABLE later ADD second int;
ROLLBACK;
BEGIN;
DELETE FROM nodes WHERE id BETWEEN 401 AND 501;
COMMIT /* @message */;

BEGIN;
UPDATE orders SET total = total + 1, ref = ref WHERE id < 600;
UPDATE orders SET place = -place, buyer = 1 + buyer % 300;
ALTER TABLE orders ADD label varchar(6), ADD day date DEFAULT '2020-01-02';
UPDATE orders SET label = 'k' || id, day = day + id::int;
CREATE UNIQUE INDEX ON orders (label);
SAVEPOINT before;
DELETE FROM lines WHERE "order" <> 290;
ROLLBACK TO before;
COMMIT;
UPDATE orders SET label = b.name || n - n, ref = 'j' || orders.id FROM buyers b, generate_series(1, 3) n WHERE b.id = orders.id;
UPDATE orders SET label = 'z' || least(id, 700) /* @message */;
UPDATE orders SET ref = CASE id WHEN 499 THEN 'j3' ELSE ref END /* @message */;
UPDATE orders SET buyer = CASE id WHEN 499 THEN 0 ELSE buyer END /* @message */;
UPDATE orders SET total = CASE id WHEN 499 THEN -1 ELSE total END /* @message */;
DO $$
DECLARE done int;
BEGIN
    UPDATE buyers SET name = upper(name) WHERE id > 10;
    GET DIAGNOSTICS done = ROW_COUNT;
    RAISE NOTICE '% %', done, FOUND;
    DELETE FROM buyers WHERE id > 1000;
    RAISE NOTICE '%', FOUND;
END $$;

DELETE FROM buyers /* @message */;
DELETE FROM lines /* @message */;
DELETE FROM buyers WHERE id < 200;
DELETE FROM orders USING generate_series(1, 2) n WHERE id > 600;
DELETE FROM nodes WHERE id BETWEEN 30 AND 130;
-- Keys and values that the branch has given up can be taken again.
INSERT INTO buyers SELECT n, 'm' || n, 'again', n FROM generate_series(1, 199) n;
BEGIN;
UPDATE buyers SET id = id + 1000 WHERE id = 450;
DELETE FROM buyers WHERE id > 400;
INSERT INTO buyers SELECT generate_series(401, 500);
COMMIT;
