CREATE EXTENSION hstore;
CREATE TABLE old (id int PRIMARY KEY, word text);
CREATE FUNCTION used(query text, form int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    r record;
BEGIN
    EXECUTE query INTO r;
    CASE form
    WHEN 1 THEN r := jsonb_populate_record(r, '{"f": 1259}'); RETURN 'filled';
    WHEN 2 THEN r := json_populate_record(r, '{"f": 1259}'); RETURN 'filled';
    WHEN 3 THEN r := r #= 'f=>1259'; RETURN 'filled';
    WHEN 4 THEN RETURN r;
    WHEN 5 THEN RETURN r::text;
    WHEN 6 THEN RETURN row_to_json(r.*);
    WHEN 7 THEN RETURN format('%s %s', r, ROW(r));
    WHEN 8 THEN RETURN hstore(r);
    WHEN 9 THEN RETURN to_json(jsonb_populate_record(r, '{"f": 1259}'));
    ELSE RAISE NOTICE '%', r; RETURN '';
    END CASE;
END $$;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN jsonb_populate_record(NEW #= 'word=>x', '{"id": 7}'); END $$;
CREATE TRIGGER stamp BEFORE INSERT ON old FOR EACH ROW EXECUTE FUNCTION stamp();
-- fork
CREATE TABLE made (id int);
INSERT INTO old VALUES (1) RETURNING *;
SELECT used($$SELECT 1 AS f, NULL::text AS g, ROW(2205, 'a', ROW()) AS h, ARRAY[ROW(1), NULL] AS i$$, form) FROM generate_series(1, 10) form;
SELECT used('SELECT NULL::int AS f', 4), used('TABLE made', 4), used('SELECT o FROM old o', 4);
DO $$ DECLARE r record; BEGIN RAISE NOTICE '%', r; END $$;
SELECT * FROM jsonb_populate_record(NULL::record, '{"a": 1}') AS (a int);
SELECT jsonb_populate_record(ROW(1, 2), '{"f1": 3}');
SELECT used($$SELECT 'made'::regclass AS f$$, 1) /* @refused */;
SELECT used($$SELECT NULL::regclass AS f$$, 2) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 3) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 4) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 5) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 6) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 7) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 8) /* @refused */;
SELECT used($$SELECT 'made'::regclass AS f$$, 10) /* @refused */;
SELECT used($$SELECT 'a' AS e, ROW(1, 'made'::regclass) AS f$$, 4) /* @refused */;
SELECT used($$SELECT ARRAY[NULL, ROW(1, 'made'::regclass)] AS f$$, 4) /* @refused */;
SELECT used($$SELECT ARRAY['made'::regclass] AS f$$, 4) /* @refused */;
