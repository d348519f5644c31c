CREATE TABLE t (id serial PRIMARY KEY, n int CHECK (n <> 900));
CREATE SEQUENCE cached CACHE 20;
CREATE SEQUENCE down INCREMENT -3;
CREATE SEQUENCE ring MAXVALUE 3 CYCLE;
-- fork
-- With no other session, no use of a sequence keeps a block from changing the schema.
DO $$ BEGIN PERFORM setval('t_id_seq', 100); INSERT INTO t (n) SELECT generate_series(1, 800); CREATE TABLE a (); CREATE TABLE b (); END $$;
SELECT min(id), max(id) FROM t;
DO $$ BEGIN PERFORM nextval('down'), setval('down', -50, false), nextval('down'), setval('down', -90), setval('down', -90); CREATE TABLE c (); END $$;
SELECT nextval('down');
DO $$ BEGIN PERFORM setval('cached', 5), nextval('cached'), nextval('cached'); CREATE TABLE d (); END $$;
DO $$ BEGIN PERFORM setval('ring', 2), nextval('ring'), nextval('ring'); CREATE TABLE e (); END $$;
SELECT nextval('ring');
BEGIN;
CREATE SEQUENCE own;
DO $$ BEGIN PERFORM setval('own', 7), nextval('own'), setval('down', -5); ALTER SEQUENCE down RESTART; PERFORM setval('down', -7); CREATE TABLE f (); END $$;
COMMIT;
SELECT nextval('own'), nextval('down');
DO $$ BEGIN CREATE TABLE g (id serial); PERFORM setval('g_id_seq', 9); INSERT INTO g DEFAULT VALUES; CREATE TABLE h (); END $$;
DO $$ BEGIN
    PERFORM setval('t_id_seq', 5000);
    BEGIN
        INSERT INTO t (n) SELECT generate_series(1, 2000);
    EXCEPTION WHEN check_violation THEN
    END;
    CREATE TABLE i ();
END $$;
