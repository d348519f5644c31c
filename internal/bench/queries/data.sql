-- A wholesaler's books, with :orders orders of one to seven lines. Every value follows from its key and :seed.
CREATE SCHEMA bench;
CREATE FUNCTION bench.draw(key int8, salt int, range int8) RETURNS int
LANGUAGE sql IMMUTABLE RETURN (hashint8extended(key * 64 + salt, :seed) & 2147483647) % range;

CREATE TABLE bench.countries AS SELECT n AS id, 'country ' || n AS name, n % 5 AS continent FROM generate_series(0, 24) n;
CREATE TABLE bench.vendors AS
SELECT n AS id, 'vendor ' || n AS name, bench.draw(n, 1, 25) AS country, (bench.draw(n, 2, 1000000) / 100.0)::numeric(12, 2) AS balance
FROM generate_series(1, :orders / 150 + 4) n;
CREATE TABLE bench.buyers AS
SELECT n AS id, 'buyer ' || n AS name, bench.draw(n, 3, 25) AS country, bench.draw(n, 4, 5) AS trade,
    (bench.draw(n, 5, 1000000) / 100.0)::numeric(12, 2) AS balance, md5(n::text) AS address
FROM generate_series(1, :orders / 10 + 1) n;
CREATE TABLE bench.products AS
SELECT n AS id, md5('p' || n) AS name, bench.draw(n, 6, 25) AS brand, 'kind ' || bench.draw(n, 7, 150) AS kind, bench.draw(n, 8, 50) AS size
FROM generate_series(1, :orders / 8 + 1) n;
CREATE TABLE bench.stock AS
SELECT id AS product, 1 + (id + n) % (:orders / 150 + 4) AS vendor, bench.draw(id * 4 + n, 9, 10000) AS held,
    (bench.draw(id * 4 + n, 10, 100000) / 100.0)::numeric(12, 2) AS cost
FROM bench.products, generate_series(0, 3) n ORDER BY 1, 2;
CREATE TABLE bench.orders AS
SELECT n::int8 AS id, 1 + bench.draw(n, 11, :orders / 15 + 1) AS buyer, date '2020-01-01' + bench.draw(n, 12, 2400) AS placed,
    bench.draw(n, 13, 5) AS urgency, (bench.draw(n, 14, 50000000) / 100.0)::numeric(12, 2) AS total, md5('o' || n) AS remark
FROM generate_series(1, :orders) n;
CREATE TABLE bench.lines AS
SELECT id AS "order", n AS line, product, 1 + (product + n % 4) % (:orders / 150 + 4) AS vendor, 1 + bench.draw(key, 16, 50) AS quantity,
    (bench.draw(key, 17, 10000000) / 100.0)::numeric(12, 2) AS price, (bench.draw(key, 18, 11) / 100.0)::numeric(3, 2) AS discount,
    placed + bench.draw(key, 19, 120) AS shipped, placed + 60 AS promised, bench.draw(key, 20, 4) = 0 AS returned,
    (ARRAY['air', 'post', 'rail', 'road', 'sea'])[1 + bench.draw(key, 21, 5)] AS carrier, md5(key::text) AS remark
FROM bench.orders, generate_series(1, 1 + bench.draw(id, 15, 7)) n,
    LATERAL (SELECT id * 8 + n AS key, 1 + bench.draw(id * 8 + n, 22, :orders / 8 + 1) AS product) drawn;
CREATE TABLE bench.visits AS
SELECT timestamp '2020-01-01' + n * interval '1 minute' AS at, 1 + bench.draw(n, 23, :orders / 10 + 1) AS buyer, md5('v' || n) AS page
FROM generate_series(1, :orders) n;
CREATE TABLE bench.articles AS
SELECT n AS id, md5('t' || n) AS title, (SELECT string_agg('w' || bench.draw(n * 8 + i, 24, 20000), ' ') FROM generate_series(0, 7) i) AS body,
    jsonb_build_object('rank', bench.draw(n, 25, 50000), 'shelf', bench.draw(n, 26, 5000)) AS facts, bench.draw(n, 27, 20000)::numeric AS code
FROM generate_series(1, :orders / 3 + 1) n;
CREATE TABLE bench.tickets AS
SELECT n AS id, bench.draw(n, 28, 5000) AS owner, bench.draw(n, 29, 1000000) AS due, md5('k' || n) AS subject FROM generate_series(1, :orders / 3 + 1) n;
CREATE TABLE bench.carts AS SELECT n AS id, md5('c' || n) AS label FROM generate_series(1, :orders / 30 + 1) n;
CREATE TABLE bench.picks AS SELECT id * 4 + n AS id, id AS cart FROM bench.carts, generate_series(0, 3) n;
CREATE TABLE bench.samples AS SELECT n AS id, n % 100 AS level FROM generate_series(1, :orders::int8 * 20 / 3) n;

ALTER TABLE bench.countries ADD PRIMARY KEY (id);
ALTER TABLE bench.vendors ADD PRIMARY KEY (id);
ALTER TABLE bench.buyers ADD PRIMARY KEY (id);
ALTER TABLE bench.products ADD PRIMARY KEY (id);
ALTER TABLE bench.stock ADD PRIMARY KEY (product, vendor);
ALTER TABLE bench.orders ADD PRIMARY KEY (id);
ALTER TABLE bench.lines ADD PRIMARY KEY ("order", line);
CREATE INDEX ON bench.orders (buyer);
CREATE INDEX ON bench.lines (product);
CREATE INDEX ON bench.visits (at);

CREATE EXTENSION IF NOT EXISTS pg_trgm;
ALTER TABLE bench.articles ADD PRIMARY KEY (id);
CREATE INDEX ON bench.articles USING gin (to_tsvector('english', body));
CREATE INDEX ON bench.articles USING gin (title gin_trgm_ops);
CREATE INDEX ON bench.articles USING gin (facts);
CREATE INDEX ON bench.articles (((facts ->> 'rank')::int));
CREATE INDEX ON bench.articles (code);
ALTER TABLE bench.tickets ADD PRIMARY KEY (id), ALTER due SET NOT NULL;
CREATE INDEX ON bench.tickets (owner);
CREATE INDEX ON bench.tickets (due);
ALTER TABLE bench.carts ADD PRIMARY KEY (id);
ALTER TABLE bench.picks ADD PRIMARY KEY (id), ADD FOREIGN KEY (cart) REFERENCES bench.carts ON DELETE CASCADE;
CREATE INDEX ON bench.picks (cart);
ALTER TABLE bench.samples ADD PRIMARY KEY (id);
