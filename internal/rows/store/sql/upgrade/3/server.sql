-- The server whose OIDs tine.objects has. See tine.follow_upgrade.
CREATE TABLE tine.server (identifier int8 NOT NULL);
INSERT INTO tine.server VALUES (0);
