CREATE TABLE versions (n int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE);
INSERT INTO t SELECT generate_series(1, 400), 0;
INSERT INTO child VALUES (1, 1), (2, 2);
-- fork
-- A migration tool locks its list of versions on one connection, and migrates on another.
BEGIN;
LOCK versions IN SHARE UPDATE EXCLUSIVE MODE;
TABLE versions;
/* @b */ SET lock_timeout = '20s';
/* @b */ BEGIN;
/* @b */ CREATE TABLE u (id int PRIMARY KEY, t int REFERENCES t);
/* @b */ ALTER TABLE t ADD note text;
/* @b */ INSERT INTO versions VALUES (1);
/* @b */ COMMIT;
TABLE versions;
COMMIT;

BEGIN;
LOCK versions IN EXCLUSIVE MODE;
/* @b */ CREATE INDEX ON t (n);
INSERT INTO versions VALUES (2), (3);
COMMIT;

-- A change of the locked table itself waits, and so does a key that refers to it.
BEGIN;
LOCK versions IN ROW EXCLUSIVE MODE;
/* @b @waits */ CREATE INDEX ON versions ((n + 1));
INSERT INTO versions VALUES (4);
COMMIT;
/* @b */ SELECT;
BEGIN;
LOCK versions IN SHARE MODE;
/* @b @waits */ ALTER TABLE u ADD FOREIGN KEY (id) REFERENCES versions;
COMMIT;
/* @b */ SELECT;
BEGIN;
LOCK versions IN SHARE MODE;
/* @b @waits */ ALTER TABLE versions ADD CHECK (n < 5);
INSERT INTO versions VALUES (5);
COMMIT;
/* @b */ SELECT;

-- A migration's writes still heed the lock, a cascade too.
BEGIN;
LOCK child IN SHARE MODE;
/* @b */ BEGIN;
/* @b */ ALTER TABLE u ADD note text;
/* @b @waits */ DELETE FROM t WHERE id = 1;
TABLE child;
COMMIT;
/* @b */ COMMIT;

-- Each locks its own table, and changes it.
BEGIN;
LOCK t IN SHARE MODE;
/* @b */ BEGIN;
/* @b */ LOCK versions;
CREATE INDEX ON t (n, id);
COMMIT;
/* @b */ ALTER TABLE versions ADD note text;
/* @b */ UPDATE versions SET note = n;
/* @b */ COMMIT;
