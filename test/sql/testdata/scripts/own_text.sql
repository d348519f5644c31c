CREATE TABLE t (id int PRIMARY KEY, note text);
CREATE TABLE audit (statement text PRIMARY KEY);
CREATE TABLE named (id int PRIMARY KEY, r regclass);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION find(name text) RETURNS regclass LANGUAGE plpgsql AS $$ DECLARE found_one regclass := name; BEGIN found_one := name; RETURN name; END $$;
CREATE FUNCTION find_sql(name text) RETURNS regclass LANGUAGE sql AS 'SELECT name';
CREATE FUNCTION give(OUT r regclass) LANGUAGE plpgsql AS $$ BEGIN r := 1259; END $$;
-- fork
INSERT INTO t VALUES (1, 'one');
UPDATE t SET note = 'two' WHERE id = 1;
SELECT current_query() FROM t WHERE id = 1;
SELECT * FROM audit ORDER BY 1;
-- A routine's conversions find the branch's own objects.
CREATE TABLE made (id int PRIMARY KEY);
SELECT find('made'), find_sql('made');
DO $$ DECLARE v named.r%TYPE; l regclass[] := '{made}'; BEGIN SELECT oid INTO v FROM pg_class WHERE relname = 'made'; RAISE NOTICE '% %', v, l[1]; END $$;
SELECT give() /* @refused */;
DO $$ DECLARE n named; BEGIN n.id := 1; n.r := 1259; END $$ /* @refused */;
DO $$ DECLARE n named; BEGIN SELECT 1, 1259 INTO n; END $$ /* @refused */;
-- Errors that PostgreSQL would not see in the translation.
SELECT * FROM t TABLESAMPLE BERNOULLI (101);
SELECT * FROM named TABLESAMPLE SYSTEM (-1);
SELECT * FROM t TABLESAMPLE SYSTEM (NULL);
WITH RECURSIVE s AS (SELECT 1 AS id) MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE;
