CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t VALUES (1);
CREATE SCHEMA closed;
CREATE TYPE closed.mood AS ENUM ('fine');
CREATE TABLE plan (id int PRIMARY KEY, trial interval(2) DEFAULT '-1 day +2 hours', day date DEFAULT '2020-02-03', note text DEFAULT '''1 day''::interval',
    at timestamptz DEFAULT '2020-02-03 04:05+00' CHECK (at > '2001-02-03 00:00+00'), "it's" timestamp(0) CHECK ("it's" > '2001-02-03'));
-- fork
CREATE DOMAIN good AS closed.mood CHECK (VALUE = 'fine');
SELECT 'fine'::good;
CREATE DOMAIN quoted AS text CHECK (VALUE NOT IN ('"', 'public.good', '"('));
SELECT 'public.good'::quoted;
ALTER TABLE t ADD tags quoted[] DEFAULT '{a}';
SELECT tags FROM t;

BEGIN;
ALTER TABLE t ADD created timestamptz DEFAULT now();
ALTER TABLE t ADD updated timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP, ALTER updated DROP DEFAULT;
SELECT created = updated, created = now() FROM t;
COMMIT;
DO $$ BEGIN ALTER TABLE t ADD stamped timestamptz DEFAULT now(); END $$;
SELECT stamped <= now() FROM t;
ALTER TABLE t DROP stamped;
ALTER TABLE t ADD made timestamptz DEFAULT now(), ADD changed timestamptz DEFAULT CURRENT_TIMESTAMP;
DO $$ BEGIN ALTER TABLE t ADD opened timestamptz DEFAULT now(); ALTER TABLE t ADD seen timestamptz DEFAULT now(); END $$;
SELECT made = changed, opened = seen, made < opened FROM t;
ALTER TABLE t DROP made, DROP changed, DROP opened, DROP seen;
ALTER TABLE t ADD origin regclass DEFAULT to_regclass('plan'), ADD kind regtype DEFAULT to_regtype('closed.mood');
SELECT origin FROM t;
-- @refused
SELECT kind FROM t;
ALTER TABLE t DROP origin, DROP kind;
CREATE TABLE own ();
-- @refused
ALTER TABLE t ADD origin regclass DEFAULT 'own';
SET app.tenant = '7';
SET default_text_search_config = simple;
ALTER TABLE t ADD tenant int DEFAULT current_setting('app.tenant')::int, ADD words tsvector DEFAULT to_tsvector('the running');
ALTER TABLE t ADD other text DEFAULT current_setting('app.other', true);
SELECT tenant, words, other FROM t;
ALTER TABLE t DROP created, DROP updated, ALTER tenant DROP DEFAULT;

SET IntervalStyle = iso_8601;
SET DateStyle = 'SQL, DMY';
SET TimeZone = 'Asia/Tokyo';
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'plan'::regclass ORDER BY adnum;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'plan'::regclass AND contype = 'c' ORDER BY conname;
RESET ALL;

SELECT has_table_privilege('plan', 'SELECT');
SELECT has_table_privilege('nowhere', 'SELECT');
DROP TABLE plan;
SELECT NULL::plan;

CREATE FUNCTION plant() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE public.planted (); RETURN 1; END $$;
CREATE FUNCTION innocent() RETURNS int STABLE LANGUAGE sql AS 'SELECT public.plant()';
-- @refused
ALTER TABLE t ADD planted int DEFAULT innocent();
SELECT to_regclass('planted');
