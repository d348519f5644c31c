-- What a program can learn of where it is: the stack, the context of an error, and the type of a row.
CREATE SCHEMA app;
CREATE TABLE item (id int PRIMARY KEY, n int CHECK (n < 100), note text);
CREATE TABLE app."Loose one" (n int);
CREATE TABLE seen (at text);
CREATE VIEW small AS SELECT id, n FROM item WHERE n < 10;
CREATE TYPE pair AS (a int, b text);
INSERT INTO item VALUES (1, 1, 'one'), (2, 0, 'two');
INSERT INTO app."Loose one" VALUES (1);

CREATE FUNCTION stack() RETURNS text LANGUAGE plpgsql AS $$
DECLARE s text;
BEGIN
    GET DIAGNOSTICS s = PG_CONTEXT;
    RETURN s;
END $$;
CREATE FUNCTION app.stack_of(r item, p pair, VARIADIC more app."Loose one"[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE s text; c int;
BEGIN
    GET CURRENT DIAGNOSTICS c := ROW_COUNT, s := PG_CONTEXT;
    RETURN s || stack();
END $$;
CREATE FUNCTION by_sql() RETURNS text LANGUAGE sql AS $$ SELECT 1; SELECT stack() FROM item WHERE id = 1 $$;
CREATE FUNCTION by_each(how text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE s text; r record;
BEGIN
    IF how = 'select' THEN
        SELECT stack()
          INTO s FROM item WHERE id = 1;
    ELSIF how = 'assign' THEN
        s := stack() || (SELECT note FROM item WHERE id = 1);
    ELSIF how = 'execute' THEN
        EXECUTE 'SELECT stack() FROM item WHERE id = 1' INTO s;
    ELSIF how = 'loop' THEN
        FOR r IN SELECT stack() AS s FROM item WHERE id = 1 LOOP s := r.s; END LOOP;
    ELSE
        RETURN by_sql();
    END IF;
    RETURN s;
END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO seen VALUES (stack() || ' ' || pg_typeof(NEW));
    IF NEW.n = 13 THEN RAISE 'unlucky'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER note BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION caught(v int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE s text;
BEGIN
    UPDATE item SET n = v WHERE id = 1;
    RETURN 1 / (v - 5);
EXCEPTION WHEN OTHERS THEN
    GET STACKED DIAGNOSTICS s = PG_EXCEPTION_CONTEXT;
    RETURN SQLERRM || ': ' || s;
END $$;
CREATE FUNCTION app.divide(r item) RETURNS int LANGUAGE plpgsql AS $$
DECLARE q int;
BEGIN
    IF r.id = 1 THEN
        q := 1 / (SELECT n FROM item WHERE id = 2);
    END IF;
    RETURN 1 / (SELECT n FROM item WHERE id = 2);
END $$;
CREATE FUNCTION divide_in_sql() RETURNS int LANGUAGE sql AS $$ SELECT 1; SELECT 1 / n FROM item WHERE id = 2 $$;
CREATE FUNCTION type_of(v anyelement) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN pg_typeof(v); END $$;
CREATE FUNCTION row_types() RETURNS text LANGUAGE plpgsql AS $$
DECLARE r item; s item%ROWTYPE;
BEGIN
    RETURN format('%s %s %s', pg_typeof(r), pg_typeof(s), pg_typeof(r) = 'item'::regtype);
END $$;
CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item) PARTITION BY RANGE (id);
CREATE TABLE part_low PARTITION OF part FOR VALUES FROM (0) TO (10);
INSERT INTO part VALUES (1, 1);
CREATE FUNCTION said(statement text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE m text; d text; h text; t text; s text; c text; y text;
BEGIN
    EXECUTE statement;
    RETURN 'fine';
EXCEPTION WHEN OTHERS THEN
    GET STACKED DIAGNOSTICS m = MESSAGE_TEXT, d = PG_EXCEPTION_DETAIL, h = PG_EXCEPTION_HINT, t = TABLE_NAME, s = SCHEMA_NAME,
        c = CONSTRAINT_NAME, y = PG_DATATYPE_NAME;
    RETURN concat_ws('|', SQLERRM, m, d, h, t, s, c, y);
END $$;
-- fork
SELECT stack();
SELECT app.stack_of(i, (1, 'a'), l) FROM item i, app."Loose one" l WHERE id = 1;
SELECT by_sql();
SELECT by_each('select');
SELECT by_each('assign');
SELECT by_each('execute');
SELECT by_each('loop');
SELECT by_each('sql');
DO $$ BEGIN INSERT INTO seen VALUES (stack()); END $$;
UPDATE item SET n = 2 WHERE id = 1;
SELECT caught(13);
SELECT caught(5);
SELECT caught(100);
TABLE seen;
UPDATE item SET n = 13 WHERE id = 1 /* @context */;
SELECT app.divide(i) FROM item i WHERE id = 1 /* @context */;
SELECT app.divide(i) FROM item i WHERE id = 2 /* @context */;
SELECT divide_in_sql() /* @context */;
DO $$ BEGIN PERFORM 1 / n
    FROM item; END $$ /* @context */;
DO $$ BEGIN EXECUTE 'SELECT 1 / n FROM item'; END $$ /* @context */;
SELECT pg_typeof(i), pg_typeof(ARRAY[i]), pg_typeof(i)::text, pg_typeof(i) = 'item'::regtype, format_type(pg_typeof(i), NULL) FROM item i WHERE id = 1;
SELECT pg_typeof(l), pg_typeof(l.*)::text FROM app."Loose one" l;
SELECT pg_typeof(s), pg_typeof(NULL::item), pg_typeof((1, 'a')::pair), pg_typeof(ROW(1)) FROM small s WHERE id = 1;
SELECT type_of(i), row_types() FROM item i WHERE id = 1;
SELECT pg_typeof(q), pg_typeof(q.i) FROM (SELECT i FROM item i) q;
CREATE TABLE made (id int);
INSERT INTO made VALUES (1) RETURNING pg_typeof(made);
SELECT pg_typeof(m), type_of(m), pg_typeof(m) = 'made'::regtype FROM made m;
CREATE FUNCTION app.made_here(m made) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN stack(); END $$;
SELECT app.made_here(m) FROM made m;
SET search_path = app, public;
SELECT pg_typeof(l) FROM "Loose one" l;
RESET search_path;
SELECT pg_typeof(p), (SELECT pg_typeof(q) FROM part q) FROM part_low p;
SELECT said('SELECT i + 1 FROM item i');
SELECT said('SELECT i::int FROM item i');
SELECT said('SELECT stack(i) FROM item i');
SELECT said('INSERT INTO item (absent) VALUES (1)');
SELECT said('UPDATE item SET absent = 1');
SELECT said('INSERT INTO item VALUES (1)');
SELECT said('INSERT INTO item VALUES (NULL)');
SELECT said('SELECT ''(1)''::item');
SELECT said('SELECT note FROM item GROUP BY n');
SELECT i + 1 FROM item i /* @message */;
SELECT stack(i) FROM item i /* @message */;
SELECT (i).absent FROM item i /* @message */;
SELECT l::int FROM app."Loose one" l /* @message */;
INSERT INTO small (absent) VALUES (1) /* @message */;
INSERT INTO part VALUES (2, 9) /* @context */;
SELECT '{"a": x}'::text::jsonb /* @context */;
