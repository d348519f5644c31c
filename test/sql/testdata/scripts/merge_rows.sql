-- since 18
-- MERGE takes its rows in the order of its source. The settings keep PostgreSQL's own plan to that order.
CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE NOTICE '% % % % %', TG_WHEN, TG_LEVEL, TG_OP, OLD, NEW;
    RETURN CASE WHEN NEW.note = 'skip' THEN NULL ELSE coalesce(NEW, OLD) END;
END $$;
CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE, note text DEFAULT 'new', twice int GENERATED ALWAYS AS (place * 2) STORED);
INSERT INTO seats SELECT n, n FROM generate_series(1, 9) n;
CREATE TRIGGER first BEFORE INSERT OR UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION say();
CREATE TRIGGER last AFTER INSERT OR UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION say();
CREATE TRIGGER whole AFTER INSERT OR UPDATE OR DELETE ON seats EXECUTE FUNCTION say();
CREATE TABLE tickets (seat int REFERENCES seats ON DELETE CASCADE);
INSERT INTO tickets VALUES (1), (2);
CREATE TABLE changes (id int, n int);
INSERT INTO changes VALUES (4, 3), (3, 2), (20, 1), (21, 4);
CREATE VIEW ordered AS SELECT id FROM changes ORDER BY n;
CREATE VIEW nested AS SELECT id FROM ordered;
CREATE TABLE drawn (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text UNIQUE);
INSERT INTO drawn (name) VALUES ('a');
CREATE PROCEDURE swap(gone int, stays int) LANGUAGE plpgsql SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE done int;
BEGIN
    MERGE INTO seats USING (SELECT * FROM unnest(ARRAY[gone, stays, 0]) WITH ORDINALITY u (id, n) ORDER BY n) s ON s.id = seats.id
    WHEN MATCHED AND s.id = stays THEN UPDATE SET place = gone WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND n > 3 THEN INSERT VALUES (0);
    GET DIAGNOSTICS done = ROW_COUNT;
    RAISE NOTICE '% rows', done;
END $$;
-- fork
SET enable_hashjoin = off;
SET enable_mergejoin = off;
MERGE INTO seats USING (VALUES (1), (2) ORDER BY 1 LIMIT 2) s (id) ON s.id = seats.id
WHEN MATCHED AND s.id = 2 THEN UPDATE SET place = 1 WHEN MATCHED THEN DELETE;
MERGE INTO seats t USING nested s ON s.id = t.id
WHEN MATCHED AND s.id = 4 THEN UPDATE SET place = 3, note = DEFAULT WHEN MATCHED THEN DELETE
WHEN NOT MATCHED AND s.id = 21 THEN INSERT VALUES (s.id, 4) WHEN NOT MATCHED THEN INSERT (id, note) VALUES (s.id, 'skip')
RETURNING merge_action(), *, s::text, t /* ORDER BY */;
CREATE TEMP VIEW shown AS SELECT id FROM (VALUES (6), (30), (5)) v (id) ORDER BY id % 5 DESC, id DESC;
WITH done AS (MERGE INTO seats USING shown ON shown.id = seats.id AND 1 / (seats.id - 100) = 0
    WHEN MATCHED AND place = 5 THEN UPDATE SET (place, note) = (SELECT 60, 'moved') WHEN MATCHED THEN DELETE
    WHEN NOT MATCHED THEN INSERT VALUES (id, 6) RETURNING seats.id)
SELECT array_agg(id) FROM done /* ORDER BY */;
CALL swap(7, 8) /* ORDER BY */;
MERGE INTO seats USING (VALUES (9), (9) ORDER BY 1) s (id) ON s.id = seats.id WHEN MATCHED THEN UPDATE SET note = 'x' WHEN NOT MATCHED THEN INSERT VALUES (s.id);
MERGE INTO seats USING (VALUES (9) ORDER BY 1) s (id) ON s.id = seats.id WHEN MATCHED THEN UPDATE SET twice = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id);
MERGE INTO seats USING (VALUES (40), (9) ORDER BY 1 DESC) s (id) ON s.id = seats.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, 9);
MERGE INTO drawn USING (VALUES ('a'), ('b') ORDER BY 1) s (name) ON s.name = drawn.name
WHEN MATCHED THEN UPDATE SET name = 'c' WHEN NOT MATCHED THEN INSERT VALUES (50, s.name);
MERGE INTO drawn USING (VALUES ('a'), ('b') ORDER BY 1) s (name) ON s.name = drawn.name
WHEN MATCHED THEN UPDATE SET name = 'c' WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (-50, 'a');
MERGE INTO seats USING (SELECT DISTINCT ON (id) * FROM (VALUES (9, 'a'), (9, 'b'), (8, 'c'), (0, 'd')) v (id, note) ORDER BY id, note DESC) s ON s.id = seats.id
WHEN MATCHED THEN UPDATE SET note = s.note WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id);
RESET enable_hashjoin;
RESET enable_mergejoin;
MERGE INTO seats USING (VALUES (2), (4), (41), (NULL)) s (id) ON s.id = seats.id
WHEN NOT MATCHED BY SOURCE AND place > 6 THEN DELETE WHEN MATCHED THEN UPDATE SET note = 'kept'
WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'left' WHEN NOT MATCHED AND s.id > 0 THEN INSERT VALUES (s.id) RETURNING merge_action(), s.id, seats.*;
-- A clause for the rows that only the target has cannot see the source.
CREATE TABLE wanted (id int, note text);
INSERT INTO wanted VALUES (2, 'wanted');
MERGE INTO seats USING wanted s ON s.id = seats.id WHEN MATCHED THEN UPDATE SET note = s.note
WHEN NOT MATCHED BY SOURCE AND id = 4 THEN UPDATE SET note = note || '!' RETURNING s::text, to_json(s), seats.note;
MERGE INTO seats USING wanted s ON s.id = seats.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = s.note;
MERGE INTO seats USING wanted s ON s.id = seats.id WHEN NOT MATCHED BY SOURCE AND id = 4 THEN UPDATE SET note = NULL WHEN NOT MATCHED BY SOURCE AND id = 41 THEN DELETE;
-- Whole rows have their tables' types, whichever way the statement goes.
MERGE INTO seats USING wanted s ON s.id = seats.id WHEN MATCHED THEN UPDATE SET note = concat(pg_typeof(s), pg_typeof(seats))
WHEN NOT MATCHED BY SOURCE AND id = 4 THEN UPDATE SET note = 'left' RETURNING s, s IS NULL, pg_typeof(s)::text, pg_typeof(s.*)::text, pg_typeof(seats)::text, seats.note;
MERGE INTO drawn USING wanted s (n) ON false WHEN NOT MATCHED THEN INSERT (name) VALUES (pg_typeof(s)) RETURNING to_json(s), pg_typeof(s)::text, pg_typeof(drawn)::text, name;
MERGE INTO drawn USING json_populate_record(NULL::wanted, '{"note": "c"}') s ON note = name WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING s, pg_typeof(s)::text;
MERGE INTO drawn USING nested ON nested.id = 3 AND name = 'c' WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING nested, pg_typeof(nested)::text;
MERGE INTO drawn USING (TABLE wanted) s ON name = 'c' WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING s, pg_typeof(s)::text;
CREATE MATERIALIZED VIEW frozen AS TABLE wanted;
MERGE INTO drawn USING frozen s ON name = 'c' WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING s, pg_typeof(s)::text;
CREATE TEMP TABLE staged AS SELECT 1 AS n, 'c' AS word;
MERGE INTO drawn USING staged s ON word = name WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING s, pg_typeof(s)::text, pg_typeof(s.*)::text;
MERGE INTO drawn USING staged n ON word = name WHEN MATCHED THEN UPDATE SET name = 'c' RETURNING n, pg_typeof(n)::text;
-- A table of the branch's own.
CREATE TABLE own (id int PRIMARY KEY, place int UNIQUE);
INSERT INTO own VALUES (1, 1), (2, 2);
MERGE INTO own USING (VALUES (1), (2) ORDER BY 1) s (id) ON s.id = own.id WHEN MATCHED AND s.id = 2 THEN UPDATE SET place = 1 WHEN MATCHED THEN DELETE;
TABLE own;
