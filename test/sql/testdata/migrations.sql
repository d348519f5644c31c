-- For TestMigrationsOfSeveralSteps. Each case has main's schema, a fork's migration, and perhaps a query to compare at the end.

== a wider key
CREATE TABLE ticket (id serial PRIMARY KEY, title text); INSERT INTO ticket (title) VALUES ('a'), ('b');
CREATE TABLE reply (id int PRIMARY KEY, ticket int REFERENCES ticket); INSERT INTO reply VALUES (1, 2);
CREATE VIEW titles AS SELECT title FROM ticket; GRANT SELECT (title) ON ticket TO reader; GRANT SELECT ON titles TO reader; GRANT USAGE ON ticket_id_seq TO reader
-- migration
ALTER TABLE ticket ADD wide bigint; UPDATE ticket SET wide = id; ALTER TABLE reply DROP CONSTRAINT reply_ticket_fkey;
ALTER TABLE ticket DROP CONSTRAINT ticket_pkey, ADD PRIMARY KEY (wide); ALTER SEQUENCE ticket_id_seq OWNED BY ticket.wide;
ALTER TABLE ticket ALTER wide SET DEFAULT nextval('ticket_id_seq'); ALTER TABLE ticket DROP id; ALTER TABLE ticket RENAME wide TO id;
ALTER TABLE reply ADD FOREIGN KEY (ticket) REFERENCES ticket
-- then
INSERT INTO ticket (title) VALUES ('c') RETURNING id

== copy and swap
CREATE TABLE item (id serial PRIMARY KEY, n int CHECK (n > 0)); INSERT INTO item (n) VALUES (1), (2); GRANT SELECT ON item TO reader;
CREATE VIEW counts AS SELECT n FROM item; CREATE MATERIALIZED VIEW kept AS TABLE counts; GRANT SELECT ON counts TO "Odd=/""Role" WITH GRANT OPTION;
CREATE TABLE part (item int REFERENCES item); INSERT INTO part VALUES (1)
-- migration
CREATE TABLE fresh (id int NOT NULL DEFAULT nextval('item_id_seq'), n int, note text); INSERT INTO fresh TABLE item; ALTER SEQUENCE item_id_seq OWNED BY fresh.id;
CREATE OR REPLACE VIEW counts AS SELECT n FROM fresh; DROP TABLE item CASCADE; ALTER TABLE fresh RENAME TO item; ALTER TABLE item ADD PRIMARY KEY (id);
ALTER TABLE part ADD FOREIGN KEY (item) REFERENCES item
-- then
INSERT INTO item (n) VALUES (3) RETURNING id

== expand and contract
CREATE TABLE item (id int PRIMARY KEY, dollars int, name text NOT NULL DEFAULT '' UNIQUE); INSERT INTO item VALUES (1, 3, 'a'), (2, 4, 'b');
CREATE VIEW price AS SELECT id, name, dollars * 100 AS cents FROM item; CREATE VIEW total AS SELECT sum(cents) FROM price;
CREATE FUNCTION worth() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN (SELECT sum(dollars) FROM item); REVOKE EXECUTE ON FUNCTION worth FROM PUBLIC;
GRANT SELECT ON price, total TO reader; GRANT UPDATE (dollars, name) ON item TO reader; ALTER TABLE item ALTER name SET STATISTICS 7
-- migration
ALTER TABLE item ADD cents int; UPDATE item SET cents = dollars * 100; CREATE OR REPLACE VIEW price AS SELECT id, name, cents FROM item;
CREATE OR REPLACE FUNCTION worth() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN (SELECT sum(cents) FROM item); ALTER TABLE item DROP dollars

== a replaced enum
CREATE TYPE stage AS ENUM ('draft', 'review', 'live'); CREATE TABLE page (id int PRIMARY KEY, stage stage NOT NULL DEFAULT 'draft', n int);
CREATE INDEX ON page (stage); INSERT INTO page VALUES (1, 'draft'), (2, 'live'); REVOKE USAGE ON TYPE stage FROM PUBLIC
-- migration
CREATE TYPE stage_new AS ENUM ('live', 'draft'); ALTER TABLE page ALTER stage DROP DEFAULT; ALTER TABLE page ALTER stage TYPE stage_new USING stage::text::stage_new;
ALTER TYPE stage RENAME TO stage_old; ALTER TYPE stage_new RENAME TO stage; DROP TYPE stage_old; ALTER TABLE page ALTER stage SET DEFAULT 'draft'

== functions made again
CREATE FUNCTION code() RETURNS text LANGUAGE sql AS 'SELECT ''a'''; CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE note (id int PRIMARY KEY, code text DEFAULT code()); CREATE TRIGGER stamp BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION stamp();
ALTER FUNCTION code OWNER TO keeper
-- migration
DROP FUNCTION code, stamp CASCADE; CREATE FUNCTION code() RETURNS text LANGUAGE sql AS 'SELECT ''b''';
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'; ALTER TABLE note ALTER code SET DEFAULT code();
CREATE TRIGGER stamp BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION stamp()

== a view around a change of type
CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 2); CREATE VIEW a AS SELECT n FROM item; CREATE VIEW b AS TABLE a; GRANT SELECT ON b TO reader
-- migration
DROP VIEW a CASCADE; ALTER TABLE item ALTER n TYPE bigint; CREATE VIEW a AS SELECT n FROM item; CREATE VIEW b AS TABLE a; GRANT SELECT ON a TO reader

== a view's columns
CREATE TABLE item (id int PRIMARY KEY, n int); CREATE VIEW a AS SELECT id FROM item; CREATE VIEW b AS TABLE a;
GRANT SELECT ON a, b TO reader; GRANT UPDATE (id) ON a TO reader; ALTER VIEW a OWNER TO keeper; CREATE VIEW c AS TABLE item
-- migration
CREATE OR REPLACE VIEW a AS SELECT id, n FROM item; ALTER VIEW c RENAME id TO x; ALTER VIEW c RENAME n TO id

== tables that refer to each other
CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO reader; CREATE TABLE other.a (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, b int);
CREATE TABLE b (id serial PRIMARY KEY, a int REFERENCES other.a); ALTER TABLE other.a ADD FOREIGN KEY (b) REFERENCES b; INSERT INTO other.a (b) VALUES (NULL);
ALTER SCHEMA other OWNER TO keeper; ALTER TABLE other.a OWNER TO keeper;
ALTER TABLE b ENABLE ROW LEVEL SECURITY, REPLICA IDENTITY FULL, OWNER TO keeper; CREATE POLICY own ON b TO reader USING (a = 1); CREATE STATISTICS pairs ON id, a FROM b;
GRANT SELECT ON b TO reader WITH GRANT OPTION; SET ROLE reader; GRANT SELECT ON b TO "Odd=/""Role"; RESET ROLE; CREATE PUBLICATION feed FOR TABLE other.a (id) WHERE (id > 0)
-- migration
DROP TABLE other.a, b; DROP SCHEMA other

== a dropped expression
CREATE TABLE person (id int PRIMARY KEY, given text, name text GENERATED ALWAYS AS (given || '!') STORED, age int); INSERT INTO person (id, given, age) VALUES (1, 'Ada', 3)
-- migration
ALTER TABLE person ALTER name DROP EXPRESSION; ALTER TABLE person DROP given

== an identity for a serial
CREATE TABLE orders (id serial PRIMARY KEY, line int GENERATED BY DEFAULT AS IDENTITY); INSERT INTO orders DEFAULT VALUES
-- migration
ALTER TABLE orders ALTER id DROP DEFAULT; DROP SEQUENCE orders_id_seq; ALTER TABLE orders ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START 2);
ALTER TABLE orders ALTER line DROP IDENTITY; ALTER TABLE orders ALTER line ADD GENERATED BY DEFAULT AS IDENTITY (START 50)
-- then
INSERT INTO orders DEFAULT VALUES RETURNING orders

== grants alone
CREATE TABLE item (id serial PRIMARY KEY, n int); GRANT SELECT, UPDATE (n) ON item TO reader; GRANT INSERT ON item TO keeper; CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1
-- migration
REVOKE ALL ON item FROM reader; GRANT INSERT (n) ON item TO reader; REVOKE EXECUTE ON FUNCTION f FROM PUBLIC; GRANT CREATE ON SCHEMA public TO keeper;
ALTER TABLE item OWNER TO keeper

== a dropped table with partitions
CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (9); INSERT INTO days VALUES (1);
GRANT SELECT ON early TO reader; ALTER TABLE early ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON early USING (day = 1)
-- migration
DROP TABLE days

== a materialized view made again
CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 2); CREATE MATERIALIZED VIEW sums AS SELECT sum(n) FROM item; CREATE UNIQUE INDEX one ON sums (sum);
CREATE VIEW shown AS SELECT sum::int FROM sums; GRANT SELECT ON shown, sums TO reader
-- migration
ALTER MATERIALIZED VIEW sums RENAME TO old; CREATE MATERIALIZED VIEW sums AS SELECT sum(n + 1) FROM item; CREATE OR REPLACE VIEW shown AS SELECT sum::int FROM sums;
DROP MATERIALIZED VIEW old; CREATE UNIQUE INDEX one ON sums (sum)

== a renamed schema
CREATE SCHEMA old; CREATE TABLE old.item (id serial PRIMARY KEY, n int DEFAULT 1 CHECK (n > 0), m int); CREATE VIEW old.v AS SELECT n FROM old.item; CREATE INDEX ON old.item (m);
INSERT INTO old.item (m) VALUES (4); GRANT USAGE ON SCHEMA old TO reader; CREATE FUNCTION old.f() RETURNS int LANGUAGE sql RETURN 1
-- migration
ALTER SCHEMA old RENAME TO other; DROP VIEW other.v; DROP FUNCTION other.f; ALTER TABLE other.item DROP m, ALTER n DROP DEFAULT, DROP CONSTRAINT item_n_check;
ALTER TABLE other.item RENAME TO thing; GRANT USAGE ON SCHEMA other TO keeper

== a table without a key
CREATE TABLE log (at int NOT NULL, old text, note text DEFAULT 'x'); INSERT INTO log VALUES (1, 'a', 'b'), (1, 'a', 'b'), (2, 'c', NULL); CREATE VIEW olds AS SELECT old FROM log;
ALTER TABLE log REPLICA IDENTITY FULL; CREATE INDEX ON log (note)
-- migration
CREATE OR REPLACE VIEW olds AS SELECT note AS old FROM log; ALTER TABLE log DROP old

== a replaced domain
CREATE DOMAIN qty AS int CHECK (VALUE > 0); CREATE TABLE item (id int PRIMARY KEY, n qty); INSERT INTO item VALUES (1, 2);
CREATE FUNCTION twice(qty) RETURNS int LANGUAGE sql RETURN $1 * 2; CREATE VIEW doubled AS SELECT twice(n) FROM item
-- migration
DROP VIEW doubled; DROP FUNCTION twice; CREATE DOMAIN fresh AS bigint; ALTER TABLE item ALTER n TYPE fresh; DROP DOMAIN qty; ALTER DOMAIN fresh RENAME TO qty;
CREATE FUNCTION twice(qty) RETURNS bigint LANGUAGE sql RETURN $1 * 2; CREATE VIEW doubled AS SELECT twice(n) FROM item

== the first column
CREATE TABLE item (legacy text, id serial PRIMARY KEY, name text NOT NULL UNIQUE); INSERT INTO item (legacy, name) VALUES ('x', 'a'), ('y', 'b');
CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item); INSERT INTO part VALUES (1, 2); CREATE VIEW names AS SELECT name FROM item;
GRANT SELECT (name) ON item TO reader; ALTER TABLE item REPLICA IDENTITY USING INDEX item_name_key; COMMENT ON COLUMN item.name IS 'shown'
-- migration
ALTER TABLE item DROP legacy
-- then
INSERT INTO item (name) VALUES ('c') RETURNING id

== a view that lets go of a type
CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 2); CREATE VIEW inner_view AS SELECT n FROM item; CREATE VIEW shown AS SELECT n::text FROM inner_view;
GRANT SELECT ON shown TO reader
-- migration
CREATE OR REPLACE VIEW shown AS SELECT NULL::text AS n; DROP VIEW inner_view; ALTER TABLE item ALTER n TYPE bigint; CREATE OR REPLACE VIEW shown AS SELECT n::text FROM item

== a table that takes a view's place
CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1); CREATE VIEW b AS TABLE a; CREATE VIEW c AS TABLE b
-- migration
ALTER VIEW b RENAME TO gone; CREATE TABLE b AS TABLE a; CREATE OR REPLACE VIEW c AS TABLE b; DROP VIEW gone; DROP TABLE a

== old rows that break a constraint
CREATE TABLE item (id int PRIMARY KEY, n int, m int, parent int); INSERT INTO item VALUES (1, -1, 1, 7);
ALTER TABLE item ADD CHECK (n > 0) NOT VALID, ADD FOREIGN KEY (parent) REFERENCES item NOT VALID
-- migration
ALTER TABLE item ALTER m TYPE text

== a partitioned table's middle column
CREATE TABLE days (day int PRIMARY KEY, old text, note text) PARTITION BY RANGE (day); CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (9);
INSERT INTO days VALUES (1, 'a', 'x'), (2, 'b', 'y'); GRANT SELECT (note) ON early TO reader; GRANT UPDATE (old) ON early TO keeper
-- migration
ALTER TABLE days DROP old

== new tables with row security
SELECT
-- migration
CREATE TABLE teams (id int PRIMARY KEY, lead name); CREATE TABLE notes (id int PRIMARY KEY, team int REFERENCES teams, body text);
INSERT INTO teams VALUES (1, 'reader'); INSERT INTO notes VALUES (1, 1, 'a'); ALTER TABLE teams ENABLE ROW LEVEL SECURITY; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION me() RETURNS name STABLE LANGUAGE sql RETURN current_user;
CREATE POLICY "100% ""own"" ON x.y" ON notes AS RESTRICTIVE FOR UPDATE TO reader, "Odd=/""Role" USING (team IN (SELECT id FROM teams WHERE lead = me())) WITH CHECK (body LIKE '%s');
CREATE POLICY mine ON teams TO CURRENT_USER, keeper USING (EXISTS (SELECT FROM notes WHERE team = teams.id)); COMMENT ON POLICY mine ON teams IS 'it''s mine';
ALTER TABLE notes FORCE ROW LEVEL SECURITY

== policies that change, go and follow a rename
CREATE TABLE teams (id int PRIMARY KEY, lead name, old int); CREATE TABLE notes (id int PRIMARY KEY, team int); INSERT INTO teams VALUES (1, 'reader', 0); INSERT INTO notes VALUES (1, 1);
GRANT CREATE ON SCHEMA public TO keeper; ALTER TABLE teams ENABLE ROW LEVEL SECURITY, OWNER TO keeper; ALTER TABLE notes ENABLE ROW LEVEL SECURITY, OWNER TO keeper;
CREATE POLICY led ON notes TO reader USING (team IN (SELECT id FROM teams WHERE lead = current_user)); CREATE POLICY gone ON notes USING (true);
CREATE POLICY aged ON teams USING (old > 0); CREATE POLICY first ON teams USING (id = 1); COMMENT ON POLICY first ON teams IS 'the first'
-- migration
ALTER TABLE teams RENAME lead TO head; ALTER TABLE teams RENAME TO squads; ALTER TABLE squads DROP old CASCADE; DROP POLICY gone ON notes; DROP POLICY IF EXISTS gone ON notes;
ALTER POLICY first ON squads TO reader USING (id = 2); ALTER POLICY led ON notes RENAME TO headed; ALTER TABLE squads DISABLE ROW LEVEL SECURITY;
ALTER TABLE notes ADD body text; UPDATE notes SET body = 'b'; ALTER TABLE notes ALTER body SET NOT NULL; CREATE INDEX ON notes (body)

== what a policy uses is made again under it
CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE sql RETURN 1; CREATE TABLE notes (id int PRIMARY KEY, tenant int, body varchar(9)); INSERT INTO notes VALUES (1, 1, 'a');
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = tenant()); CREATE POLICY filled ON notes USING (body IS NOT NULL); COMMENT ON POLICY filled ON notes IS 'c'
-- migration
DROP FUNCTION tenant CASCADE; CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE sql RETURN 2; CREATE POLICY own ON notes USING (tenant = tenant());
DROP POLICY filled ON notes; ALTER TABLE notes ALTER body TYPE int USING length(body); CREATE POLICY filled ON notes USING (body IS NOT NULL); COMMENT ON POLICY filled ON notes IS 'c'

== statistics and ways of storing
CREATE TABLE item (id int PRIMARY KEY, a int NOT NULL, b int, note text); INSERT INTO item VALUES (1, 2, 3, 'n'); CREATE UNIQUE INDEX by_a ON item (a);
CREATE STATISTICS gone ON a, b FROM item; ALTER TABLE item REPLICA IDENTITY USING INDEX by_a, CLUSTER ON by_a, ALTER b SET STATISTICS 5
-- migration
DROP STATISTICS gone; CREATE STATISTICS pairs (ndistinct) ON id, lower(note) FROM item; ALTER STATISTICS pairs RENAME TO twos; DROP INDEX by_a; CREATE UNIQUE INDEX by_a ON item (a, id);
ALTER TABLE item REPLICA IDENTITY USING INDEX by_a, ALTER b SET STATISTICS -1, ALTER a SET (n_distinct = 4), ALTER note SET STORAGE EXTERNAL, ALTER note SET COMPRESSION pglz;
ALTER TABLE item SET (toast.autovacuum_enabled = false); CREATE TABLE copy (LIKE item INCLUDING STORAGE INCLUDING STATISTICS, PRIMARY KEY (id) WITH (fillfactor = 70));
ALTER TABLE copy REPLICA IDENTITY FULL, CLUSTER ON copy_pkey
