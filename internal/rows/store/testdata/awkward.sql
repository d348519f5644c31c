-- A schema with every kind of table and column that needs special care.
CREATE SCHEMA "Odd ""one";
CREATE TYPE mood AS ENUM ('low', 'high');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN positive AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0);
CREATE TABLE customers (
    id    serial PRIMARY KEY,
    email text UNIQUE,
    mood  mood,
    pair  pair,
    visits positive,
    notes json,
    spot  point
);
CREATE UNIQUE INDEX ON customers (lower(email)) WHERE visits < 100;
CREATE TABLE orders (
    id       int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer int REFERENCES customers ON DELETE CASCADE,
    qty      int CHECK (qty >= 0),
    twice    int GENERATED ALWAYS AS (qty * 2) STORED
);
CREATE INDEX ON orders (customer);
CREATE TABLE "Odd ""one".orders ("the key" text COLLATE "C", "%s $$ '" int, n numeric(6, 2), PRIMARY KEY ("%s $$ '", "the key"));
CREATE TABLE log (at int, entry json);
CREATE TABLE events (day int, id int, what text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE events_early PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE events_late PARTITION OF events FOR VALUES FROM (10) TO (20);
CREATE VIEW big_orders AS SELECT * FROM orders WHERE qty > 10;
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO public.log VALUES (NEW.qty, '{}');
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
