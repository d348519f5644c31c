CREATE TABLE parent (id int PRIMARY KEY, code text UNIQUE);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent INITIALLY DEFERRED, n int);
CREATE TABLE coded (code text REFERENCES parent (code) DEFERRABLE);
INSERT INTO parent SELECT i, i FROM generate_series(1, 300) i;
-- fork
-- A deferred key locks no parent until it is checked: for one row, in place, and for sets.
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO child VALUES (0, 1), (-1, NULL);
UPDATE child SET parent = 2 WHERE id = 0;
INSERT INTO child SELECT i, i FROM generate_series(1, 200) i;
UPDATE child SET parent = parent + 50;
INSERT INTO coded SELECT generate_series(1, 200);
/* @b */ SELECT count(*) FROM (SELECT FROM parent FOR UPDATE SKIP LOCKED) free;
SET CONSTRAINTS coded_code_fkey IMMEDIATE;
/* @b */ SELECT count(*) FROM (SELECT FROM parent FOR UPDATE SKIP LOCKED) free;
SET CONSTRAINTS ALL IMMEDIATE;
/* @b */ SELECT count(*) FROM (SELECT FROM parent FOR UPDATE SKIP LOCKED) free;
COMMIT;

-- So the parent can go meanwhile, and the commit fails.
BEGIN;
INSERT INTO child VALUES (1000, 300);
/* @b */ DELETE FROM parent WHERE id = 300;
/* @detail */ COMMIT;
BEGIN;
INSERT INTO child SELECT 1000 + i, i FROM generate_series(1, 299) i;
/* @b */ BEGIN;
/* @b */ DELETE FROM parent WHERE id = 299;
/* @waits */ COMMIT;
/* @b */ COMMIT;
BEGIN ISOLATION LEVEL REPEATABLE READ;
INSERT INTO child SELECT 1000 + i, i FROM generate_series(1, 298) i;
/* @b */ DELETE FROM parent WHERE id = 298;
COMMIT;

-- A child that has gone needs no parent, and one that is stored may get it later.
BEGIN;
INSERT INTO child SELECT 2000 + i, i FROM generate_series(1, 400) i;
DELETE FROM child WHERE parent > 350;
INSERT INTO parent SELECT generate_series(298, 350);
COMMIT;

-- The parent's table may change before the check.
BEGIN;
INSERT INTO child SELECT 3000 + i, i FROM generate_series(1, 100) i;
ALTER TABLE parent ADD drawn float DEFAULT random() * 0;
ALTER TABLE parent RENAME TO elder;
COMMIT;
