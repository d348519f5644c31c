CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE, credit int NOT NULL DEFAULT 10 CHECK (credit >= 0));
CREATE TABLE orders (
    id int PRIMARY KEY,
    customer int REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE,
    qty int NOT NULL DEFAULT 1,
    total numeric(8, 2),
    doubled int GENERATED ALWAYS AS (qty * 2) STORED,
    note text);
CREATE INDEX ON orders (customer);
CREATE TABLE lines (
    "order" int REFERENCES orders DEFERRABLE INITIALLY DEFERRED,
    n int,
    sku text,
    PRIMARY KEY ("order", n));
CREATE TABLE log (what text, amount int);
CREATE VIEW balances AS SELECT c.id, count(o.id) AS orders, sum(total) FROM customers c LEFT JOIN orders o ON customer = c.id GROUP BY c.id;

INSERT INTO customers SELECT n, 'c' || n, n FROM generate_series(1, 12) n;
INSERT INTO orders (id, customer, qty, total) SELECT n, 1 + n % 12, 1 + n % 4, n * 1.5 FROM generate_series(1, 15) n;
INSERT INTO lines SELECT n, n % 3, 's' || n % 5 FROM generate_series(1, 6) n;
INSERT INTO log SELECT 'a', n % 3 FROM generate_series(1, 6) n;
