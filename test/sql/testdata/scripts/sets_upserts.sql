CREATE TABLE shops (id int PRIMARY KEY);
INSERT INTO shops VALUES (1), (2);
CREATE TABLE prices (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text UNIQUE, shop int NOT NULL DEFAULT 1 REFERENCES shops, cents int CHECK (cents < 9000), note varchar(3));
INSERT INTO prices (code, cents) SELECT 'c' || n, n FROM generate_series(1, 300, 3) n;
CREATE TABLE pairs (a int, b text, n int, PRIMARY KEY (a, b));
INSERT INTO pairs SELECT n, 'x', n FROM generate_series(1, 300, 2) n;
-- fork
INSERT INTO pairs SELECT n, 'x', -n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO pairs SELECT n / 2, 'y', n FROM generate_series(1, 300) n ON CONFLICT (a, b) DO NOTHING;
INSERT INTO pairs AS p SELECT n, 'x', n FROM generate_series(400, 1, -1) n ON CONFLICT (a, b) DO UPDATE SET n = p.n + excluded.n RETURNING a, n;
INSERT INTO pairs SELECT n, 'x', 0 FROM generate_series(300, 500) n ON CONFLICT ON CONSTRAINT pairs_pkey DO UPDATE SET n = excluded.n;
-- The same key among the first rows and the rest, and twice among the rest.
INSERT INTO pairs SELECT n % 200, 'x', 0 FROM generate_series(1, 201) n ON CONFLICT (a, b) DO UPDATE SET n = excluded.n /* @message */;
INSERT INTO pairs SELECT least(n, 200), 'z', 0 FROM generate_series(1, 201) n ON CONFLICT (a, b) DO UPDATE SET n = excluded.n /* @message */;
INSERT INTO pairs SELECT n, 'x', 0 FROM generate_series(1, 200) n ON CONFLICT (a, b) DO UPDATE SET n = n /* @message */;
INSERT INTO pairs SELECT n, 'x', n FROM generate_series(1, 200) n ON CONFLICT (a, b) DO UPDATE SET n = pairs.n / (excluded.n - excluded.a) /* @message */;
BEGIN;
INSERT INTO prices (code, cents) SELECT nullif('c' || n, 'c150'), n FROM generate_series(1, 200) n ON CONFLICT (code) DO UPDATE SET cents = excluded.cents + prices.cents;
SELECT count(*), sum(cents), count(code) FROM prices;
COMMIT;
-- A proposed row is checked although it is kept out, and so is the row that it changes.
INSERT INTO prices (id, code, cents) OVERRIDING SYSTEM VALUE SELECT -n, 'c' || n, CASE n WHEN 100 THEN 9000 END FROM generate_series(1, 200) n ON CONFLICT DO NOTHING /* @detail */;
INSERT INTO prices (id, code, cents) OVERRIDING SYSTEM VALUE SELECT -n, 'c' || n, n * 44 FROM generate_series(1, 200) n ON CONFLICT (code) DO UPDATE SET cents = excluded.cents + prices.cents /* @message */;
INSERT INTO prices (id, code, shop) OVERRIDING SYSTEM VALUE SELECT -n, 'c' || n, n / 90 + 1 FROM generate_series(1, 200) n ON CONFLICT (code) DO UPDATE SET shop = excluded.shop /* @detail */;
INSERT INTO prices (id, code) OVERRIDING SYSTEM VALUE SELECT -n, 'c' || n FROM generate_series(1, 200) n ON CONFLICT (code) DO UPDATE SET note = excluded.code /* @message */;
DO $$ DECLARE written int; BEGIN
  INSERT INTO pairs SELECT n, 'w', n FROM generate_series(1, 100) n ON CONFLICT DO NOTHING;
  INSERT INTO pairs SELECT n, 'w', n FROM generate_series(1, 250) n ON CONFLICT DO NOTHING;
  GET DIAGNOSTICS written = ROW_COUNT;
  RAISE NOTICE '%', written;
END $$;
BEGIN /* @b */;
INSERT INTO pairs VALUES (190, 'v', 1000) /* @b */;
INSERT INTO pairs AS p SELECT n, 'v', n FROM generate_series(1, 200) n ON CONFLICT (a, b) DO UPDATE SET n = p.n + excluded.n /* @waits */;
COMMIT /* @b */;
SELECT n FROM pairs WHERE a = 190 AND b = 'v';
-- Each row returns its own draw.
INSERT INTO prices (code) SELECT 'd' || n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING RETURNING id = currval('prices_id_seq');
DELETE FROM prices;
