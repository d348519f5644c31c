CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT generate_series(1, 400), 0;
-- fork
-- Whoever holds a lock goes ahead of those who wait for it.
BEGIN;
LOCK t;
/* @b */ BEGIN;
/* @b @waits */ LOCK t;
SELECT n FROM t WHERE id = 1;
UPDATE t SET n = n + 1 WHERE id = 1;
COMMIT;
/* @b */ COMMIT;

BEGIN;
UPDATE t SET n = n + 1 WHERE id = 1;
/* @b @waits */ UPDATE t SET n = n * 2 WHERE id = 1;
SELECT n FROM t WHERE id = 1 FOR SHARE SKIP LOCKED;
COMMIT;
/* @b */ SELECT;

BEGIN;
SELECT n FROM t WHERE id = 1 FOR SHARE;
/* @b @waits */ UPDATE t SET n = n * 2 WHERE id = 1;
SELECT n FROM t WHERE id = 1 FOR UPDATE NOWAIT;
COMMIT;
/* @b */ SELECT;

-- The same once its locks have spilled.
BEGIN;
SELECT count(*) FROM (SELECT FROM t ORDER BY id FOR SHARE) locked;
/* @b @waits */ UPDATE t SET n = n * 2 WHERE id = 1;
SELECT n FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED;
COMMIT;
/* @b */ SELECT;

-- Another sharer still keeps it out.
BEGIN;
SELECT n FROM t WHERE id = 1 FOR SHARE;
/* @b */ BEGIN;
/* @b */ SELECT n FROM t WHERE id = 1 FOR SHARE;
SELECT n FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED;
COMMIT;
/* @b */ COMMIT;

BEGIN;
INSERT INTO t VALUES (-1, 0);
/* @b */ BEGIN;
/* @b @waits */ LOCK t IN SHARE MODE;
LOCK t IN SHARE MODE;
COMMIT;
/* @b */ COMMIT;

BEGIN;
INSERT INTO t VALUES (-2, 0);
/* @b */ BEGIN;
/* @b @waits */ LOCK t IN EXCLUSIVE MODE;
SELECT n FROM t WHERE id = 1 FOR SHARE;
COMMIT;
/* @b */ COMMIT;

BEGIN;
INSERT INTO t VALUES (-3, 0);
/* @b */ BEGIN;
/* @b @waits */ LOCK t;
SELECT sum(n) FROM t;
COMMIT;
/* @b */ COMMIT;

BEGIN;
INSERT INTO t VALUES (-4, 0);
/* @b */ BEGIN;
/* @b @waits */ LOCK t IN SHARE MODE;
LOCK t IN SHARE ROW EXCLUSIVE MODE;
LOCK t;
COMMIT;
/* @b */ COMMIT;
