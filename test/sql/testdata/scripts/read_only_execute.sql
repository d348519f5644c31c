CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t SELECT generate_series(1, 9);
CREATE FUNCTION next_two(c refcursor, padding int) RETURNS SETOF int8 LANGUAGE plpgsql AS $$
DECLARE x int;
BEGIN
    FOR i IN 1..2 LOOP
        FETCH c INTO x;
        RETURN QUERY EXECUTE format('SELECT sum(id) + length(%L) FROM t WHERE id <= %s', repeat(E'é\t\\\n', padding), x);
    END LOOP;
END $$;
-- fork
-- Code that has moved a cursor waits for each new text's translation, which its snapshot is too old to show.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id;
SELECT next_two('c', 0);
/* @b */ BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
/* @b */ DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id DESC;
/* @b */ SELECT next_two('c', 1);
SELECT next_two('c', 20000);
FETCH c;
COMMIT;
/* @b */ FETCH c;
/* @b */ COMMIT;
