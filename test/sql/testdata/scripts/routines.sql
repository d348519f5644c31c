CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, touched int NOT NULL DEFAULT 0);
CREATE TABLE audit (op text, id int, delta int);
INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30);

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.balance = -1 THEN RETURN NULL; END IF;
    IF NEW.balance < -1 THEN RAISE 'overdrawn' USING ERRCODE = 'P0099'; END IF;
    NEW.touched := NEW.touched + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO public.audit VALUES (TG_OP || ' ' || TG_TABLE_NAME || ' ' || TG_ARGV[0], coalesce(NEW.id, OLD.id), NEW.balance - OLD.balance);
    RETURN NULL;
END $$;
CREATE TRIGGER record AFTER INSERT OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record('row');
CREATE TRIGGER record_rise AFTER UPDATE OF balance ON accounts FOR EACH ROW WHEN (NEW.balance > OLD.balance) EXECUTE FUNCTION record('rise');
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE '% leaves %', TG_OP, (SELECT count(*) FROM accounts); RETURN NULL; END $$;
CREATE TRIGGER announce AFTER DELETE ON accounts EXECUTE FUNCTION announce();

CREATE VIEW rich AS SELECT id, balance FROM accounts WHERE balance > 15 WITH CHECK OPTION;
CREATE VIEW richest AS SELECT max(balance) FROM rich;
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM accounts';
CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql BEGIN ATOMIC SELECT count(*) FROM accounts; END;
CREATE FUNCTION above(n int) RETURNS SETOF accounts LANGUAGE sql AS 'SELECT * FROM public.accounts WHERE balance > n';
CREATE FUNCTION label(a accounts) RETURNS text LANGUAGE sql RETURN 'account ' || a.id;
CREATE FUNCTION dynamic(name text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int; BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO n; RETURN n; END $$;
CREATE FUNCTION deposit(who int, amount int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
DECLARE account accounts%ROWTYPE;
BEGIN
    SELECT * INTO account FROM accounts WHERE id = who FOR UPDATE;
    IF NOT FOUND THEN
        INSERT INTO accounts VALUES (who, amount) ON CONFLICT DO NOTHING;
        RETURN amount;
    END IF;
    UPDATE accounts SET balance = balance + amount WHERE id = who RETURNING balance INTO amount;
    RETURN amount;
END $$;
CREATE PROCEDURE close_account(who int) LANGUAGE sql AS 'DELETE FROM accounts WHERE id = who';
-- fork
INSERT INTO accounts VALUES (4, 40), (5, -1) RETURNING *;
UPDATE accounts SET balance = balance + 1 WHERE id < 3 RETURNING *;
UPDATE accounts SET balance = -1 WHERE id = 1;
UPDATE accounts SET balance = -5 WHERE id = 1;
INSERT INTO accounts VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET balance = 12 RETURNING *;
DELETE FROM accounts WHERE id = 3;
SELECT * FROM audit;
SELECT * FROM rich, richest;
UPDATE rich SET balance = balance + 100 RETURNING *;
UPDATE rich SET balance = 1;
INSERT INTO rich VALUES (6, 60);
DELETE FROM rich WHERE id = 4;
SELECT total(), public.total(), counted();
SELECT * FROM above(50);
SELECT label(a) FROM accounts a;
SELECT dynamic('accounts');
SELECT deposit(1, 5), deposit(7, 70);
CALL close_account(6);
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT * FROM accounts ORDER BY id LOOP RAISE NOTICE '%', r; END LOOP;
    BEGIN INSERT INTO accounts VALUES (1, 1); EXCEPTION WHEN unique_violation THEN UPDATE accounts SET balance = 0 WHERE id = 1; END;
END $$;
SELECT * FROM accounts;
