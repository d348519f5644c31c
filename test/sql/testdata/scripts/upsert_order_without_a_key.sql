CREATE TYPE mood AS ENUM ('low', 'high');
CREATE DOMAIN code AS varchar(5) CHECK (VALUE <> '');
CREATE DOMAIN list AS int[];
CREATE TYPE pair AS (a int, b int);
CREATE TABLE entries (name varchar(9) COLLATE "C", mood mood, code code UNIQUE, list list UNIQUE, pair pair UNIQUE, span int4range UNIQUE, n int, before int, UNIQUE (name, mood));
INSERT INTO entries SELECT g, 'low', g, ARRAY[g], ROW(g, NULL)::pair, int4range(g, NULL), 0 FROM generate_series(1, 300) g;
ANALYZE entries;
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.before := (SELECT sum(n) FROM entries); RETURN NEW; END';
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION total();
CREATE TABLE seats (id int, seat int UNIQUE);
INSERT INTO seats SELECT g, g FROM generate_series(1, 300) g;
CREATE FUNCTION highest() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(id) FROM seats); END';
-- fork
INSERT INTO entries (name, mood, n) VALUES ('2', 'low', 1), ('2', 'high', 2), ('1', 'low', 4), (NULL, 'low', 8)
ON CONFLICT (name, mood) DO UPDATE SET n = excluded.n RETURNING n, before;
INSERT INTO entries (code, n) VALUES ('new', 1), ('9', 2), ('8', 0), ('7', 4), ('last', 8)
ON CONFLICT (code) DO UPDATE SET n = excluded.n WHERE excluded.n > 0 RETURNING n, before;
INSERT INTO entries (list, n) VALUES ('{20}', 1) ON CONFLICT (list) DO UPDATE SET n = 3 RETURNING name, n;
INSERT INTO entries (pair, n) VALUES ('(21,)', 1), ('(0,0)', 1) ON CONFLICT (pair) DO UPDATE SET n = 3 RETURNING name, before;
INSERT INTO entries (span, n) VALUES ('[22,)', 1), ('empty', 1) ON CONFLICT (span) DO UPDATE SET n = 3 RETURNING name, before;
INSERT INTO seats VALUES (1000, 5), (1001, 5), (1002, 4), (1003, 4) ON CONFLICT (seat) DO UPDATE SET seat = NULL RETURNING *;
INSERT INTO seats VALUES (highest() + 1, 9), (highest() + 1, 8), (highest() + 1, 900) ON CONFLICT (seat) DO UPDATE SET id = excluded.id RETURNING *;
INSERT INTO seats VALUES (1, 20), (2, 901) ON CONFLICT (seat) DO UPDATE SET seat = 901;
INSERT INTO entries (code, n) VALUES ('30', 1), ('30', 2) ON CONFLICT (code) DO UPDATE SET n = excluded.n;
INSERT INTO seats VALUES (1, 40), (2, 40) ON CONFLICT (seat) DO UPDATE SET seat = seats.seat;
