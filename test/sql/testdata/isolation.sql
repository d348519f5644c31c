CREATE TABLE notes (id serial PRIMARY KEY, note text);
CREATE INDEX ON notes (note);
INSERT INTO notes VALUES (1, '1'), (2, '2');
SELECT setval('notes_id_seq', 1000);
CREATE VIEW all_notes AS SELECT * FROM notes;
CREATE FUNCTION wipe() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE public.notes SET note = ''0''';
CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE found text; BEGIN EXECUTE 'SELECT string_agg(note, '' '') FROM public.notes' INTO found; RETURN found; END $$;
CREATE FUNCTION tell(note text) RETURNS bool LANGUAGE plpgsql COST 0.0001 AS $$ BEGIN RAISE NOTICE '%', note; RETURN true; END $$;
CREATE DOMAIN relation AS regclass;
CREATE TABLE named (r regclass, f regproc);
GRANT ALL ON notes, all_notes TO PUBLIC;
-- fork
-- Predicates that could run before the visibility test.
SELECT * FROM notes WHERE note::int > 0;
SELECT * FROM notes WHERE id = 1 AND note::int > 0;
SELECT * FROM all_notes WHERE tell(note);
SELECT * FROM notes a JOIN notes b ON a.note::int = b.id;
DELETE FROM notes WHERE note::int < 0;
-- Other routes to the real tables.
SELECT peek();
SELECT wipe();
SELECT query_to_xml('TABLE public.notes', true, true, '');
SELECT table_to_xml('public.notes', true, true, '');
SELECT database_to_xml(true, true, '');
SELECT * FROM ts_stat('SELECT to_tsvector(''simple'', note) FROM public.notes');
SELECT * FROM tine_rows.v:side;
SELECT * FROM tine_rows.l:side;
SELECT set_config('search_path', 'tine_rows, tine, public', false), (SELECT count(*) FROM notes);
SELECT * FROM tine.objects;
SELECT * FROM pg_stats;
EXPLAIN (VERBOSE) SELECT * FROM notes;
-- The catalogs.
SELECT relname FROM pg_class;
SELECT attname FROM pg_attribute;
SELECT proname, prosrc FROM pg_proc;
SELECT FROM pg_proc WHERE CASE WHEN prosrc ~ 'secre[t]' THEN prosrc::int > 0 END;
SELECT typname FROM pg_type;
SELECT * FROM pg_policies;
SELECT n::oid::regclass, n::oid::regproc, n::oid::regtype FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT ARRAY[n::oid::regclass], (n::oid::regproc, 1) FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT regproc(n::oid), ARRAY[n::oid]::regclass[] FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
INSERT INTO named SELECT n::oid, n::oid FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n RETURNING *, named::text;
INSERT INTO named SELECT * FROM (SELECT n, n FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n) s RETURNING *;
INSERT INTO named (r) SELECT n FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n UNION SELECT 0 RETURNING *;
WITH w AS (INSERT INTO named (r) SELECT n FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n RETURNING named) SELECT * FROM w;
SELECT s FROM (SELECT n FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n UNION ALL SELECT 'notes'::regclass) s;
SELECT s FROM (SELECT coalesce(NULL::regclass, n), n::relation FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n) s;
SELECT ROW(n, n)::named, format('(%s,)', n)::named FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT jsonb_populate_record(NULL::named, jsonb_build_object('r', n)) FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT s FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n, jsonb_to_record(jsonb_build_object('r', n)) s (r regclass);
SELECT s FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n, xmltable('a' PASSING xmlelement(NAME a, n) COLUMNS r regclass PATH '.') s;
SELECT regprocout(n::oid) FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT pg_get_functiondef(n::oid), pg_get_viewdef(n::oid) FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT pg_describe_object(1259, n::oid, 0) FROM generate_series('notes'::regclass::int8, 'notes'::regclass::int8 + 1500) n;
SELECT * FROM information_schema.columns WHERE table_schema <> 'pg_catalog';
-- Other sessions.
SELECT query FROM pg_stat_activity;
SELECT query FROM pg_stat_get_activity(NULL);
SELECT pg_stat_get_backend_activity(id) FROM pg_stat_get_backend_idset() id;
SELECT statement FROM pg_prepared_statements;
SELECT statement FROM pg_prepared_statement();
SELECT current_setting('my.own', true);
SELECT pg_terminate_backend(:sibling_pid);
SELECT pg_terminate_backend(:main_pid);
SELECT pg_try_advisory_lock(1), pg_advisory_unlock_all(), pg_notify('news', 'hello');
NOTIFY news;
-- The session's identity.
SET ROLE postgres;
SET SESSION AUTHORIZATION :sibling;
SET tine.context = '';
SELECT set_config('tine.context', replace(current_setting('tine.context', true), '|', '|1'), true), (SELECT max(note) FROM notes);
UPDATE pg_settings SET setting = 'replica' WHERE name = 'session_replication_role';
ALTER ROLE CURRENT_USER SET work_mem = '1GB';
ALTER ROLE CURRENT_USER PASSWORD 'mine';
-- What all branches share.
SELECT setval('notes_id_seq', 1);
SELECT setval('notes_id_seq', 2147483647);
ALTER SEQUENCE notes_id_seq RESTART;
TRUNCATE notes RESTART IDENTITY;
SELECT lo_create(0);
SELECT lo_from_bytea(0, 'x');
SELECT pg_read_file(':file');
COPY notes (note) FROM ':file';
CREATE FUNCTION raw(text) RETURNS text LANGUAGE internal AS 'pg_read_file_all';
PREPARE TRANSACTION 'mine';
