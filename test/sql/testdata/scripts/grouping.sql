-- Rarer ways to group by a primary key and name the rest of the row.
CREATE TYPE remark AS (j json, n int);
CREATE TABLE docs (id int PRIMARY KEY, j json, r remark, rs remark[]);
CREATE TABLE counts (id int PRIMARY KEY, n int);
INSERT INTO docs VALUES (1, '{"a": 1}', ('[]', 2), ARRAY[('{}', 3)::remark]), (2, NULL, NULL, NULL), (3, '3', (NULL, NULL), '{}');
INSERT INTO counts VALUES (1, 5), (2, 5), (4, NULL);
-- fork
SELECT * FROM docs, counts GROUP BY docs.id, counts.id ORDER BY 1, 5;
SELECT *, count(*) FROM counts c LEFT JOIN docs d ON d.id = c.id GROUP BY 1, 3 ORDER BY 1;
SELECT ROW(docs.*), count(ROW(docs.*)) FROM docs GROUP BY id ORDER BY id;
SELECT r, (r).n, r IS NULL, rs FROM docs GROUP BY id ORDER BY id;
SELECT count(*), c.* FROM counts c GROUP BY 2 ORDER BY 2;
SELECT count(*), c.* FROM counts c GROUP BY 3;
SELECT id, n FROM counts GROUP BY GROUPING SETS ((id), (id)) ORDER BY 1;
SELECT id, n, grouping(n) FROM counts GROUP BY GROUPING SETS ((id, n), (id)) ORDER BY 1, 3;
SELECT n FROM counts GROUP BY GROUPING SETS ((id), ());
SELECT both_of.n, count(*) FROM (counts CROSS JOIN (VALUES (1), (2)) other (x)) both_of GROUP BY id ORDER BY id;
SELECT both_of FROM (counts CROSS JOIN (VALUES (1), (2)) other (x)) both_of GROUP BY id;
SELECT * FROM (counts CROSS JOIN (VALUES (1), (2)) other (x)) both_of GROUP BY id;
