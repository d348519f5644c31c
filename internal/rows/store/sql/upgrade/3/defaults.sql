-- What the object of kind 'default' was made from, and when. See defaults.sql.
CREATE TABLE tine.defaults (stamp text NOT NULL, noted timestamptz NOT NULL);
INSERT INTO tine.defaults VALUES ('', '-infinity');
