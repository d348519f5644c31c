CREATE TABLE t (id int PRIMARY KEY);
CREATE TABLE u (id int PRIMARY KEY);
CREATE TABLE log (id int PRIMARY KEY, n int);
CREATE VIEW v AS SELECT id FROM t;
INSERT INTO t VALUES (1), (2), (3);
INSERT INTO u VALUES (3), (4);
CREATE FUNCTION arms(n int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    said text;
BEGIN
    IF n = (SELECT min(id) FROM t) THEN said := 'if';
    ELSIF EXISTS (SELECT FROM t JOIN u USING (id) WHERE id = n) THEN said := 'elsif';
    ELSEIF n IN (TABLE v) THEN said := 'elseif';
    ELSIF n = 4 THEN said := 'plain';
    ELSE said := 'else';
    END IF;
    CASE WHEN n = (SELECT min(id) FROM t) THEN said := said || ' first';
    WHEN n IN (TABLE u) THEN
        CASE (SELECT id FROM t WHERE id = n) WHEN (SELECT min(id) FROM u), 9 THEN said := said || ' value'; ELSE said := said || ' no value'; END CASE;
    WHEN count(*) > 0 FROM t WHERE id = n THEN
        BEGIN
            said := 1 / (SELECT count(*) FROM u WHERE id = n);
        EXCEPTION WHEN unique_violation THEN said := 'never';
        WHEN division_by_zero THEN
            CASE WHEN n IN (TABLE u) THEN said := 'never'; WHEN n IN (TABLE t) THEN said := said || ' handled'; END CASE;
        END;
    WHEN n = 5 THEN said := said || ' last';
    END CASE;
    RETURN said;
END $$;
CREATE FUNCTION pieces() RETURNS SETOF int8 LANGUAGE plpgsql AS $$
<<body>> DECLARE
    n int8 := (SELECT max(id) FROM t);
    k CONSTANT int NOT NULL DEFAULT (SELECT max(id) FROM u);
    a int[] := ARRAY(SELECT id FROM t ORDER BY 1);
    c CURSOR (low int) FOR SELECT id FROM t WHERE id > low ORDER BY id LIMIT 2;
    d refcursor;
    r t;
BEGIN
    a[(SELECT min(id) FROM t)] := (SELECT max(id) FROM u);
    r.id = (SELECT min(id) FROM u);
    body.n := n + k + r.id + (SELECT count(*) FROM v);
    RETURN NEXT n;
    <<counting>> WHILE n > (SELECT min(id) FROM t) LOOP
        n := n - 1;
        CONTINUE counting WHEN n NOT IN (TABLE u);
        RETURN NEXT n;
        EXIT WHEN n IN (TABLE t);
    END LOOP;
    <<numbers>> FOR i IN REVERSE (SELECT max(id) FROM u)..(SELECT min(id) FROM t) BY (SELECT count(*) FROM u) LOOP RETURN NEXT i; END LOOP numbers;
    <<elements>> FOREACH n IN ARRAY a || ARRAY(SELECT id FROM u ORDER BY 1) LOOP RETURN NEXT n; END LOOP elements;
    <<fetching>> FOR x IN c((SELECT min(id) FROM t)) LOOP RETURN NEXT x.id; END LOOP fetching;
    FOR n IN SELECT id / 2 FROM t ORDER BY 1 DESC FETCH FIRST 1 ROW WITH TIES LOOP RETURN NEXT n; END LOOP;
    FOR n IN VALUES ((SELECT max(id) FROM t)) LOOP RETURN NEXT n; END LOOP;
    FOR n IN EXECUTE 'SELECT id FROM t WHERE id < $1 ORDER BY 1 LIMIT 1 OFFSET 1' USING (SELECT min(id) FROM u) LOOP RETURN NEXT n; END LOOP;
    OPEN c(low := (SELECT min(id) FROM t));
    FETCH ABSOLUTE (SELECT count(*) FROM u) FROM c INTO n;
    RETURN NEXT n;
    OPEN d SCROLL FOR SELECT id FROM t ORDER BY 1 LIMIT 2;
    FETCH LAST FROM d INTO n;
    FETCH PRIOR FROM d INTO n;
    RETURN NEXT n;
    PERFORM FROM t WHERE id = 9 LIMIT 1;
    IF EXISTS (TABLE t) THEN RETURN NEXT found::int; END IF;
    PERFORM (SELECT id FROM t WHERE id = 9);
    RETURN NEXT found::int + (SELECT count(*) FROM t);
    SELECT id INTO STRICT n FROM t ORDER BY id LIMIT 1 OFFSET k - 3 FOR UPDATE SKIP LOCKED;
    RETURN NEXT n;
    ASSERT EXISTS (TABLE t), (SELECT max(id) FROM u);
    RAISE NOTICE '%', (SELECT max(id) FROM t) USING DETAIL = (SELECT max(id) FROM u);
    RETURN QUERY (SELECT id::int8 FROM t ORDER BY 1 LIMIT 1) UNION SELECT id FROM u ORDER BY 1 LIMIT 2;
    RETURN QUERY SELECT id::int8 FROM t ORDER BY 1 LIMIT ALL OFFSET NULL;
END $$;
CREATE FUNCTION writes() RETURNS SETOF int LANGUAGE plpgsql AS $$
DECLARE
    k int;
BEGIN
    INSERT INTO log SELECT id, 0 FROM t;
    GET DIAGNOSTICS k = ROW_COUNT;
    RETURN NEXT k;
    WITH RECURSIVE r AS (SELECT max(id) AS id FROM t UNION SELECT id + 1 FROM r WHERE id < 5) INSERT INTO log SELECT id, 1 FROM r ON CONFLICT (id) DO UPDATE SET n = 2;
    UPDATE log SET n = n + 10 FROM u WHERE u.id = log.id AND u.id = 3 RETURNING n INTO STRICT k;
    RETURN NEXT k;
    DELETE FROM log USING u WHERE u.id = log.id + 9;
    RETURN NEXT found::int;
    FOR k IN DELETE FROM log WHERE id = (SELECT min(id) FROM t) RETURNING id LOOP RETURN NEXT k; END LOOP;
    MERGE INTO log USING u ON u.id = log.id WHEN MATCHED THEN UPDATE SET n = n + 100;
    GET DIAGNOSTICS k = ROW_COUNT;
    RETURN NEXT k;
    RETURN QUERY INSERT INTO log SELECT max(id) + 10, 0 FROM v RETURNING id;
END $$;
CREATE FUNCTION takes() RETURNS int LANGUAGE sql AS 'SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED';
CREATE FUNCTION adds() RETURNS int LANGUAGE sql AS 'INSERT INTO log SELECT max(id) + 20, 0 FROM t RETURNING id';
-- fork
SELECT n, arms(n) FROM generate_series(1, 5) n;
SELECT arms(6);
SELECT array_agg(n) FROM pieces() n;
SELECT array_agg(n) FROM writes() n;
SELECT adds();
TABLE log ORDER BY 1;

BEGIN;
SELECT takes();
/* @b */ SELECT takes();
ROLLBACK;

CREATE TEMP TABLE scratch (id int);
BEGIN;
DO 'BEGIN INSERT INTO scratch TABLE t; UPDATE scratch SET id = 9 WHERE id IN (TABLE u); DELETE FROM scratch WHERE id = (SELECT min(id) FROM t); END';
DO 'BEGIN MERGE INTO scratch USING u ON u.id = scratch.id WHEN NOT MATCHED THEN INSERT VALUES (u.id); END';
TABLE scratch ORDER BY 1;
COMMIT;
