CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE SEQUENCE c; CREATE SEQUENCE d MAXVALUE 100; CREATE SEQUENCE e;
CREATE TABLE t (id int PRIMARY KEY);
-- fork
BEGIN;
SELECT setval('a', 500);
/* @b */ SELECT nextval('a');
SELECT currval('a'), nextval('a');
/* @b */ SELECT setval('a', 600, false);
ROLLBACK;
SELECT nextval('a');

BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT setval('b', 500);
/* @b */ SELECT nextval('b');
SELECT currval('b'), nextval('b'), lastval();
SELECT setval('b', 700), setval('a', 700);
SELECT last_value, is_called FROM b;
/* @b */ SELECT nextval('b'), nextval('a');
ROLLBACK;
SELECT nextval('b'), nextval('a');

BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT setval('e', 50, false);
SELECT last_value, is_called FROM e;
INSERT INTO t SELECT nextval('e') FROM generate_series(1, 3);
COMMIT;
BEGIN ISOLATION LEVEL SERIALIZABLE;
ALTER SEQUENCE e RESTART 80;
SELECT setval('e', 90);
SELECT nextval('e');
COMMIT;

-- It waits for a RESTART, which does roll back.
BEGIN;
ALTER SEQUENCE c RESTART 40;
SELECT setval('c', 45);
/* @b @waits */ SELECT setval('c', 20);
ROLLBACK;
/* @b */ SELECT nextval('c');

SELECT setval('d', 101);
BEGIN;
ALTER TABLE t ADD note text;
CREATE SEQUENCE made;
SELECT setval('d', 90), setval('made', 7), nextval('made');
ROLLBACK;
SELECT nextval('d');
