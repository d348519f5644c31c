CREATE TABLE parents (id int PRIMARY KEY, name text NOT NULL DEFAULT 'none');
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents);
CREATE TABLE bare (n int);
INSERT INTO parents VALUES (1, 'one'), (2, 'two');
INSERT INTO children VALUES (1, 1);
INSERT INTO bare VALUES (1), (1);
-- fork
COPY parents FROM STDIN WITH (FORMAT csv, HEADER) /* data
id,name
3,"a,b"
4,four
*/;
COPY parents (id) FROM STDIN /* data
5
*/;
COPY parents (id) FROM STDIN /* data
6
1
*/;
COPY children FROM STDIN CSV /* data
2,99
*/;
COPY parents (id) FROM STDIN WHERE id > 7 /* data
7
8
*/;
COPY bare FROM STDIN /* data
1
\N
*/;
COPY parents TO STDOUT;
COPY parents (name) TO STDOUT CSV HEADER;
COPY (SELECT * FROM parents JOIN children ON parent = parents.id) TO STDOUT;
COPY (DELETE FROM parents WHERE id = 8 RETURNING *) TO STDOUT;
TRUNCATE parents;
BEGIN;
TRUNCATE parents CASCADE;
SELECT count(*) FROM children;
ROLLBACK;
TRUNCATE bare;
TRUNCATE children, parents;
INSERT INTO parents VALUES (1, 'fresh');
INSERT INTO bare VALUES (1);
BEGIN;
TRUNCATE bare;
COPY bare FROM STDIN WITH (FREEZE on) /* data
4
*/;
CREATE TABLE loaded (id int PRIMARY KEY, name text);
COPY loaded FROM STDIN (FORMAT csv, FREEZE) /* data
1,one
*/;
COMMIT;
SELECT * FROM bare, loaded;
