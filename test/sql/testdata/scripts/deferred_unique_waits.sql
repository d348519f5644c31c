CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE INITIALLY DEFERRED);
INSERT INTO seats VALUES (1, 1), (2, 2), (3, 3);
-- fork
-- The check waits for whoever is freeing the value, and the write does not.
BEGIN;
DELETE FROM seats WHERE id = 1;
/* @b */ BEGIN;
/* @b */ SET LOCAL lock_timeout = '20s';
/* @b */ INSERT INTO seats VALUES (11, 1);
/* @b */ SET LOCAL lock_timeout = 0;
/* @b @waits */ COMMIT;
COMMIT;
/* @b */ TABLE seats;

BEGIN;
UPDATE seats SET seat = 9 WHERE id = 2;
/* @b @waits */ INSERT INTO seats VALUES (12, 2);
ROLLBACK;
/* @b */ TABLE seats;

-- Two are left when one of three has gone.
BEGIN;
UPDATE seats SET seat = 9 WHERE id = 3;
/* @b */ BEGIN ISOLATION LEVEL REPEATABLE READ;
/* @b */ INSERT INTO seats VALUES (13, 3), (14, 3);
COMMIT;
/* @b */ COMMIT;
