CREATE EXTENSION citext;
CREATE DOMAIN email AS citext CHECK (VALUE ~ '@');
CREATE DOMAIN label AS text;
CREATE DOMAIN amount AS numeric;
CREATE TABLE t (id int PRIMARY KEY, m email UNIQUE, l label, a amount, note text);
INSERT INTO t VALUES (1, 'A@b', 'One', 1.5);
CREATE FUNCTION shown(email) RETURNS text RETURN 'email';
CREATE FUNCTION shown(date) RETURNS text RETURN 'date';
CREATE FUNCTION loud(label) RETURNS text RETURN upper($1);
CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  SELECT * INTO r FROM t WHERE id = 1;
  NEW.note := concat(NEW.m = 'c@D', r.m = NEW.m, r.l = 'One', NEW.l || r.l, loud(NEW.l), shown(NEW.m), shown(r.m), round(r.a));
  RETURN NEW;
END $$;
CREATE TRIGGER mark BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION mark();
-- fork
-- Nothing is defined both for a domain and for its base type, so nothing is refused.
INSERT INTO t VALUES (2, 'C@d', 'Two', 2) RETURNING note;
SELECT m = 'a@B', m LIKE 'a%', m IN ('a@B', 'x@y'), strpos(m, 'B'), l = 'one', l || m, CASE m WHEN 'a@B' THEN 1 END, shown(m), loud(l) FROM t ORDER BY m;
SELECT max(l), sum(a), count(DISTINCT m) FROM t;
SELECT count(*) FROM t JOIN t other USING (m, l);
UPDATE t SET a = a + 1 WHERE m = 'a@B';
