CREATE TABLE serials (id serial PRIMARY KEY, what text);
CREATE TABLE identities (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, what text);
CREATE SEQUENCE tickets START 100;
INSERT INTO serials (what) VALUES ('main');
-- fork
SELECT currval('tickets');
INSERT INTO serials (what) VALUES ('a'), ('b') RETURNING *;
SELECT currval('serials_id_seq'), lastval(), currval(pg_get_serial_sequence('serials', 'id'));
INSERT INTO identities (what) VALUES ('a') RETURNING *;
INSERT INTO identities VALUES (50, 'b');
INSERT INTO identities OVERRIDING SYSTEM VALUE VALUES (50, 'b');
INSERT INTO identities OVERRIDING USER VALUE VALUES (60, 'c') RETURNING id;
UPDATE identities SET id = 9;
SELECT nextval('tickets'), nextval('public.tickets'::regclass);
SELECT currval('tickets') /* @b */;
