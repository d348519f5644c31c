-- Variables that share a name, and records whose fields change their type.
CREATE TABLE small (id int PRIMARY KEY, n int);
CREATE TABLE large (id bigint PRIMARY KEY, n int);
INSERT INTO small VALUES (1, 1);
INSERT INTO large VALUES (1, 2);
CREATE FUNCTION echoed() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR (word text) FOR SELECT word; got text; BEGIN
    DECLARE c CURSOR (relation regclass) FOR SELECT relation::text; BEGIN
        FOR i IN 1..2 LOOP WHILE false LOOP END LOOP; LOOP EXIT; END LOOP; END LOOP;
        OPEN c(relation := 'small'); FETCH c INTO got; CLOSE c;
    END;
    FOR r IN c('hello') LOOP got := got || r.word; END LOOP;
    RETURN got;
END $$;
CREATE FUNCTION blanked(kind int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    CASE kind WHEN 1 THEN SELECT * INTO r FROM small; WHEN 2 THEN SELECT * INTO r FROM large;
    ELSE EXECUTE 'SELECT 1259::oid::regclass AS id, 3 AS n' INTO r; END CASE;
    r.id := '0';
    RETURN r.n || ' ' || FOUND;
END $$;
CREATE FUNCTION made_later() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT ROW(1)::later AS l; got text := ''; BEGIN
    IF true THEN ELSIF NULL::later IS NULL THEN END IF;
    CASE WHEN true THEN WHEN NULL::later IS NULL THEN END CASE;
    BEGIN <<once>> WHILE NULL::later IS NULL LOOP EXIT once; END LOOP; EXCEPTION WHEN undefined_object THEN got := 'lacks '; END;
    CREATE TEMP TABLE later (n int) ON COMMIT DROP;
    CASE WHEN false THEN WHEN NULL::later IS NULL THEN CASE got WHEN ROW(2)::later::text THEN ELSE END CASE; END CASE;
    DECLARE v text := ROW(3)::later; BEGIN <<rows>> FOR r IN c LOOP got := got || r.l || v; EXIT rows; END LOOP; END;
    RETURN got;
END $$;
-- fork
SELECT echoed();
SELECT blanked(1), blanked(2), blanked(1);
SELECT blanked(1), blanked(3) /* @refused */;
SELECT made_later();
