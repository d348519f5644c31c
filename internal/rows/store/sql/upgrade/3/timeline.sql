-- The write-ahead log's timeline, and whether commits on it waited for a standby. See tine.check_recovery.
CREATE TABLE tine.timeline (id text NOT NULL, synchronous bool NOT NULL);
INSERT INTO tine.timeline VALUES ('', false);
