CREATE TABLE hits (page text UNIQUE, code text, n int, doc json);
CREATE UNIQUE INDEX ON hits (lower(code)) WHERE n >= 0;
INSERT INTO hits VALUES ('old', 'A', 1, '{}'), (NULL, 'B', 1, NULL);
CREATE TABLE blanks (a int, b int, n int, UNIQUE NULLS NOT DISTINCT (a, b));
INSERT INTO blanks VALUES (NULL, NULL, NULL), (1, NULL, 1);
-- fork
INSERT INTO hits VALUES ('old', NULL, 1), ('new', 'C', 1) ON CONFLICT (page) DO UPDATE SET n = hits.n + 1;
BEGIN;
INSERT INTO hits VALUES (NULL, 'b', 1), (NULL, 'c', 1) ON CONFLICT (lower(code)) WHERE n >= 0 DO UPDATE SET n = hits.n + 1;
INSERT INTO hits VALUES (NULL, 'b', 1) ON CONFLICT (lower(code)) WHERE n >= 0 DO UPDATE SET n = hits.n;
INSERT INTO hits VALUES (NULL, 'b', 1) ON CONFLICT (lower(code)) WHERE n >= 0 DO UPDATE SET n = hits.n + 1;
COMMIT;
INSERT INTO hits VALUES ('old', NULL, 1), ('old', NULL, 2) ON CONFLICT (page) DO UPDATE SET n = hits.n + 1;
INSERT INTO blanks VALUES (NULL, NULL, 5), (1, NULL, 6) ON CONFLICT (a, b) DO UPDATE SET n = excluded.n RETURNING *;

BEGIN;
INSERT INTO hits VALUES ('raced', NULL, 1);
/* @b @waits */ INSERT INTO hits VALUES ('raced', NULL, 1) ON CONFLICT (page) DO UPDATE SET n = hits.n + 1 RETURNING n;
COMMIT;
/* @b */ BEGIN ISOLATION LEVEL REPEATABLE READ;
/* @b */ SELECT count(*) FROM hits;
UPDATE hits SET n = 10 WHERE page = 'raced';
/* @b */ INSERT INTO hits VALUES ('raced', NULL, 1) ON CONFLICT (page) DO UPDATE SET n = hits.n + 1;
/* @b */ ROLLBACK;
SELECT page, code, n FROM hits ORDER BY page;
