CREATE TABLE t (id int PRIMARY KEY);
CREATE TABLE visits (id int PRIMARY KEY);
CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t;
CREATE UNIQUE INDEX ON m (count);
CREATE VIEW v AS TABLE m;
CREATE FUNCTION total() RETURNS int8 LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE m); END';
-- fork
-- A refresh waits for a reader, who may go on to write.
INSERT INTO t VALUES (1);
BEGIN;
TABLE m;
/* @b @waits */ REFRESH MATERIALIZED VIEW m;
INSERT INTO visits VALUES (2);
TABLE m;
COMMIT;
/* @b */ TABLE m;

-- Each kind of reader waits for a refresh, and gets the new rows.
BEGIN;
INSERT INTO t VALUES (3);
REFRESH MATERIALIZED VIEW m;
/* @b @waits */ TABLE v;
COMMIT;
/* @b */ BEGIN;
/* @b */ TABLE visits;
BEGIN;
INSERT INTO t VALUES (4);
REFRESH MATERIALIZED VIEW m;
/* @b @waits */ SELECT total();
COMMIT;
/* @b */ COMMIT;
/* @b */ BEGIN;
/* @b */ TABLE visits;
/* @b */ NOTIFY nobody;
BEGIN;
INSERT INTO t VALUES (5);
REFRESH MATERIALIZED VIEW m;
/* @b @waits */ DECLARE c CURSOR FOR TABLE m;
COMMIT;
/* @b */ FETCH c;
/* @b */ COMMIT;

-- A migration's refresh waits too.
BEGIN;
TABLE m;
/* @b */ BEGIN;
/* @b */ ALTER TABLE t ADD note text;
/* @b */ INSERT INTO t VALUES (6);
/* @b @waits */ REFRESH MATERIALIZED VIEW m;
TABLE m;
COMMIT;
/* @b */ COMMIT;

-- A concurrent one does not.
BEGIN;
TABLE m;
/* @b */ INSERT INTO t VALUES (7);
/* @b */ REFRESH MATERIALIZED VIEW CONCURRENTLY m;
TABLE m;
COMMIT;
