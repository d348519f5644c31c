CREATE TABLE prices (id int PRIMARY KEY, n int);
CREATE TABLE codes (id int PRIMARY KEY, n int);
CREATE TABLE uses (code int);
INSERT INTO prices VALUES (1, 1);
INSERT INTO codes VALUES (1, 1);
-- fork
ALTER TABLE prices ALTER n TYPE int USING n * 100;
ALTER TABLE codes ADD UNIQUE (id);
ALTER TABLE codes DROP CONSTRAINT codes_pkey;
ALTER TABLE uses ADD FOREIGN KEY (code) REFERENCES codes (id);
UPDATE codes SET n = 2;
