CREATE TABLE people (id int PRIMARY KEY);
CREATE TABLE chats (id int PRIMARY KEY, pair int, host int REFERENCES people ON DELETE SET NULL, guest int REFERENCES people ON DELETE SET NULL, left_last int);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.host IS NULL AND NEW.guest IS NULL THEN NEW.left_last := coalesce(OLD.host, OLD.guest); END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON chats FOR EACH ROW EXECUTE FUNCTION stamp();
INSERT INTO people SELECT generate_series(1, 10);
INSERT INTO chats SELECT n, n, 2 * n - 1, 2 * n FROM generate_series(1, 5) n;
INSERT INTO chats SELECT -n, n, 2 * n, 2 * n - 1 FROM generate_series(1, 5) n;
-- fork
-- All keys act for one parent before any does for the next, so a pair's two chats agree in any order of the parents.
-- At the lowest thresholds these few rows would go as sets.
DELETE FROM people;
SELECT pair, count(DISTINCT left_last) FROM chats GROUP BY pair;
DELETE FROM chats;
