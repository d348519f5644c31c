-- Tine's own tables. Changing them means a new format number. managed.sql has made the schema tine.

CREATE SCHEMA tine_rows;

CREATE TABLE tine.state (
    format   int NOT NULL,
    owner    text NOT NULL,                  -- the cluster
    home     int8 NOT NULL DEFAULT 'tine.state'::text::regclass::oid, -- differs in a copy made from a dump
    revision text NOT NULL DEFAULT '',       -- a hash of the installed functions
    ready    bool NOT NULL DEFAULT false,    -- every table has been adopted
    horizon  int8 NOT NULL DEFAULT 0,        -- the marker of the latest pruned horizon
    cuts_gone int8 NOT NULL DEFAULT 0,       -- tine.cuts_taken when no cut was left
    password text NOT NULL DEFAULT gen_random_uuid() -- see tine.enter
);

-- A marker stays for as long as a branch may read through its cut.
CREATE SEQUENCE tine.marker_ids;
CREATE SEQUENCE tine.cuts_taken;
CREATE TABLE tine.markers (
    id       int8 PRIMARY KEY DEFAULT nextval('tine.marker_ids'),
    snapshot pg_snapshot NOT NULL,
    read     bool NOT NULL,                  -- false for a horizon, through which nobody reads
    branch   int8                            -- of which it is a cut
);
CREATE INDEX ON tine.markers (branch) WHERE branch > 1;

-- Descriptions of main's tables, views, functions and so on, versioned like rows.
CREATE SEQUENCE tine.object_ids;
CREATE TABLE tine.objects (
    id          int8 PRIMARY KEY DEFAULT tine.next_id('tine.object_ids'),
    kind        text NOT NULL,
    object      int8 NOT NULL,               -- its OID
    from_xid    xid8 NOT NULL DEFAULT pg_current_xact_id(),
    to_xid      xid8 NOT NULL DEFAULT '9223372036854775807',
    description jsonb NOT NULL,
    UNIQUE (to_xid, kind, object)
);

-- The server whose OIDs tine.objects has. See tine.follow_upgrade.
CREATE TABLE tine.server (identifier int8 NOT NULL);
INSERT INTO tine.server SELECT system_identifier FROM pg_control_system();

-- Whole schemas. One of main's lists its objects; one of a branch's says how it differs from its parent.
CREATE TABLE tine.generations (
    generation text PRIMARY KEY,
    branch     int8 NOT NULL,
    objects    int8[],
    parent     text,
    changes    jsonb
);
CREATE INDEX ON tine.generations (branch);

-- The generation of each branch that has changed its schema, versioned like rows.
CREATE TABLE tine.schemas (
    branch     int8 NOT NULL,
    from_xid   xid8 NOT NULL DEFAULT pg_current_xact_id(),
    to_xid     xid8 NOT NULL DEFAULT '9223372036854775807',
    generation text NOT NULL,
    PRIMARY KEY (branch, to_xid)
);

-- One row for each set of side tables.
CREATE SEQUENCE tine.table_ids;
CREATE TABLE tine.tables (
    id       int8 PRIMARY KEY DEFAULT tine.next_id('tine.table_ids'),
    branch   int8 NOT NULL DEFAULT 1,
    relation oid UNIQUE,                     -- main's table, until retired
    former   oid,                            -- main's table after that, unless its values were converted
    family   int8,                           -- the first set that this one continues, if any
    name     text NOT NULL,
    leaves   oid[] NOT NULL DEFAULT '{}',    -- the tables that carry its triggers
    columns  jsonb NOT NULL,                 -- as in a description
    key      text[] NOT NULL,                -- field names
    created  xid8 NOT NULL DEFAULT pg_current_xact_id(),
    retired  xid8,
    copied   int8                            -- history after this tine_order is the copy made to retire it
);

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

-- Schemas that each hold one type or sequence that a branch made.
CREATE TABLE tine.annexes (name name PRIMARY KEY, branch int8 NOT NULL);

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

-- Branches that are discarded, as disjoint ranges of ids.
CREATE TABLE tine.fences (span int8range NOT NULL, EXCLUDE USING gist (span WITH &&));

-- Dropped branches whose writer had not ended yet.
CREATE TABLE tine.lingering (branch int8 PRIMARY KEY);

-- Branches whose home is another server, and the cut of each up to which its versions have been copied here.
CREATE TABLE tine.mirrors (branch int8 PRIMARY KEY, through pg_snapshot NOT NULL);

-- Tables that a branch made and that other servers have too. Their columns no longer change.
CREATE TABLE tine.shared_tables (id int8 PRIMARY KEY);

-- The DDL that a merge's cell may still start. No row is ever committed, so a merge sees only its own.
CREATE TABLE tine.cells (statements int NOT NULL);

-- How each recent merge ended, if its transaction was held open. See held.go.
CREATE TABLE tine.outcomes (merge int8, xid int8, landed bool NOT NULL, PRIMARY KEY (merge, xid));

-- The markers between which each row host was backed up, if this database was restored from a backup.
CREATE TABLE tine.restored_hosts (host int2, backup text, span jsonb NOT NULL, checked bool NOT NULL DEFAULT false, PRIMARY KEY (host, backup));

-- How many writes the disk of a cluster's only node had made when it last acknowledged one.
CREATE TABLE tine.disks (life int8 PRIMARY KEY, writes int8 NOT NULL);

-- See tine_run.set_lastval.
CREATE SEQUENCE tine.last_drawn MINVALUE -9223372036854775808 CYCLE;

-- History rows, by tine_order, that their own transaction may yet take back. See tine.create_recorder.
CREATE UNLOGGED TABLE tine.doubts (xact xid8, file oid, place tid, entry int8 NOT NULL, PRIMARY KEY (xact, file, place));

-- The greatest transaction that changed main in a way that older snapshots cannot
-- read past. It is a sequence so that those snapshots see it.
CREATE SEQUENCE tine.last_rewrite;

-- Rows that a change updates so that older snapshots can tell. A leaf of 0 is the whole table. See unseen.sql.
CREATE TABLE tine.rewrites (side int8, leaf oid, PRIMARY KEY (side, leaf));
CREATE TABLE tine.turns (turn int PRIMARY KEY, taker xid8);
INSERT INTO tine.turns SELECT generate_series(1, 200);

-- The backend of the fork that last made something in each temporary schema. See tine.evict.
CREATE UNLOGGED TABLE tine.tenants (schema oid PRIMARY KEY, pid int NOT NULL);

-- The greatest branch.Hold. It is a sequence so that every snapshot sees it at once.
CREATE SEQUENCE tine.last_hold;

-- These two let a statement pass the gate without reading a table. Each is raised
-- before the change that it announces commits, and is NULL while unknown.
CREATE SEQUENCE tine.last_fence MINVALUE 0;   -- the discards known to whoever has written a fence
CREATE SEQUENCE tine.last_altered MINVALUE 0; -- the greatest branch that has changed its schema
SELECT setval('tine.last_fence', 0), setval('tine.last_altered', 0);

-- Deparsing an expression against this table names its columns as side tables do.
DO $$ BEGIN
    EXECUTE (SELECT format('CREATE TABLE tine.fields (%s)', string_agg(format('c%s bool', n), ', ')) FROM generate_series(1, 1600) n);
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

-- See crashes.sql. An unlogged sequence would not do: a promoted standby can find one corrupt.
CREATE UNLOGGED TABLE tine.lives (began int8 NOT NULL);
INSERT INTO tine.lives VALUES (0);

-- Side tables whose live rows a crash has taken. See crashes.sql.
CREATE TABLE tine.losses (id int8 PRIMARY KEY);

-- The write-ahead log's timeline, whether a promotion from it can be trusted, and since when commits have needed a witness. See crashes.sql.
CREATE TABLE tine.timeline (id text NOT NULL, synchronous bool NOT NULL, witnessed_since timestamptz);
INSERT INTO tine.timeline VALUES ('', false);

-- Where sequences stood at each cut of this server's, and at other servers' cuts that branches here read. See draws.sql.
CREATE TABLE tine.draws (marker int8 PRIMARY KEY, readings jsonb NOT NULL, tally int8); -- see tallies.sql
CREATE INDEX draws_tally ON tine.draws (tally) WHERE tally IS NOT NULL;
CREATE INDEX ON tine.annexes (branch);
CREATE INDEX ON tine.positions (branch);

-- Each branch's latest use of a sequence from each backend, so that no two transactions want one row. See tine.own_readings.
CREATE TABLE tine.uses (
    branch   int8,
    sequence oid,
    backend  int,                            -- negative if it set the sequence, and zero for a merge
    value    int8 NOT NULL,
    called   bool NOT NULL,
    at       int8 NOT NULL,                  -- a tine.next_order
    PRIMARY KEY (branch, sequence, backend)
);

-- The snapshots that row hosts have pulled, from their floors on. NULL stands for any, until a host of format 2 has pulled again.
CREATE TABLE tine.pulls (host int NOT NULL, snapshot pg_snapshot);

-- What the object of kind 'default' was made from, and when. See defaults.sql.
CREATE TABLE tine.defaults (stamp text NOT NULL, noted timestamptz NOT NULL);
INSERT INTO tine.defaults VALUES ('', '-infinity');

-- What the objects of kind 'subject' were last found right for, and with no stamp, each transaction that may have outdated that. See subjects.sql.
CREATE TABLE tine.subjects_checked (writer xid8 PRIMARY KEY DEFAULT pg_current_xact_id(), relations oid[], functions oid[], stamp text);

-- Each object's rights as last noted, and when each right last changed. See rights.sql.
CREATE TABLE tine.rights (catalog oid, object oid, state text NOT NULL, held text[] NOT NULL, noted xid8 NOT NULL DEFAULT pg_current_xact_id(), PRIMARY KEY (catalog, object));
CREATE TABLE tine.regrants (catalog oid NOT NULL, object oid NOT NULL, entry text NOT NULL, noted xid8 NOT NULL DEFAULT pg_current_xact_id(), landed bool);
CREATE INDEX ON tine.regrants (catalog, object);

-- The last transaction that changed a function, a type or a shared object. See tine_run.sees_definitions.
CREATE SEQUENCE tine.last_redefined;

-- The last transaction that made an object for a branch. See tine.end_era.
CREATE SEQUENCE tine.last_built;
