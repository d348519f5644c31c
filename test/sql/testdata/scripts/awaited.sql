-- What a procedure calls may execute new texts after a commit.
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account SELECT n, 0 FROM generate_series(1, 300) n;
CREATE TABLE noted (id int);
CREATE FUNCTION credit(i int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('UPDATE account SET balance = balance + 10 WHERE id = %s', i); END $$;
CREATE PROCEDURE credit_all(n int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..n LOOP PERFORM credit(i), credit(i); COMMIT; END LOOP; END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO noted VALUES (%s)', NEW.id); RETURN NULL; END $$;
CREATE TABLE late (id int);
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION run(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE got text; BEGIN EXECUTE query INTO got; RETURN got; EXCEPTION WHEN undefined_table THEN RETURN 'none'; END $$;
CREATE FUNCTION make(i int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE made%s (id int)', i); END $$;
CREATE PROCEDURE make_all() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..3 LOOP PERFORM make(i); COMMIT; END LOOP; END $$;
CREATE FUNCTION advise() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'create index later'; END $$;
-- fork
CALL credit_all(3);
CALL credit_all(300);
SELECT balance, count(*) FROM account GROUP BY 1 ORDER BY 1;
DO $$ BEGIN FOR i IN 1..3 LOOP INSERT INTO late VALUES (i); COMMIT; END LOOP; END $$;
TABLE noted ORDER BY 1;
DO $$ BEGIN COMMIT; RAISE NOTICE '% %', run('SELECT max(id) FROM noted'), run('TABLE nowhere'); ROLLBACK; RAISE NOTICE '%', run('SELECT 2'); END $$;
SET default_transaction_isolation = 'repeatable read';
CALL credit_all(4);
RESET default_transaction_isolation;
SELECT run('SELECT sum(balance) FROM account');
CALL /* @refused */ make_all();
SELECT to_regclass('made1');
DO $$ BEGIN PERFORM make(7); COMMIT; END $$;
TABLE made7;
DO /* @refused */ $$ BEGIN INSERT INTO noted VALUES (0); COMMIT; PERFORM run('CREATE TABLE passed (id int)'); END $$;
DO $$ BEGIN COMMIT; PERFORM advise(); END $$;
