-- Where sequences stood at each cut of this server's, and at other servers' cuts that branches here read. See draws.sql.
CREATE TABLE tine.draws (marker int8 PRIMARY KEY, readings jsonb NOT NULL);
CREATE INDEX ON tine.annexes (branch);
CREATE INDEX ON tine.positions (branch);
INSERT INTO tine.draws SELECT id, '{}' FROM tine.markers WHERE read;
DROP FUNCTION IF EXISTS tine.cut;
