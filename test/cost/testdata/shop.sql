-- Each row depends only on its key, so a small shop is the first part of a large one.
CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL, price int NOT NULL);
INSERT INTO products SELECT n, 'product ' || n, 1 + n * 37 % 100 FROM generate_series(1, 200) n;

CREATE TABLE tags (id serial PRIMARY KEY, product_id int NOT NULL REFERENCES products, name varchar NOT NULL);
INSERT INTO tags (product_id, name) SELECT n, name FROM generate_series(1, 200) n, unnest('{listed,new,sale,gift}'::text[]) name ORDER BY 1, 2;
CREATE INDEX ON tags (product_id);

CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, balance int NOT NULL);
INSERT INTO customers SELECT n, 'c' || lpad(n::text, 9, '0') || '@example.com', repeat(md5(n::text), 2), n % 50 FROM generate_series(1, :last / 8 + 100) n;

-- A customer's eight orders are on eight pages. The note makes a scan of the table stand out, at little cost to load.
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL, product_id int NOT NULL, status text NOT NULL, total int NOT NULL, created timestamp NOT NULL, note text);
CREATE TABLE items (order_id bigint, line int, quantity int NOT NULL, note text, PRIMARY KEY (order_id, line));

:place

CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (product_id);
CREATE INDEX ON orders (created);
CREATE INDEX ON orders (created) WHERE status = 'new';
ALTER TABLE orders ADD FOREIGN KEY (product_id) REFERENCES products;
ALTER TABLE items ADD FOREIGN KEY (order_id) REFERENCES orders;
