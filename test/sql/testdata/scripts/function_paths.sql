-- A function's SET search_path holds for all that it calls, fires and looks up.
CREATE SCHEMA app;
CREATE TABLE log (what text); CREATE TABLE app.log (what text);
CREATE TABLE app.orders (id int PRIMARY KEY, note text);
CREATE TABLE app.lines (id int PRIMARY KEY, owner int REFERENCES app.orders ON DELETE CASCADE);
CREATE TABLE app.late (id int PRIMARY KEY);
CREATE SEQUENCE numbers; CREATE SEQUENCE app.numbers START 1000;
CREATE FUNCTION app.note(what text) RETURNS text LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (what); RETURN what; END';
CREATE FUNCTION app.logged() RETURNS int8 LANGUAGE sql STABLE AS 'SELECT count(*) FROM log';
CREATE FUNCTION app.audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_NAME || TG_OP || TG_RELID::regclass); RETURN NULL; END';
ALTER TABLE app.orders ALTER note SET DEFAULT app.note('default');
CREATE TRIGGER each AFTER INSERT OR UPDATE ON app.orders FOR EACH ROW EXECUTE FUNCTION app.audit();
CREATE TRIGGER cascaded AFTER DELETE OR TRUNCATE ON app.lines EXECUTE FUNCTION app.audit();
CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON app.late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION app.audit();
CREATE VIEW app.counted AS SELECT app.logged() AS n; CREATE VIEW app.above AS TABLE app.counted;
CREATE VIEW app.front AS TABLE app.orders;
CREATE TRIGGER instead INSTEAD OF DELETE ON app.front FOR EACH ROW EXECUTE FUNCTION app.audit();
CREATE FUNCTION app.label(o app.orders) RETURNS text LANGUAGE sql AS 'SELECT o.id || o.note';
CREATE FUNCTION app.shown(o app.front) RETURNS int LANGUAGE sql AS 'SELECT o.id';
CREATE FUNCTION place(int) RETURNS SETOF app.orders LANGUAGE plpgsql SET search_path = app AS $$
DECLARE o orders;
BEGIN
    INSERT INTO orders VALUES ($1) RETURNING * INTO o;
    INSERT INTO orders VALUES ($1, 'again') ON CONFLICT (id) DO UPDATE SET note = excluded.note;
    INSERT INTO lines VALUES ($1, $1); INSERT INTO late VALUES ($1);
    PERFORM note(label(o)), shown(f) FROM front f WHERE id = $1;
    PERFORM FROM orders FOR UPDATE;
    RETURN NEXT o;
END $$;
CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql SET search_path = app AS 'BEGIN EXECUTE $1; END';
CREATE FUNCTION back() RETURNS text LANGUAGE sql SET search_path = public AS $$ SELECT app.note('back') $$;
CREATE FUNCTION look(target regclass, name text) RETURNS text LANGUAGE sql SET search_path = app AS $$
    SELECT concat_ws(' ', target, current_schema, to_regclass('orders'), nextval(name) >= 1000, pg_table_is_visible(target), (TABLE above), (SELECT count(*) FROM pg_tables WHERE tablename = 'log')) $$;
CREATE FUNCTION bare(target regclass) RETURNS int8 LANGUAGE plpgsql SET search_path = '' AS $$
DECLARE n int8;
BEGIN EXECUTE format('SELECT count(*) FROM %s', target) INTO n; RETURN n; END $$;
CREATE VIEW logs AS SELECT 'public' AS home, what FROM log UNION ALL SELECT 'app', what FROM app.log;
CREATE FUNCTION rows_of() RETURNS text LANGUAGE plpgsql AS 'DECLARE r log%ROWTYPE; BEGIN SELECT * INTO r FROM log ORDER BY 1; RETURN r::text; END';
-- fork
SELECT app.label(o) FROM place(1) o;
INSERT INTO app.orders VALUES (2);
SELECT * FROM place(3);
TABLE logs ORDER BY 1, 2;
SELECT look('log', 'numbers'), look('app.log', 'public.numbers'), (TABLE app.above) AS n, 'log'::regclass, bare('log');
SELECT run('DELETE FROM front WHERE id = 1'), run('INSERT INTO front (id) VALUES (4)'), run('DELETE FROM orders WHERE id = 3');
SELECT run('TRUNCATE lines'), run('SELECT public.back(), note(''after'')');
DELETE FROM app.front WHERE id = 1;
TABLE logs ORDER BY 1, 2;
CREATE TABLE app.own (id int);
SELECT look('app.own', 'numbers'), 'app.own'::regclass, bare('app.own');
ALTER TABLE app.orders ADD extra int;
SELECT * FROM place(5);
INSERT INTO app.orders VALUES (6);
SELECT look('app.orders', 'numbers'), 'app.orders'::regclass;
SET search_path = app, public;
SELECT * FROM place(7);
SELECT back(), look('log', 'numbers');
TABLE logs ORDER BY 1, 2;
RESET search_path;
-- A temporary table hides another from functions too, unless their path puts it last.
CREATE FUNCTION safe() RETURNS text LANGUAGE plpgsql SET search_path = public, pg_temp AS $$ BEGIN EXECUTE 'SELECT app.note(''executed'')'; RETURN app.note('safe'); END $$;
CREATE FUNCTION fixed() RETURNS int8 LANGUAGE sql RETURN (SELECT count(*) FROM log);
CREATE TEMP TABLE log (what text, more int DEFAULT 1);
INSERT INTO app.orders VALUES (8);
SELECT * FROM place(9);
SELECT app.note('direct'), safe(), back(), run('INSERT INTO log VALUES (''run'')'), run('SELECT note(''run'')');
SELECT app.logged(), (TABLE app.above) AS n, rows_of(), fixed();
UPDATE app.orders SET note = 'changed' WHERE id = 8;
SELECT /* @b */ app.note('other'), app.logged();
TABLE log ORDER BY 1;
DROP TABLE log;
SELECT app.note('real');
INSERT INTO app.orders VALUES (10);
TABLE logs ORDER BY 1, 2;
-- A view keeps its row type if its helpers find the same names, and a trigger that is deferred late has the session's path.
CREATE FUNCTION shout(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1) FROM public.log LIMIT 1';
CREATE VIEW loud AS SELECT id, shout(note) AS note FROM app.orders;
CREATE FUNCTION said(l loud) RETURNS text LANGUAGE sql AS 'SELECT l.note';
CREATE FUNCTION louder() RETURNS SETOF loud LANGUAGE sql SET search_path = '' AS 'SELECT l FROM public.loud l WHERE public.said(l) IS NOT NULL';
CREATE TABLE later (id int);
CREATE CONSTRAINT TRIGGER told AFTER INSERT ON later DEFERRABLE FOR EACH ROW EXECUTE FUNCTION app.audit();
CREATE FUNCTION put() RETURNS void LANGUAGE sql SET search_path = '' AS 'INSERT INTO public.later VALUES (1)';
BEGIN; SET CONSTRAINTS told DEFERRED; SELECT put(); COMMIT;
CREATE TEMP TABLE log (what text);
SELECT said(l) FROM loud l ORDER BY 1;
SELECT * FROM louder() ORDER BY 1;
