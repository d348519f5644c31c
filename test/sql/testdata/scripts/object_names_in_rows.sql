CREATE TABLE old (id int PRIMARY KEY);
CREATE TABLE named (id int PRIMARY KEY, r regclass);
CREATE FUNCTION listed(OUT r regclass, OUT n int) RETURNS SETOF record LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 'made'::regclass, 1; END $$;
CREATE FUNCTION either(a anyelement, n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT s::text FROM (SELECT coalesce(nullif(a, a), n)) s); END $$;
CREATE FUNCTION beside(query text, form int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    r record;
BEGIN
    EXECUTE query INTO r;
    CASE form
    WHEN 1 THEN RETURN (SELECT s::text FROM (SELECT CASE WHEN false THEN r.f ELSE 1259 END) s);
    WHEN 2 THEN RETURN (SELECT max(s::text) FROM (SELECT r.f UNION ALL SELECT 1259) s);
    WHEN 3 THEN RETURN (SELECT max(s::text) FROM (SELECT * FROM (SELECT r.f) a UNION ALL SELECT 1259) s);
    WHEN 4 THEN RETURN (SELECT s::text FROM (SELECT array_append(ARRAY[r.f], 1259)) s);
    WHEN 5 THEN r.f := 1259; RETURN r;
    WHEN 6 THEN RETURN (SELECT max(s::text) FROM (VALUES (r.f), (1259)) s);
    ELSE RAISE NOTICE '%', r.f; RETURN '';
    END CASE;
END $$;
DO $$ BEGIN EXECUTE replace(pg_get_functiondef('beside'::regproc), 'beside', 'beside_number'); END $$; -- a plan keeps its types
-- fork
ALTER TABLE old RENAME TO renamed;
CREATE TABLE made (id int);
INSERT INTO named VALUES (1, 'made'), (2, 'renamed') RETURNING *;
UPDATE named SET id = id + 2 RETURNING named.*, id;
INSERT INTO renamed VALUES (3);
UPDATE renamed SET id = 5 FROM (VALUES (3)) v (n) WHERE id = n RETURNING *, 'made'::regclass;
SELECT * FROM listed();
SELECT (listed()).*;
SELECT n::text, to_jsonb(n), row_to_json(n.*) FROM named n;
SELECT json_agg(n ORDER BY id) FROM named n;
SELECT json_agg(s) FROM (SELECT * FROM named ORDER BY id) s;
SELECT n::text FROM renamed FULL JOIN named n USING (id) UNION ALL SELECT n::text FROM (SELECT) one LEFT JOIN named n ON false;
COPY (SELECT n FROM named n) TO STDOUT;
COPY (SELECT * FROM (SELECT n FROM named n) s) TO STDOUT;
COPY named TO STDOUT;
SELECT array_agg(n) FROM named n /* @refused */;
DELETE FROM named RETURNING *;
-- Where its type shows only at run time, it is refused, and other types are not.
SELECT either(1, 2), either(1.5, 2);
SELECT either('made'::regclass, 1259) /* @refused */;
SELECT beside_number('SELECT 1 AS f', form) FROM generate_series(1, 7) form;
SELECT beside('SELECT ''made''::regclass AS f', 1) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 2) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 3) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 4) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 5) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 6) /* @refused */;
SELECT beside('SELECT ''made''::regclass AS f', 7) /* @refused */;
DO $$ BEGIN CREATE TEMP TABLE held (r regclass); INSERT INTO held VALUES (1259); END $$ /* @refused */;
DO $$ BEGIN CREATE TEMP TABLE plain (n int); INSERT INTO plain VALUES (1259); RAISE NOTICE '%', (SELECT max(n) FROM (TABLE plain UNION SELECT 1) s); DROP TABLE plain; END $$;
