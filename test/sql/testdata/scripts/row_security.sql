DO $$ BEGIN
    IF to_regrole('rls_shop') IS NULL THEN
        CREATE ROLE rls_shop;
        CREATE ROLE rls_keeper;
        CREATE ROLE rls_deputy IN ROLE rls_keeper;
        CREATE ROLE rls_auditor BYPASSRLS;
    END IF;
END $$;
GRANT ALL ON SCHEMA public TO PUBLIC;
CREATE TABLE notes (id int PRIMARY KEY, tenant text);
CREATE TABLE tags (id int PRIMARY KEY, note int REFERENCES notes);
CREATE TABLE journal (id int PRIMARY KEY, seen bigint);
CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF sales FOR VALUES FROM (0) TO (10);
CREATE TABLE folders (id int PRIMARY KEY);
CREATE TABLE sheets (id int PRIMARY KEY, folder int REFERENCES folders ON DELETE CASCADE);
INSERT INTO notes VALUES (1, 'north'), (2, 'south');
INSERT INTO sales VALUES (1);
INSERT INTO folders VALUES (1), (2);
INSERT INTO sheets VALUES (1, 1), (2, NULL);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY, OWNER TO rls_keeper;
ALTER TABLE early ENABLE ROW LEVEL SECURITY;
ALTER TABLE sheets OWNER TO rls_shop;
CREATE POLICY own ON notes USING (tenant = 'north');

CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM notes);
CREATE VIEW shops AS TABLE notes;
CREATE VIEW above_shops AS TABLE shops;
CREATE VIEW deputys AS TABLE notes;
CREATE VIEW auditors AS TABLE notes;
CREATE VIEW invokers WITH (security_invoker) AS TABLE notes;
CREATE VIEW above_invokers AS TABLE invokers;
CREATE VIEW above_deputys AS TABLE deputys;
CREATE VIEW counted AS SELECT count_notes();
CREATE VIEW all_sales AS TABLE sales;
CREATE VIEW early_sales AS TABLE early;
CREATE MATERIALIZED VIEW kept AS TABLE notes;
CREATE MATERIALIZED VIEW kept_count AS SELECT count_notes();
CREATE MATERIALIZED VIEW kept_deputys AS TABLE deputys;

CREATE FUNCTION note_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', count_notes(); RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER counts BEFORE INSERT ON journal FOR EACH ROW EXECUTE FUNCTION note_count();
CREATE TRIGGER counts BEFORE DELETE ON sheets FOR EACH ROW EXECUTE FUNCTION note_count();
CREATE FUNCTION deputy_counts() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN count_notes();
CREATE FUNCTION shop_deletes() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM notes WHERE id = 2';
CREATE FUNCTION shop_does(what text) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    CASE what
    WHEN 'read' THEN RETURN (SELECT count(*) FROM notes);
    WHEN 'call' THEN RETURN count_notes();
    WHEN 'invoker' THEN RETURN (SELECT count(*) FROM above_invokers);
    WHEN 'function in a view' THEN RETURN (TABLE counted);
    WHEN 'fire' THEN INSERT INTO journal VALUES (1);
    WHEN 'ask' THEN RETURN row_security_active('notes')::int;
    WHEN 'other definer' THEN RETURN deputy_counts();
    WHEN 'other view' THEN RETURN (SELECT count(*) FROM deputys);
    WHEN 'refer' THEN INSERT INTO tags VALUES (1, 2);
    END CASE;
    RETURN 0;
END $$;
CREATE FUNCTION shop_runs(query text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN EXECUTE query; END $$;
CREATE FUNCTION caller_runs(query text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE query; END $$;
CREATE FUNCTION shop_fires() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN DELETE FROM notes WHERE id = 2; RETURN NULL; END $$;
CREATE TRIGGER fires AFTER INSERT ON folders EXECUTE FUNCTION shop_fires();

CREATE FUNCTION shop_counts() RETURNS bigint LANGUAGE sql RETURN count_notes();
CREATE FUNCTION shop_fetches(c refcursor, OUT n bigint) LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN FETCH c INTO n; END $$;
CREATE FUNCTION shop_opens(OUT n int) LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; FETCH c INTO n; END $$;
CREATE FUNCTION shop_borrows() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN (SELECT count(*) FROM lent); END $$;
CREATE FUNCTION shop_makes(OUT n bigint) LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    CREATE TEMP VIEW made AS TABLE folders;
    n := (SELECT count(*) FROM made);
    DROP VIEW made;
END $$;
CREATE TABLE boxes (id int PRIMARY KEY);
CREATE TABLE cards (id int PRIMARY KEY, box int);
INSERT INTO boxes VALUES (1);
INSERT INTO cards VALUES (1, 1);
CREATE TRIGGER counts BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION note_count();

GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC;
DO $$
DECLARE
    each text;
BEGIN
    FOREACH each IN ARRAY '{VIEW shops, VIEW invokers, VIEW above_invokers, VIEW above_deputys, VIEW counted, VIEW all_sales, VIEW early_sales, TABLE kept, TABLE kept_count,
        TABLE kept_deputys, FUNCTION shop_deletes, FUNCTION shop_does, FUNCTION shop_runs, FUNCTION shop_fires,
        FUNCTION shop_counts, FUNCTION shop_fetches, FUNCTION shop_opens, FUNCTION shop_borrows, FUNCTION shop_makes, TABLE cards}'::text[] LOOP
        EXECUTE format('ALTER %s OWNER TO rls_shop', each);
    END LOOP;
END $$;
ALTER VIEW deputys OWNER TO rls_deputy;
ALTER FUNCTION deputy_counts OWNER TO rls_deputy;
ALTER VIEW auditors OWNER TO rls_auditor;
COMMENT ON VIEW shops IS 'refused';
COMMENT ON VIEW above_shops IS 'refused';
COMMENT ON VIEW early_sales IS 'refused';
-- fork
-- Wherever PostgreSQL would apply a policy.
TABLE shops /* @refused */;
TABLE above_shops /* @refused */;
SELECT * FROM shops FOR UPDATE /* @refused */;
SELECT * FROM above_shops FOR UPDATE /* @refused */;
COPY (TABLE shops) TO STDOUT /* @refused */;
DELETE FROM shops WHERE id = 2 /* @refused */;
UPDATE above_shops SET tenant = 'west' /* @refused */;
INSERT INTO shops VALUES (3, 'south') /* @refused */;
CREATE TABLE taken AS TABLE shops /* @refused */;
TABLE early_sales /* @refused */;
REFRESH MATERIALIZED VIEW kept /* @refused */;
REFRESH MATERIALIZED VIEW kept_count /* @refused */;
SELECT shop_deletes() /* @refused */;
SELECT shop_does('read') /* @refused */;
SELECT shop_does('call') /* @refused */;
SELECT shop_does('invoker') /* @refused */;
SELECT shop_does('function in a view') /* @refused */;
SELECT shop_does('fire') /* @refused */;
SELECT shop_does('ask') /* @refused */;
SELECT caller_runs('TABLE notes');
SELECT shop_runs('TABLE notes') /* @refused */;
SELECT shop_runs($$SELECT caller_runs('TABLE notes')$$) /* @refused */;
SELECT shop_runs('DO $$ BEGIN DELETE FROM notes WHERE id = 2; END $$') /* @refused */;
SELECT shop_runs('CREATE TABLE taken AS TABLE notes') /* @refused */;
CREATE TEMP VIEW lent WITH (security_invoker) AS TABLE notes;
GRANT SELECT ON lent TO PUBLIC /* @refused */;
CREATE TEMP VIEW above_lent AS TABLE lent;
CREATE TEMP TABLE tallies (n bigint DEFAULT count_notes());
CREATE TEMP TABLE watched (n int);
CREATE TRIGGER counts BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION note_count();
SELECT shop_borrows() /* @refused */;
SELECT shop_runs('TABLE above_lent') /* @refused */;
SELECT shop_runs('INSERT INTO tallies DEFAULT VALUES') /* @refused */;
SELECT shop_runs('INSERT INTO watched VALUES (1)') /* @refused */;
SELECT caller_runs('TABLE above_lent'), caller_runs('INSERT INTO watched VALUES (1)'), shop_makes();
DROP VIEW above_lent, lent;
DROP TABLE tallies, watched;
INSERT INTO folders VALUES (3) /* @refused */;
DELETE FROM folders WHERE id = 1 /* @refused */;
DECLARE counting CURSOR WITH HOLD FOR SELECT count_notes();
SELECT shop_runs('FETCH counting') /* @refused */;
SELECT shop_fetches('counting') /* @refused */;
CLOSE counting;

-- And nowhere else.
SELECT shop_counts(), shop_opens();
SELECT * FROM notes ORDER BY id;
SELECT * FROM deputys ORDER BY id;
SELECT * FROM auditors ORDER BY id;
SELECT * FROM invokers ORDER BY id;
SELECT * FROM above_invokers ORDER BY id;
SELECT * FROM above_deputys ORDER BY id;
TABLE counted;
TABLE all_sales;
BEGIN;
REFRESH MATERIALIZED VIEW kept_deputys;
SELECT * FROM kept_deputys ORDER BY id;
ROLLBACK; -- a merge runs as one owner, who may not refresh another's
SELECT shop_does('other definer'), shop_does('other view'), shop_does('refer');
SELECT shop_runs('TABLE tags');
INSERT INTO journal VALUES (2);
DELETE FROM sheets WHERE id = 2;
DELETE FROM folders WHERE id = 2;
UPDATE deputys SET tenant = 'east' WHERE id = 2;
CREATE VIEW own AS TABLE notes;
SELECT * FROM own ORDER BY id;

-- The owner stays through a branch's changes of the schema, and one that the branch names is not known.
CREATE OR REPLACE VIEW shops AS SELECT * FROM notes WHERE id > 0;
ALTER FUNCTION shop_deletes RENAME TO shop_removes;
TABLE shops /* @refused */;
SELECT shop_removes() /* @refused */;
ALTER VIEW own OWNER TO rls_shop;
TABLE own /* @refused */;
DROP VIEW own;

-- So it does when the branch is the first to have something run as its owner.
ALTER FUNCTION shop_counts SECURITY DEFINER;
SELECT shop_counts() /* @refused */;
ALTER FUNCTION shop_counts SECURITY INVOKER;
ALTER TABLE cards ADD CONSTRAINT boxed FOREIGN KEY (box) REFERENCES boxes ON DELETE CASCADE;
DELETE FROM boxes /* @refused */;
ALTER TABLE cards DROP CONSTRAINT boxed;
