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
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := lower(NEW.state); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON job FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := NEW.handler::text; RETURN NEW; END $$;
CREATE TRIGGER tell BEFORE UPDATE ON job FOR EACH ROW WHEN (NEW.state = 'tell') EXECUTE FUNCTION tell();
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
