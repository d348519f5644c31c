-- The tables that pulls leave out for now, and the snapshot as of which the host has each. See behind.go.
CREATE TABLE IF NOT EXISTS tine.behind (id int8 PRIMARY KEY, since pg_snapshot NOT NULL);

-- The last pulled at which no table lacked its copy or an index. It is ahead of served only while some table is behind.
ALTER TABLE tine.following ADD IF NOT EXISTS opened pg_snapshot;
