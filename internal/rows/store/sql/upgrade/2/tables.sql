-- From format 1. It runs in one transaction with the new functions, and before them.

-- Branches whose home is another server, and the cut of each up to which its versions have been copied here.
CREATE TABLE tine.mirrors (branch int8 PRIMARY KEY, through pg_snapshot NOT NULL);

-- Tables that a branch made and that other servers have too. Their columns no longer change.
CREATE TABLE tine.shared_tables (id int8 PRIMARY KEY);

DROP FUNCTION tine.fence(int8[]);

ALTER TABLE tine.state ADD password text NOT NULL DEFAULT gen_random_uuid();
CREATE TABLE tine.cells (statements int NOT NULL);

DO $$
DECLARE
    keyless int8;
BEGIN
    FOR keyless IN SELECT id FROM tine.tables WHERE key = '{}' LOOP
        EXECUTE format('CREATE INDEX v%1$s_removed ON tine_rows.v%1$s (tine_branch, tine_from) WHERE tine_deleted', keyless);
    END LOOP;
END $$;
-- The row hosts. Main keeps all the history that a host's floor does not see. It is NULL once the host has been silent too long.
CREATE TABLE tine.followers (host int PRIMARY KEY, floor pg_snapshot, heard timestamptz NOT NULL DEFAULT now());

-- The transactions that changed main's schema, for row hosts. side is a row of tine.tables, if one is concerned.
CREATE TABLE tine.changes (
    xid        xid8 NOT NULL DEFAULT pg_current_xact_id(),
    side       int8,
    unrecorded bool NOT NULL DEFAULT false   -- its rows changed, and no history says so
);

-- The transactions that wrote the history of a quiet table. See tine.announce_writes.
CREATE TABLE tine.writes (tine_to xid8 NOT NULL DEFAULT pg_current_xact_id(), side int8 NOT NULL);
CREATE INDEX ON tine.writes (tine_to);

-- Setting it gives a transaction something to commit.
CREATE SEQUENCE tine.confirmations;

-- See tine.life. An unlogged sequence would not do: a promoted standby can find one corrupt.
CREATE UNLOGGED TABLE tine.lives (began int8 NOT NULL);
ALTER TABLE tine.markers ADD branch int8;
CREATE INDEX ON tine.markers (branch) WHERE branch > 1;
DROP FUNCTION tine.cut(bool);

-- The sequences that live in annexes, under OIDs of tine.new_oid's. Only the owner may set one, and only until a cut of it sees that.
CREATE TABLE tine.sequences (
    sequence oid PRIMARY KEY,
    local    regclass NOT NULL,
    owner    int8,                           -- NULL once a merge has shared it
    created  xid8 NOT NULL DEFAULT pg_current_xact_id()
);

-- The sequence from which a branch draws in place of one that it has set, versioned like rows.
CREATE TABLE tine.positions (
    sequence oid NOT NULL,
    branch   int8 NOT NULL,
    from_xid xid8 NOT NULL DEFAULT pg_current_xact_id(),
    to_xid   xid8 NOT NULL DEFAULT '9223372036854775807',
    real     oid NOT NULL,
    PRIMARY KEY (sequence, branch, to_xid)
);

CREATE SEQUENCE tine.last_fence MINVALUE 0;
CREATE SEQUENCE tine.last_altered MINVALUE 0;
SELECT setval('tine.last_altered', coalesce(max(branch), 0)) FROM tine.schemas;

-- The markers between which each row host was backed up, if this database was restored from a backup.
CREATE TABLE tine.restored_hosts (host int2, backup text, span jsonb NOT NULL, checked bool NOT NULL DEFAULT false, PRIMARY KEY (host, backup));

-- Columns that main has dropped and earlier cuts still read. See kept_columns.sql.
CREATE TABLE tine.kept (
    id      int8,                            -- of the side tables
    field   text,
    usual   text,                            -- the value of the rows that are left out
    as_of   pg_snapshot NOT NULL,
    made    xid8 NOT NULL DEFAULT pg_current_xact_id(),
    dropped bool NOT NULL DEFAULT false,     -- by the transaction that made it; if not, the copy was a wrong guess
    PRIMARY KEY (id, field)
);
DROP FUNCTION tine.threatened;
