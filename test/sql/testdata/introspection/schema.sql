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
CREATE EXTENSION pg_stat_statements;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION unaccent SCHEMA annex;
CREATE EXTENSION postgres_fdw;
CREATE FUNCTION shout(text) RETURNS text LANGUAGE internal IMMUTABLE STRICT LEAKPROOF AS 'upper';
CREATE FUNCTION gladder(mood, mood) RETURNS mood LANGUAGE sql IMMUTABLE RETURN greatest($1, $2);
CREATE AGGREGATE gladdest(mood) (SFUNC = gladder, STYPE = mood, INITCOND = 'sad');
CREATE AGGREGATE mean(numeric) (SFUNC = numeric_avg_accum, STYPE = internal, FINALFUNC = numeric_avg);
CREATE OPERATOR ||| (FUNCTION = gladder, LEFTARG = mood, RIGHTARG = mood);
CREATE CAST (text AS mood) WITH INOUT;
CREATE TYPE hours AS RANGE (SUBTYPE = time);
CREATE COLLATION bytewise (LOCALE = 'C');
CREATE TEXT SEARCH CONFIGURATION plain (COPY = simple);
ALTER TEXT SEARCH CONFIGURATION plain ALTER MAPPING FOR word WITH annex.unaccent, simple;
CREATE TABLE shops (name text COLLATE bytewise, open hours, words tsvector GENERATED ALWAYS AS (to_tsvector('plain', name)) STORED);
CREATE INDEX ON shops USING gin (name gin_trgm_ops);
CREATE INDEX ON shops (shout(name));
CREATE VIEW outlook AS SELECT gladdest(mood) ||| 'sad' AS mood FROM customers;
CREATE VIEW slowest AS SELECT query FROM pg_stat_statements;
