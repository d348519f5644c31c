CREATE TABLE hits (id int PRIMARY KEY, n int);
INSERT INTO hits VALUES (1, 0), (2, 0);
CREATE FUNCTION said(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', n; RETURN n; END';
-- fork
-- Each row has a version that the fork cannot see, for which no condition may run.
UPDATE hits SET n = 1;
INSERT INTO hits VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 2 WHERE said(7) > 0;
INSERT INTO hits VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET n = 3 WHERE said(hits.n) > 0;
INSERT INTO hits VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = 4 WHERE hits.n >= 0 AND said(excluded.n) > 0;
MERGE INTO hits USING (VALUES (1)) s (id) ON hits.id = s.id WHEN MATCHED AND said(8) > 0 THEN UPDATE SET n = 5;
