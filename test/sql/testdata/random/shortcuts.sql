CREATE SCHEMA @schema;
CREATE TABLE @schema.people (
    id int PRIMARY KEY, mail text UNIQUE, nick extra.citext, tenant int, born date, seen timestamptz, weight float8, photo bytea, tags text[], prefs json);
CREATE INDEX ON @schema.people (nick);
CREATE INDEX ON @schema.people (seen);
CREATE TABLE @schema.orders (id int PRIMARY KEY, person int, total numeric(8, 2), wait interval, note text DEFAULT current_setting('app.tenant', true));
CREATE INDEX ON @schema.orders (person);
CREATE VIEW @schema.own AS SELECT * FROM @schema.people WHERE tenant = nullif(current_setting('app.tenant', true), '')::int;
CREATE FUNCTION @schema.day_of(timestamptz) RETURNS date LANGUAGE sql STABLE AS 'SELECT $1::date';
CREATE FUNCTION @schema.spent(int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(total) FROM orders WHERE person = $1';

INSERT INTO @schema.people
SELECT n, 'm' || n, (ARRAY['Ann', 'ann', 'Bob', 'cy'])[1 + (n + @offset) % 4], n % 3, date '2024-01-02' + n + @offset,
    timestamptz '2024-01-01 00:00+00' + n * interval '7 hours', n / 7.0, int4send(n + @offset), ARRAY['a', NULL], json_build_object('n', n)
FROM generate_series(1, 9) n;
INSERT INTO @schema.orders SELECT n, 1 + (n + @offset) % 5, n * 1.5, n * interval '31 hours', 'first' FROM generate_series(1, 9) n;
