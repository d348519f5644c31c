CREATE TABLE people (
    id int PRIMARY KEY, mail varchar(6) UNIQUE, name text NOT NULL DEFAULT 'anon', age smallint CHECK (age >= 0 AND age < 150),
    funds numeric(6, 2) DEFAULT 0 CHECK (funds > -10.5), share numeric, active boolean NOT NULL DEFAULT true,
    born date, seen timestamptz, local timestamp(6), token uuid, weight float8, photo bytea, prefs jsonb);
CREATE TABLE orders (id bigint PRIMARY KEY, person int REFERENCES people DEFERRABLE INITIALLY DEFERRED, code text, note text, UNIQUE (person, code));
CREATE TABLE lines (order_id bigint REFERENCES orders, line int, after int, count int NOT NULL CHECK (count <> 0), PRIMARY KEY (order_id, line));
CREATE INDEX ON lines (after);
CREATE TABLE tickets (id bigserial PRIMARY KEY, person int REFERENCES people, note text);

INSERT INTO people SELECT n, 'm' || n, 'p' || n, n, n * 1.5, n / 4.0::numeric(3, 1), true, date '2024-01-02' + n, timestamptz '2024-01-01 00:00+00' + n * interval '7.5 hours',
    'infinity', NULL, n / 7.0, int4send(n), jsonb_build_object('n', n) FROM generate_series(1, 8) n;
INSERT INTO orders SELECT n, 1 + n % 5, 'c' || n / 5, repeat('long', CASE n WHEN 8 THEN 400 ELSE 0 END) FROM generate_series(1, 8) n;
INSERT INTO lines SELECT n, line, n % 3, line FROM generate_series(1, 6) n, generate_series(1, 2) line;
