CREATE TABLE fixed (code char(3) PRIMARY KEY);
CREATE TABLE varied (code varchar PRIMARY KEY);
CREATE TABLE single (n real PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, a text REFERENCES fixed ON DELETE CASCADE ON UPDATE CASCADE, b char(3) REFERENCES varied, c numeric REFERENCES single, d text);
INSERT INTO fixed VALUES ('US'), ('UK'), ('FR');
INSERT INTO varied VALUES ('x '), ('y');
INSERT INTO single VALUES (0.1);
INSERT INTO child VALUES (1, 'US ', 'y', 0.1, 'FR ');
-- fork
INSERT INTO child (id, a) VALUES (2, 'UK  '), (3, 'FR ');
INSERT INTO child (id, b) VALUES (4, 'x');
INSERT INTO child (id, c) VALUES (5, 0.1);
DELETE FROM single;
ALTER TABLE child ADD FOREIGN KEY (d) REFERENCES fixed;
UPDATE fixed SET code = 'GB' WHERE code = 'UK';
DELETE FROM fixed WHERE code = 'US';
TABLE child;
SELECT 'abc'::pg_catalog.bpchar;
