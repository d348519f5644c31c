CREATE SCHEMA annex;
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE DOMAIN positive AS int DEFAULT 1 CHECK (VALUE > 0);
CREATE TABLE customers (id serial PRIMARY KEY, email varchar(80) COLLATE "C" NOT NULL UNIQUE, mood mood DEFAULT 'glad', moods mood[]);
CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer int REFERENCES customers ON DELETE CASCADE DEFERRABLE,
    qty positive,
    total numeric(8, 2) CHECK (total >= 0 AND total < 1000),
    doubled int GENERATED ALWAYS AS (qty * 2) STORED);
CREATE INDEX by_customer ON orders (customer DESC, (total + 1)) INCLUDE (qty) WHERE total > 0;
CREATE TABLE annex."Orders" (day date PRIMARY KEY, customer int REFERENCES customers) PARTITION BY RANGE (day);
CREATE TABLE annex.early PARTITION OF annex."Orders" FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
CREATE VIEW spending AS SELECT customer, sum(total) FROM orders GROUP BY customer;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE FUNCTION cheer(m mood, times int DEFAULT 2) RETURNS mood LANGUAGE sql RETURN 'glad'::mood;
CREATE TRIGGER touch BEFORE UPDATE OF total ON orders FOR EACH ROW WHEN (NEW.total > 5) EXECUTE FUNCTION touch();
COMMENT ON TABLE orders IS 'what was bought';
COMMENT ON COLUMN orders.total IS 'with tax';
