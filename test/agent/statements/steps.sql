-- First run, by key × 20
SELECT name AS name{n} FROM buyers WHERE id = {n}

-- First run, a join × 20
SELECT b.name AS name{n}, o.code FROM buyers b JOIN orders o ON o.buyer = b.id WHERE b.id = {n}

-- First run, an update by key × 20
UPDATE orders AS name{n} SET total = total + 1 WHERE id = {n}

-- COPY
COPY orders FROM STDIN

-- INSERT … SELECT
INSERT INTO orders SELECT -10000 - n, n, 'selected ' || n, n, n FROM generate_series(1, 10000) n

-- With a serial key
INSERT INTO notes (body) SELECT 'note ' || n FROM generate_series(1, 10000) n

-- With a bigint identity
INSERT INTO events (body) SELECT 'event ' || n FROM generate_series(1, 10000) n

-- Into partitions
INSERT INTO readings SELECT n, n % 100, n FROM generate_series(1, 10000) n

-- Past a trigger
INSERT INTO pages SELECT n, 'page ' || n FROM generate_series(1, 10000) n

-- ON CONFLICT DO NOTHING
INSERT INTO orders SELECT -15000 - n, n, 'passed ' || n, n, n FROM generate_series(1, 10000) n ON CONFLICT DO NOTHING

-- ON CONFLICT DO UPDATE
INSERT INTO orders SELECT -20000 - n, n, 'upserted ' || n, n, 0 FROM generate_series(1, 10000) n ON CONFLICT (id) DO UPDATE SET total = excluded.total

-- CREATE TABLE AS
CREATE TABLE copied AS SELECT id, buyer, total FROM orders WHERE id BETWEEN 1 AND 10000

ANALYZE orders, pages, copied

-- A join of loaded rows
SELECT count(*), sum(o.total) FROM pages p JOIN orders o ON o.id = -p.id

-- UPDATE past a trigger
UPDATE pages SET body = upper(body)

-- DELETE
DELETE FROM orders WHERE id BETWEEN -10000 AND -1

-- A cascade
DELETE FROM buyers WHERE id BETWEEN 10001 AND 15000

FORK

CREATE UNIQUE INDEX ON buyers (email); CREATE INDEX ON buyers (joined); CREATE INDEX ON orders (coupon)

-- An added index: the first lookup
SELECT id FROM buyers WHERE email = md5('0') || '@example.com'

-- Lookups × 200
SELECT id, name FROM buyers WHERE email = '{digest}@example.com'

SELECT id FROM buyers WHERE city <> 0 ORDER BY joined DESC LIMIT 20

-- First pages × 20
SELECT id FROM buyers WHERE city <> {n} ORDER BY joined DESC LIMIT 20

SELECT o.code FROM buyers b JOIN orders o ON o.coupon = b.city WHERE b.id = 0 ORDER BY 1

-- Joins × 20
SELECT o.code FROM buyers b JOIN orders o ON o.coupon = b.city WHERE b.id = {n} ORDER BY 1

UPDATE buyers SET name = 'Renamed' WHERE email = ''

-- Updates × 20
UPDATE buyers SET name = 'Renamed' WHERE email = '{digest}@example.com'

INSERT INTO buyers VALUES (-999, '', 0, '2019-01-01')

-- Inserts × 100
INSERT INTO buyers VALUES (-{n}, '{digest}@example.org', 0, '2019-01-01')

ALTER TABLE buyers ADD handle text

-- A backfill of every row
UPDATE buyers SET handle = 'h' || id

-- Its unique index
CREATE UNIQUE INDEX ON buyers (handle)

-- The first lookup by it
SELECT id, name FROM buyers WHERE handle = 'h0'

--  × 30
SELECT id, name FROM buyers WHERE handle = '{n}'

--  × 30
SELECT id, name FROM buyers WHERE email = '{n}'

-- Lookups by the added column × 20
SELECT id, name FROM buyers WHERE handle = 'h{n}'

-- Lookups by the old one, after the backfill × 20
SELECT id, name FROM buyers WHERE email = '{digest}@example.com'

INSERT INTO buyers VALUES (-9990, '0', 0, '2019-01-01', NULL, 'new')

-- Inserts under both × 20
INSERT INTO buyers VALUES (-999{n}, '{digest}@example.net', 0, '2019-01-01', NULL, 'new{n}')
