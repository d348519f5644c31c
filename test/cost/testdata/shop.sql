-- Each row depends only on its key, so a small shop is the first part of a large one.
CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL, price int NOT NULL);
INSERT INTO products SELECT n, 'product ' || n, 1 + n * 37 % 100 FROM generate_series(1, 200) n;

CREATE TABLE tags (id serial PRIMARY KEY, product_id int NOT NULL REFERENCES products, name varchar NOT NULL);
INSERT INTO tags (product_id, name) SELECT n, name FROM generate_series(1, 200) n, unnest('{listed,new,sale,gift}'::text[]) name ORDER BY 1, 2;
CREATE INDEX ON tags (product_id);

CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, balance int NOT NULL);
INSERT INTO customers SELECT n, 'c' || lpad(n::text, 9, '0') || '@example.com', repeat(md5(n::text), 2), n % 50 FROM generate_series(1, :last / 8 + 100) n;

-- A customer's eight orders are on eight pages. The note makes a scan of the table stand out, at little cost to load.
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL, product_id int NOT NULL, status text NOT NULL, total int NOT NULL, created timestamp NOT NULL, note text, region int NOT NULL);
CREATE TABLE items (order_id bigint, line int, quantity int NOT NULL, note text, PRIMARY KEY (order_id, line));

:place

CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (product_id);
CREATE INDEX ON orders (created);
CREATE INDEX ON orders (region); -- nine in ten are in the first, and each of the others has ten
CREATE INDEX ON orders (created) WHERE status = 'new';
ALTER TABLE orders ADD FOREIGN KEY (product_id) REFERENCES products;
ALTER TABLE items ADD FOREIGN KEY (order_id) REFERENCES orders;

CREATE VIEW sales AS SELECT o.id, o.total, o.created, o.status, c.name, c.id AS customer FROM orders o JOIN customers c ON c.id = o.customer_id;
CREATE VIEW sent AS SELECT * FROM sales WHERE status = 'sent';
CREATE VIEW spending AS SELECT customer_id, sum(total) FROM orders GROUP BY 1;

CREATE FUNCTION latest(n int) RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders ORDER BY created DESC LIMIT n';
CREATE FUNCTION next_id() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT max(id) + 1 FROM orders);
CREATE FUNCTION page(after bigint, size int) RETURNS TABLE (number bigint, buyer text) LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY SELECT s.id, s.name FROM sales s WHERE s.id > after ORDER BY s.id LIMIT size;
END $$;
CREATE FUNCTION sorted_by(key text) RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY EXECUTE format('SELECT id FROM orders ORDER BY %I LIMIT 10', key);
END $$;
CREATE FUNCTION listed(wanted bigint[]) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    RETURN (SELECT sum(total) FROM orders JOIN unnest(wanted) w ON id = w) + (SELECT count(*) FROM orders WHERE created >= (SELECT max(created) FROM orders));
END $$;
CREATE FUNCTION revenue() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(total) FROM orders); END $$;
CREATE FUNCTION claim() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE job bigint; BEGIN
    SELECT id INTO job FROM orders WHERE status = 'new' ORDER BY created LIMIT 1 FOR UPDATE SKIP LOCKED;
    UPDATE orders SET status = 'paid' WHERE id = job;
    RETURN job;
END $$;

CREATE TABLE reviews (id int PRIMARY KEY, product_id int NOT NULL, since bigint, latest bigint);
CREATE FUNCTION place_review() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SELECT id INTO NEW.latest FROM orders ORDER BY created DESC LIMIT 1;
    IF EXISTS (SELECT FROM orders WHERE id > NEW.since AND total > 20) THEN
        NEW.since := (SELECT min(id) FROM orders);
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER place BEFORE INSERT ON reviews FOR EACH ROW EXECUTE FUNCTION place_review();
