-- Rows that a change updates so that older snapshots can tell. A leaf of 0 is the whole table. See unseen.sql.
CREATE TABLE tine.rewrites (side int8, leaf oid, PRIMARY KEY (side, leaf));
CREATE TABLE tine.turns (turn int PRIMARY KEY, taker xid8);
INSERT INTO tine.turns SELECT generate_series(1, 200);

-- The backend of the fork that last made something in each temporary schema. See tine.evict.
CREATE UNLOGGED TABLE tine.tenants (schema oid PRIMARY KEY, pid int NOT NULL);

INSERT INTO tine.rewrites SELECT id, leaf FROM tine.tables, unnest(0::oid || CASE WHEN relation IS NOT NULL THEN leaves END) leaf;
