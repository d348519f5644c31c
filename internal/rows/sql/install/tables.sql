-- Tine's own tables. Changing them means a new format number.

CREATE SCHEMA tine;
CREATE SCHEMA tine_rows;

CREATE TABLE tine.state (
    format   int NOT NULL,
    revision text NOT NULL DEFAULT '',       -- a hash of the installed functions
    ready    bool NOT NULL DEFAULT false,    -- every table has been adopted
    horizon  int8 NOT NULL DEFAULT 0         -- the marker of the latest pruned horizon
);

-- A marker stays for as long as a branch may read through its cut.
CREATE SEQUENCE tine.marker_ids;
CREATE TABLE tine.markers (
    id       int8 PRIMARY KEY DEFAULT nextval('tine.marker_ids'),
    snapshot pg_snapshot NOT NULL
);

-- Descriptions of tables, views, functions and so on, versioned like rows.
CREATE TABLE tine.objects (
    id          int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    branch      int8 NOT NULL,
    kind        text NOT NULL,
    object      int8 NOT NULL,               -- its OID on main
    from_xid    xid8 NOT NULL DEFAULT pg_current_xact_id(),
    to_xid      xid8 NOT NULL DEFAULT '9223372036854775807',
    description jsonb,                       -- NULL: a branch dropped it
    UNIQUE (branch, kind, object, to_xid)
);

-- One row for each set of side tables.
CREATE TABLE tine.tables (
    id       int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    branch   int8 NOT NULL DEFAULT 1,
    relation oid UNIQUE,                     -- main's table, until retired
    name     text NOT NULL,
    leaves   oid[] NOT NULL DEFAULT '{}',    -- the tables that carry its triggers
    columns  jsonb NOT NULL,                 -- as in a description
    key      text[] NOT NULL,                -- field names
    created  xid8 NOT NULL DEFAULT pg_current_xact_id(),
    retired  xid8
);

-- Branches that are discarded, as disjoint ranges of ids.
CREATE TABLE tine.fences (span int8range NOT NULL, EXCLUDE USING gist (span WITH &&));

-- Dropped branches whose writer had not ended yet.
CREATE TABLE tine.lingering (branch int8 PRIMARY KEY);

-- Orders the history of one key. Transaction ids do not: they are not in commit order.
CREATE SEQUENCE tine.history_order;

-- The last transaction that changed main in a way that older snapshots cannot
-- read past. It is a sequence so that those snapshots see it.
CREATE SEQUENCE tine.last_rewrite;

-- Deparsing an expression against this table names its columns as side tables do.
DO $$ BEGIN
    EXECUTE (SELECT format('CREATE TABLE tine.fields (%s)', string_agg(format('c%s bool', n), ', ')) FROM generate_series(1, 1600) n);
END $$;
