-- Side tables whose live rows a crash has taken. See crashes.sql.
CREATE TABLE tine.losses (id int8 PRIMARY KEY);
INSERT INTO tine.lives SELECT 0 WHERE NOT EXISTS (SELECT FROM tine.lives);
DROP FUNCTION IF EXISTS tine.life;
