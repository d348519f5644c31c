CREATE TABLE t (id int PRIMARY KEY);
CREATE INDEX by_id ON t (id);
CREATE TYPE entry AS (n int, relation regclass);
CREATE DOMAIN relation AS regclass;
CREATE FUNCTION blue() RETURNS int LANGUAGE sql RETURN 1;
CREATE TABLE job (id int PRIMARY KEY, state text UNIQUE, t int REFERENCES t ON DELETE SET NULL, handler regproc, e entry, home regnamespace, kinds regtype[], several relation[]);
INSERT INTO t VALUES (1);
INSERT INTO job VALUES (1, 'new', 1, 'blue', (1, 't'), 'public', '{entry}', '{t}'), (2, 'old', NULL, 'blue', NULL, NULL, NULL, NULL);
CREATE TABLE ledger (n int, handler regprocedure DEFAULT 'blue()');
INSERT INTO ledger VALUES (1), (2);
CREATE VIEW states AS SELECT id, state FROM job;
CREATE VIEW handlers AS SELECT id, handler FROM job;
CREATE TABLE registry (id int PRIMARY KEY, named regclass, config regconfig DEFAULT 'english');
INSERT INTO registry VALUES (1, 't'), (2, 'by_id'), (3, 'entry'), (4, 'pg_class');
CREATE VIEW registered AS TABLE registry;
CREATE TABLE lists (id int PRIMARY KEY, named_all regclass[]);
INSERT INTO lists VALUES (1, '{t,job}'), (2, '{by_id}');
CREATE FUNCTION look_up(r regclass) RETURNS name LANGUAGE sql AS $$ SELECT relname FROM pg_class WHERE oid = r $$;
CREATE FUNCTION name_of(n int) RETURNS name LANGUAGE plpgsql AS $$
    DECLARE r regclass; BEGIN SELECT named INTO r FROM registry WHERE id = n; RETURN (SELECT relname FROM pg_class WHERE oid = r); END $$;
CREATE FUNCTION names_of() RETURNS SETOF name LANGUAGE plpgsql AS $$
    DECLARE r record; BEGIN FOR r IN TABLE registry LOOP RETURN QUERY SELECT relname FROM pg_class WHERE oid = r.named; END LOOP; END $$;
CREATE FUNCTION tables_of() RETURNS SETOF text LANGUAGE plpgsql AS $$
    DECLARE r record; BEGIN FOR r IN SELECT DISTINCT named FROM registry WHERE id IN (1, 4) ORDER BY named LOOP
        RETURN QUERY SELECT relname || r.named::text FROM pg_class WHERE oid = r.named; END LOOP; END $$;
CREATE FUNCTION as_json() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := to_jsonb(NEW) ->> 'handler'; RETURN NEW; END $$;
CREATE FUNCTION as_text() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := OLD::text; RETURN NEW; END $$;
CREATE FUNCTION as_number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := (SELECT proname FROM pg_proc WHERE oid = (NEW).handler); RETURN NEW; END $$;
CREATE FUNCTION by_record() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT * INTO r FROM job; RETURN r.handler; END $$;
CREATE FUNCTION jobs() RETURNS SETOF job LANGUAGE sql AS $$ TABLE job $$;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := lower(NEW.state); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON job FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := NEW.handler::text; RETURN NEW; END $$;
CREATE TRIGGER tell BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'tell') EXECUTE FUNCTION tell();
CREATE TRIGGER as_json BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'json') EXECUTE FUNCTION as_json();
CREATE TRIGGER as_text BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'text') EXECUTE FUNCTION as_text();
CREATE TRIGGER as_number BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'number') EXECUTE FUNCTION as_number();
CREATE FUNCTION as_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := ROW(NEW.*)::text || to_jsonb(NEW) || row_to_json(NEW.*); RETURN NEW; END $$;
CREATE FUNCTION only_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := ROW(NEW.*)::text; RETURN NEW; END $$;
CREATE TRIGGER only_row BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'row') EXECUTE FUNCTION only_row();
CREATE TABLE audited (id int, state text);
CREATE TRIGGER as_row BEFORE INSERT ON audited FOR EACH ROW EXECUTE FUNCTION as_row();
CREATE TABLE plain (handler text, state text);
CREATE TRIGGER tell BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION tell();
-- fork
SELECT id, state FROM job ORDER BY id;
SELECT count(*) FROM job WHERE EXISTS (SELECT * FROM job j WHERE j.id = job.id + 1);
SELECT id FROM job WHERE id = 1 FOR UPDATE;
UPDATE job SET state = 'RUNNING' WHERE id = 1 RETURNING state;
UPDATE states SET state = 'older' WHERE id = 2;
INSERT INTO job VALUES (3, 'third');
INSERT INTO job (id, state) VALUES (1, 'again') ON CONFLICT (id) DO UPDATE SET state = excluded.state;
MERGE INTO job USING (VALUES (2), (4)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET state = 'merged' WHEN NOT MATCHED THEN INSERT (id) VALUES (n);
DELETE FROM t;
DELETE FROM job WHERE id = 3;
UPDATE ledger SET n = 3 WHERE n = 1;
INSERT INTO plain VALUES ('text') RETURNING state;
SELECT * FROM states ORDER BY id;
-- @refused
SELECT handler FROM job;
-- @refused
TABLE job;
-- @refused
SELECT to_jsonb(j) FROM job j;
-- @refused
SELECT id FROM job WHERE handler = 'blue'::regproc;
-- @refused
SELECT (e).relation FROM job;
-- @refused
SELECT home FROM job;
-- @refused
SELECT kinds[1] FROM job;
-- @refused
SELECT several FROM job;
-- @refused
TABLE handlers;
-- @refused
SELECT * FROM job, xmltable('/a' PASSING '<a/>' COLUMNS n int) x;
-- @refused
COPY job TO STDOUT;
-- @refused
CREATE TEMP TABLE copied AS SELECT handler FROM job;
-- @refused
UPDATE job SET handler = 'blue';
-- @refused
UPDATE job SET state = 'tell' WHERE id = 1;
-- @refused
UPDATE job SET state = 'json' WHERE id = 1;
-- @refused
UPDATE job SET state = 'text' WHERE id = 1;
-- @refused
UPDATE job SET state = 'number' WHERE id = 1;
-- @refused
UPDATE job SET state = 'row' WHERE id = 1;
INSERT INTO audited VALUES (1, 'row') RETURNING state;
-- @refused
SELECT by_record();
-- @refused
SELECT id FROM jobs();
-- @refused
SELECT handler FROM job j JOIN job k USING (handler);
-- @refused
SELECT proname FROM job JOIN (SELECT oid AS handler, proname FROM pg_proc) p USING (handler);
-- @refused
SELECT proname FROM job NATURAL JOIN (SELECT oid AS handler, proname FROM pg_proc) p;
-- @refused
SELECT d FROM job j (a, b, c, d);
-- @refused
SELECT (j).handler FROM job j;
-- @refused
COPY job (id, handler) TO STDOUT;
-- @refused
COPY (TABLE job) TO STDOUT;
-- @refused
INSERT INTO job VALUES (5, 'fifth', NULL, 'blue');
-- @refused
INSERT INTO ledger VALUES (4);
-- @refused
DELETE FROM job RETURNING *;
-- @refused
ALTER TABLE job ALTER handler TYPE text;
-- @refused
ALTER TABLE job ALTER handler TYPE text USING handler::text;
-- @refused
ALTER TABLE job ALTER state TYPE text USING id || handler::text;

-- A plain regclass names tables, views and sequences.
SELECT named, to_tsvector(config, 'running') FROM registry WHERE id IN (1, 4) ORDER BY id;
SELECT id FROM registry WHERE named = 't'::regclass;
INSERT INTO registry VALUES (5, 'states', 'simple') RETURNING *;
-- @refused
SELECT named FROM registry WHERE id = 2;
-- @refused
SELECT named::text FROM registered WHERE id = 3;
-- @refused
SELECT id FROM registry WHERE named = 'by_id'::regclass;
-- @refused
INSERT INTO registry VALUES (6, 'by_id');

-- The same holds where it meets the catalogs, which number an index anew.
SELECT relname, named, count(*) FROM registry JOIN pg_class c ON c.oid = named WHERE id IN (1, 4) GROUP BY relname, named ORDER BY 1;
SELECT relname FROM pg_class WHERE oid IN (SELECT DISTINCT named FROM registry WHERE id = 1);
SELECT relname FROM pg_class, lists WHERE oid = ANY (named_all) AND id = 1 ORDER BY 1;
SELECT obj_description(named), pg_table_is_visible(named) FROM registry WHERE id = 1;
SELECT count(named), count(named::oid) FROM registry;
-- @refused
SELECT relname FROM registry JOIN pg_class c ON c.oid = named;
-- @refused
SELECT relname FROM registered JOIN pg_class c ON c.oid = named::oid;
-- @refused
SELECT relname FROM pg_class WHERE oid IN (SELECT named FROM registry);
-- @refused
SELECT relname FROM pg_class WHERE oid IN (SELECT named FROM registry UNION SELECT named FROM registry);
-- @refused
SELECT relname FROM pg_class JOIN (SELECT named AS oid FROM registry) r USING (oid);
-- @refused
SELECT relname FROM pg_class JOIN (SELECT named::oid AS o FROM registry) r ON o = oid;
-- @refused
WITH r AS MATERIALIZED (TABLE registry) SELECT indisunique FROM r JOIN pg_index ON indexrelid = named;
-- @refused
SELECT relname FROM pg_class, lists WHERE oid = ANY (named_all);
-- @refused
SELECT pg_get_indexdef(named) FROM registry WHERE id = 2;
-- @refused
SELECT pg_relation_size(named) FROM registry WHERE id = 2;
-- @refused
SELECT name_of(2);
-- @refused
SELECT names_of();
-- @refused
SELECT look_up(named) FROM registry WHERE id = 2;
-- @refused
SELECT relname FROM pg_class JOIN (SELECT named FROM registry UNION SELECT named FROM registry) r ON oid = named;
SELECT tables_of();
SELECT name_of(1), look_up(named) FROM registry WHERE id = 1;

-- What is not stored is not refused.
SELECT indexrelid::regclass, 'by_id'::regclass, 'blue'::regproc, 'entry'::regtype, 'public'::regnamespace FROM pg_index WHERE indrelid = 't'::regclass ORDER BY indexrelid::regclass::text;
SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = 'job'::regclass AND attnum > 0 ORDER BY attnum;
ALTER TABLE job ADD note text DEFAULT 'none';
ALTER TABLE job DROP home;

-- A conversion to text has the branch's names.
DELETE FROM registry WHERE id IN (2, 3);
ALTER TABLE t RENAME TO u;
ALTER TABLE registry ALTER named TYPE text;
SELECT named FROM registry ORDER BY id;
