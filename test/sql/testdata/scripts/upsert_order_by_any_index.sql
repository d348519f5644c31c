CREATE TYPE pair AS (a int, b int);
CREATE DOMAIN amount AS numeric(6, 2) NOT NULL CHECK (VALUE >= 0);
CREATE TABLE entries (name varchar(9), code int, list int[] UNIQUE, pair pair, doc json, tags jsonb DEFAULT '{"a": 1}', cost amount DEFAULT 1.5, n int, before int,
    twice int GENERATED ALWAYS AS (2 * n) STORED);
CREATE UNIQUE INDEX ON entries (lower(name));
CREATE UNIQUE INDEX ON entries (code) WHERE code > 0;
INSERT INTO entries (name, code, list, pair, doc, n) SELECT 'e' || g, g, ARRAY[g], ROW(g, g)::pair, '{"a":  1}', 0 FROM generate_series(1, 300) g;
CREATE TABLE parted (id int UNIQUE, n int, before int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parted FOR VALUES FROM (MINVALUE) TO (100);
CREATE TABLE high PARTITION OF parted DEFAULT;
INSERT INTO parted SELECT g, 0 FROM generate_series(1, 300) g;
CREATE TABLE blanks (id int UNIQUE NULLS NOT DISTINCT, n int, before int);
INSERT INTO blanks SELECT nullif(g, 0) FROM generate_series(0, 300) g;
CREATE TABLE paths (id int[] PRIMARY KEY, n int, before int);
INSERT INTO paths SELECT ARRAY[g], 0 FROM generate_series(1, 300) g;
CREATE TABLE log (place int PRIMARY KEY, line text);
ANALYZE;
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT sum(n) FROM '' || TG_ARGV[0] INTO NEW.before; RETURN NEW; END';
CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log SELECT count(*), concat(TG_NAME, OLD, NEW) FROM log; RETURN NULL; END';
CREATE FUNCTION code_of(e entries) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN e.code; END';
CREATE FUNCTION post(name text, n int) RETURNS SETOF int LANGUAGE plpgsql AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY INSERT INTO entries AS e (name, n) VALUES (post.name, post.n), (post.name || '+', 1)
    ON CONFLICT (lower(name)) DO UPDATE SET n = e.n + post.n RETURNING e.before;
END $$;
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON entries FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION total('entries');
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON parted FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION total('parted');
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON blanks FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION total('blanks');
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON paths FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION total('paths');
CREATE TRIGGER written AFTER INSERT OR UPDATE ON entries FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION logged();
CREATE TRIGGER priced AFTER UPDATE OF cost ON entries FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION logged();
CREATE TRIGGER ended AFTER UPDATE ON entries EXECUTE FUNCTION logged();
-- fork
INSERT INTO entries (name, n) VALUES ('E2', 1), ('new', 2), ('E1', 4), (NULL, 8) ON CONFLICT (lower(name)) DO UPDATE SET n = excluded.n RETURNING *, xmax = 0;
INSERT INTO entries (code, n) VALUES (1000, 1), (9, 2), (8, 0), (7, 4), (-1, 8)
ON CONFLICT (code) WHERE code > 0 DO UPDATE SET n = entries.n + excluded.n, cost = 1.234 WHERE excluded.n > entries.n RETURNING *;
INSERT INTO entries AS e (list, n) VALUES ('{20}', 1), ('{20}', 2), ('{9}', 3)
ON CONFLICT (list) DO UPDATE SET (list, n) = (SELECT NULL::int[], code_of(e)), cost = DEFAULT, doc = row_to_json(e) WHERE 100 / e.code > 0 RETURNING *;
INSERT INTO entries (name) VALUES ('e30'), ('other') ON CONFLICT (lower(name)) DO UPDATE SET n = public.entries.code WHERE random() < 2 RETURNING n, before;
INSERT INTO entries (name) VALUES ('e31'), ('e32') ON CONFLICT (lower(name)) DO UPDATE SET n = 1 WHERE EXISTS (SELECT FROM parted WHERE id = entries.code * 9 + 20) RETURNING name;
INSERT INTO entries (name) VALUES ('alone') ON CONFLICT (lower(name)) DO UPDATE SET n = 1 / (random() * 0)::int RETURNING name;
SELECT post('e33', 5);
INSERT INTO parted VALUES (200, 1), (1000, 2), (5, 4), (-5, 8) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING *;
INSERT INTO low VALUES (6, 1), (-6, 2) ON CONFLICT (id) DO UPDATE SET n = low.n + excluded.n RETURNING *;
INSERT INTO blanks VALUES (NULL, 1), (1000, 2), (5, 4), (-5, 8) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING *;
INSERT INTO paths VALUES ('{2}', 1), ('{}', 2), ('{1}', 4), ('{1,2}', 8) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING *;

-- Each fails.
INSERT INTO entries (name) VALUES ('e40'), ('E40') ON CONFLICT (lower(name)) DO UPDATE SET n = 1;
INSERT INTO entries (name) VALUES ('twin'), ('TWIN') ON CONFLICT (lower(name)) DO UPDATE SET n = 1;
INSERT INTO paths VALUES ('{3}'), ('{3}') ON CONFLICT (id) DO UPDATE SET n = 1;
INSERT INTO entries (name) VALUES ('e40') ON CONFLICT (lower(name)) DO UPDATE SET name = 'far too long';
INSERT INTO entries (name) VALUES ('e40') ON CONFLICT (lower(name)) DO UPDATE SET cost = -1;
INSERT INTO entries (name) VALUES ('e40') ON CONFLICT (lower(name)) DO UPDATE SET code = 41;
INSERT INTO entries (name) VALUES ('e40') ON CONFLICT (lower(name)) DO UPDATE SET n = n + 1;

-- The rest of a value is kept.
INSERT INTO entries (name, n) VALUES ('e51', 1), ('first', 1), ('e50', 1)
ON CONFLICT (lower(name)) DO UPDATE SET list[2] = 7, (pair.b, n) = (SELECT 0, 3), list[3:4] = '{8,9}', tags['b'] = to_jsonb(entries.list) RETURNING *;

-- One that has waited updates what the other has left.
BEGIN;
UPDATE parted SET n = 100 WHERE id = 60;
/* @b @waits */ INSERT INTO parted VALUES (60, 1), (2000, 1) ON CONFLICT (id) DO UPDATE SET n = parted.n + 1 RETURNING id, n;
COMMIT;
BEGIN;
UPDATE paths SET n = 100 WHERE id = '{60}';
/* @b @waits */ INSERT INTO paths VALUES ('{60}', 1), ('{2000}', 1) ON CONFLICT (id) DO UPDATE SET n = paths.n + 1 RETURNING id, n;
COMMIT;

ALTER TABLE blanks ADD tag text;
UPDATE blanks SET tag = id;
CREATE UNIQUE INDEX ON blanks (tag COLLATE "C");
INSERT INTO blanks (id, n, tag) VALUES (0, 1, '7'), (3000, 2, 'new') ON CONFLICT (tag) DO UPDATE SET n = excluded.n RETURNING *;
CREATE TABLE own (id int PRIMARY KEY, n int, before int, number int GENERATED ALWAYS AS IDENTITY);
INSERT INTO own SELECT g, 0 FROM generate_series(1, 300) g;
CREATE TRIGGER total BEFORE INSERT OR UPDATE ON own FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION total('own');
INSERT INTO own SELECT g * 7 % 400, 1 FROM generate_series(1, 100) g ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING *;
