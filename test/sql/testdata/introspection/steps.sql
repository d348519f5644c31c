CREATE TABLE barns (id serial PRIMARY KEY, gone int, name text UNIQUE);
CREATE TABLE goats (id int PRIMARY KEY, barn text REFERENCES barns (name));
CREATE TABLE bales (barn int REFERENCES barns);
ALTER TABLE barns ADD size int DEFAULT 1;
ALTER INDEX barns_name_key RENAME TO barns_named;
ALTER TABLE barns DROP gone;
CREATE VIEW herds AS SELECT barn, count(*) FROM goats GROUP BY barn;
CREATE TYPE coat AS ENUM ('short');
CREATE FUNCTION weigh(coat) RETURNS int LANGUAGE sql RETURN 1;
ALTER TABLE goats ADD coat coat;
ALTER TYPE coat ADD VALUE 'long';
CREATE FUNCTION weigh(int) RETURNS int LANGUAGE sql RETURN 2;
CREATE FUNCTION weighed() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER weighed BEFORE INSERT ON goats FOR EACH ROW EXECUTE FUNCTION weighed();
CREATE OR REPLACE FUNCTION weighed() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
BEGIN ISOLATION LEVEL REPEATABLE READ;
ALTER TABLE barns RENAME TO sheds;
COMMENT ON TABLE sheds IS 'for now';
ROLLBACK;
ALTER TABLE goats RENAME barn TO home;
DO $$ BEGIN
    FOR n IN 1..14 LOOP
        EXECUTE format('CREATE TABLE pen%s (id serial PRIMARY KEY, goat int REFERENCES goats)', n);
    END LOOP;
END $$;
ALTER TABLE goats DROP CONSTRAINT goats_barn_fkey;
DROP TABLE pen1;
CREATE TABLE pen1 (id int);
