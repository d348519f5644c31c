-- A warehouse's tables, after those of TPC-C.
CREATE TABLE district (id int PRIMARY KEY, tax numeric(4, 4) NOT NULL, next_order int NOT NULL);
CREATE TABLE customer (
    district int REFERENCES district, id int, name text NOT NULL, discount numeric(4, 4) NOT NULL, PRIMARY KEY (district, id));
CREATE TABLE item (id int PRIMARY KEY, name text NOT NULL, price numeric(5, 2) NOT NULL);
CREATE TABLE stock (item int PRIMARY KEY REFERENCES item, quantity int NOT NULL CHECK (quantity >= 0), sold int NOT NULL);
CREATE TABLE orders (
    district int, id int, customer int NOT NULL, placed timestamptz NOT NULL,
    PRIMARY KEY (district, id), FOREIGN KEY (district, customer) REFERENCES customer);
CREATE INDEX ON orders (district, customer);
CREATE TABLE order_line (
    district int, "order" int, line int, item int NOT NULL REFERENCES stock, quantity int NOT NULL, amount numeric(8, 2) NOT NULL,
    PRIMARY KEY (district, "order", line), FOREIGN KEY (district, "order") REFERENCES orders);

INSERT INTO district SELECT n, n / 100.0, 1 FROM generate_series(1, 10) n;
INSERT INTO customer SELECT d, n, 'Customer ' || n, n % 50 / 100.0 FROM generate_series(1, 10) d, generate_series(1, 3000) n;
INSERT INTO item SELECT n, 'Item ' || n, 1 + n % 9900 / 100.0 FROM generate_series(1, 100000) n;
INSERT INTO stock SELECT n, 10 + n % 91, 0 FROM generate_series(1, 100000) n;
VACUUM ANALYZE;
