CREATE TABLE IF NOT EXISTS tine.outcomes (merge int8, xid int8, landed bool NOT NULL, PRIMARY KEY (merge, xid));
