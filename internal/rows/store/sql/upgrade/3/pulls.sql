-- The snapshots that row hosts have pulled, from their floors on. NULL stands for any, until a host of format 2 has pulled again.
CREATE TABLE tine.pulls (host int NOT NULL, snapshot pg_snapshot);
INSERT INTO tine.pulls SELECT host FROM tine.followers;
