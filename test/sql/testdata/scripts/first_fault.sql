CREATE TABLE job (id int PRIMARY KEY, n int2 UNIQUE INITIALLY DEFERRED, after int REFERENCES job INITIALLY DEFERRED);
CREATE TABLE item (id int PRIMARY KEY, n int2, big int8, code varchar(3), price numeric(4, 2));
INSERT INTO job VALUES (1, 0), (2, 1);
INSERT INTO item VALUES (1);
-- fork
UPDATE item SET n = 1 WHERE id = 9;
UPDATE item SET n = 99999 WHERE id = 9;
UPDATE item SET n = -32769 WHERE n = 9;
UPDATE item SET n = -32768 WHERE id = 1;
UPDATE item SET big = 9223372036854775808 WHERE id = 9;
UPDATE item SET code = 'four' WHERE id = 9;
UPDATE item SET code = 'two   ' WHERE id = 1;
UPDATE item SET price = 99.995 WHERE id = 9;
UPDATE item SET price = '100' WHERE id = 9;
UPDATE item SET price = 99.994 WHERE id = 1;
UPDATE job SET n = 99999 WHERE id = 9;
BEGIN;
TABLE item;
UPDATE item SET n = 99999 WHERE id = 9;
ROLLBACK;

INSERT INTO job VALUES (3, 0, 9);
UPDATE job SET n = 0, after = 9 WHERE id = 2;
INSERT INTO job VALUES (3, 0, 1), (4, 4, 9);
UPDATE job SET n = 0 WHERE id = 2;
UPDATE job SET n = 1 - n;

SELECT FROM job WHERE n = 'x'::date;
SELECT FROM job WHERE n = '2020-01-01'::date;
SELECT FROM job WHERE n = 'x' AND nothing = 1;
