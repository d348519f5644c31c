-- The tables behind branches' statements, installed once.

CREATE SCHEMA tine_run;

CREATE TABLE tine_run.installed (revision text NOT NULL, key bytea NOT NULL);
INSERT INTO tine_run.installed VALUES ('', '');

-- Work put off to the end of a statement (depth > 0) or of the transaction
-- (depth 0), and the rows of transition tables (depth < 0). Every row is gone
-- by commit, so a transaction sees only its own.
CREATE UNLOGGED TABLE tine_run.events (
    xact     xid8 NOT NULL DEFAULT pg_current_xact_id(),
    depth    int NOT NULL,
    position int8 NOT NULL,
    handler  text NOT NULL,
    name     text NOT NULL,
    rule     text NOT NULL, -- the constraint that SET CONSTRAINTS knows it by
    old_row  text,
    new_row  text
);
CREATE INDEX ON tine_run.events (xact, depth);

-- A sample of the rows that each branch has written. See tine_run.charge.
CREATE TABLE tine_run.written (branch int8 NOT NULL, bytes int8 NOT NULL);
CREATE INDEX ON tine_run.written (branch);

-- The last value that branches may draw from each of main's sequences.
CREATE TABLE tine_run.ceilings (sequence oid, maximum int8, ceiling int8 NOT NULL, PRIMARY KEY (sequence, maximum));

-- See tine_run.latest.
CREATE UNLOGGED TABLE tine_run.latch (id int8 PRIMARY KEY);
CREATE UNLOGGED TABLE tine_run.spring (id int8 REFERENCES tine_run.latch ON DELETE CASCADE);
