CREATE TABLE old (id int PRIMARY KEY);
CREATE FUNCTION size_of(relation regclass) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    n int;
    same regclass := relation;
    shown text := relation;
    r record;
BEGIN
    shown := shown || same;
    RAISE NOTICE '%', shown;
    EXECUTE format('SELECT count(*) FROM %s', relation) INTO n;
    FOR r IN SELECT indexrelid::regclass AS index FROM pg_index WHERE indrelid = relation LOOP
        RAISE NOTICE '% has %', same, r.index;
    END LOOP;
    RETURN $1 || ' has ' || n;
END $$;
CREATE TABLE guarded (id int, owner name);
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON guarded AS RESTRICTIVE FOR UPDATE TO pg_monitor USING (owner = CURRENT_USER) WITH CHECK (id > 0);
CREATE STATISTICS pairs ON id, owner FROM guarded;
-- fork
ALTER TABLE old RENAME TO renamed;
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE made (id int PRIMARY KEY, old int REFERENCES renamed, mood mood);
SELECT 'made'::regclass, to_regclass('renamed'), regclass('made'::text), 'mood'::regtype, pg_typeof('calm'::mood), 'size_of'::regproc;
SELECT ARRAY['made'::regclass], '{made,renamed}'::regclass[], ('made'::regclass, 1), (SELECT 'made'::regclass), coalesce(NULL, 'made'::regclass);
SELECT conrelid::regclass, array_agg(confrelid::regclass), count(*) FROM pg_constraint WHERE contype = 'f' GROUP BY 1;
SELECT * FROM (SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0) columns;
WITH tables (it) AS (VALUES ('made'::regclass), ('renamed'::regclass)) SELECT it, it::text, json_build_object('it', it), 'is ' || it FROM tables;
SELECT 'made'::regclass UNION SELECT 'renamed'::regclass;
SELECT u FROM unnest('{made}'::regclass[]) u;
SELECT json_agg(s) FROM (SELECT 'made'::regclass AS it, 1 AS one) s;
COPY (SELECT 'made'::regclass) TO STDOUT;
SELECT size_of('made'), size_of('renamed');
SELECT *, (SELECT relrowsecurity FROM pg_class WHERE relname = tablename) FROM pg_policies;
SELECT pg_get_statisticsobjdef(oid) FROM pg_statistic_ext;
-- Columns keep their numbers.
ALTER TABLE made DROP old, ADD extra int, ADD last int;
ALTER TABLE made DROP last;
ALTER TABLE made ADD newest int UNIQUE;
BEGIN;
SELECT attnum, attname, attisdropped FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0;
SELECT ordinal_position, column_name FROM information_schema.columns WHERE table_name = 'made';
SELECT indkey FROM pg_index WHERE indrelid = 'made'::regclass;
COMMIT;
-- Unique constraints are tested in the order in which they were made.
CREATE TABLE twice (a int CONSTRAINT first UNIQUE, b int);
ALTER TABLE twice ADD PRIMARY KEY (b);
ALTER TABLE twice ADD c int;
INSERT INTO twice VALUES (1, 1), (1, 1);
-- An assignment to text prints a name, as a cast does.
CREATE TABLE printed (id int PRIMARY KEY, name text, short varchar(20));
INSERT INTO printed VALUES (1, 'printed'::regclass, pg_typeof(NULL::printed)), (0, 'twice'::regclass, NULL);
INSERT INTO printed VALUES (2, 'printed'::regtype, ARRAY['twice'::regclass]);
INSERT INTO printed SELECT 3, tableoid::regclass FROM printed WHERE id = 1;
UPDATE printed SET short = to_regclass('twice') WHERE id = 3;
MERGE INTO printed USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (4, 'twice'::regclass);
INSERT INTO printed VALUES (4) ON CONFLICT (id) DO UPDATE SET short = 'printed'::regclass;
DO $$ DECLARE word text; r regclass := 'twice'; BEGIN word := r; INSERT INTO printed VALUES (5, word, r); END $$;
INSERT INTO printed SELECT * FROM (SELECT 6, 'twice'::regclass) s /* @refused */;
SELECT * FROM printed ORDER BY id;
