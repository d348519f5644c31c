CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE stock (id int PRIMARY KEY, amount positive, past positive[]);
INSERT INTO stock VALUES (1, 5, '{1}');
-- fork
CREATE TEMP TABLE a (n) AS SELECT amount, past, id + 1, 'x', amount + 1 AS more FROM stock ORDER BY id;
TABLE a;
INSERT INTO a (n) VALUES (-1);
INSERT INTO a (past) VALUES ('{-1}');
INSERT INTO a (more) VALUES (-1);
SELECT * INTO TEMP b FROM stock;
INSERT INTO b VALUES (2, -1);
/* @refused */ CREATE TEMP TABLE c AS SELECT ARRAY[amount] FROM stock;
