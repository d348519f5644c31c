-- A trigger that only edits its row lets a write go as sets. One that looks at the table sees each earlier row.
CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners SELECT generate_series(1, 200);
CREATE TABLE pages (id serial PRIMARY KEY, body text, "Slug" text UNIQUE, revision int NOT NULL CHECK (revision < 5), owner int REFERENCES owners ON DELETE SET NULL, note text);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        NEW.revision = 1;
        NEW.note := TG_ARGV[0] || NEW.id;
    ELSIF NEW IS DISTINCT FROM OLD THEN
        NEW.revision := CASE WHEN OLD.revision > 0 THEN OLD.revision + 1 ELSE 0 END;
    END IF;
    NEW."Slug" := lower(NEW.body);
    RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON pages FOR EACH ROW EXECUTE FUNCTION stamp('page ');
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.owner := NEW.id + 150; RETURN NEW; END';
CREATE TRIGGER adopt BEFORE UPDATE OF note ON pages FOR EACH ROW WHEN (NEW.note = 'lost') EXECUTE FUNCTION adopt();
CREATE TABLE moved (id int PRIMARY KEY, n int);
CREATE TABLE counted (id int PRIMARY KEY, n int);
CREATE TABLE summed (id int PRIMARY KEY, n int);
CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.n = -1 THEN NEW.id := -OLD.id; END IF; RETURN NEW; END';
CREATE FUNCTION count_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := count(*) FROM counted; RETURN NEW; END';
CREATE FUNCTION total() RETURNS int8 LANGUAGE sql STABLE AS 'SELECT sum(id) FROM summed';
CREATE FUNCTION sum_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := total(); RETURN NEW; END';
CREATE TRIGGER shift BEFORE UPDATE ON moved FOR EACH ROW EXECUTE FUNCTION shift();
CREATE TRIGGER count_up BEFORE INSERT ON counted FOR EACH ROW EXECUTE FUNCTION count_up();
CREATE TRIGGER sum_up BEFORE INSERT ON summed FOR EACH ROW EXECUTE FUNCTION sum_up();
CREATE TABLE numbered (id int PRIMARY KEY, n int); INSERT INTO numbered SELECT generate_series(1, 100);
CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.n := set_config('app.n', (coalesce(nullif(current_setting('app.n', true), ''), '0')::int + 1)::text, true); RETURN NEW; END $$;
CREATE TRIGGER number BEFORE UPDATE ON numbered FOR EACH ROW EXECUTE FUNCTION number();
-- fork
INSERT INTO pages (body, owner) SELECT 'Page ' || n, n FROM generate_series(1, 100) n RETURNING *;
INSERT INTO pages (body, owner) SELECT 'Page ' || n, n FROM generate_series(101, 200) n;
INSERT INTO pages (id, body) SELECT -n, 'PAGE ' || 290 - n FROM generate_series(1, 100) n;
UPDATE pages SET body = body || '!' WHERE id % 10 > 0;
UPDATE pages SET body = CASE WHEN id IN (150, 190) THEN 'PAGE 1!' ELSE body END;
UPDATE pages SET note = CASE id WHEN 190 THEN 'lost' ELSE note END;
UPDATE pages SET note = 'joined' FROM generate_series(1, 2);
DELETE FROM owners WHERE id > 20;
UPDATE pages SET body = upper(body);
TABLE pages ORDER BY id;
INSERT INTO moved SELECT generate_series(1, 100);
UPDATE moved SET n = -1;
INSERT INTO counted SELECT generate_series(1, 100);
INSERT INTO summed SELECT generate_series(1, 100);
SELECT * FROM counted c JOIN summed USING (id) FULL JOIN moved m ON m.id = -c.id ORDER BY 1;
UPDATE numbered SET n = 0 FROM generate_series(2, 201) twice WHERE id = twice / 2;
SELECT max(n) FROM numbered;
