-- What a row host has beyond main's server. Every snapshot here is one of main's.

CREATE SCHEMA tine_main;

CREATE TABLE tine.following (
    main      text NOT NULL,                 -- which installation of Tine it follows
    described pg_snapshot,                   -- the host has this schema,
    pulled    pg_snapshot,                   -- and these rows in every table that has been copied
    served    pg_snapshot,                   -- as of which it has had every table, with its indexes; see behind.sql too
    served_at timestamptz,
    problem   text NOT NULL DEFAULT '',      -- why the last pull failed
    settings  jsonb NOT NULL DEFAULT '{}',   -- the defaults that it has taken from main
    functions text NOT NULL DEFAULT '',      -- a hash of those installed
    revision  uuid NOT NULL DEFAULT gen_random_uuid() -- changes with tine.copies and tine.objects
);

-- One row for each of main's sets of side tables.
CREATE TABLE tine.copies (
    id       int8 PRIMARY KEY,
    layout   jsonb NOT NULL,                 -- see layouts.sql
    snapshot pg_snapshot,                    -- at which it was copied; NULL while it needs to be
    indexed  bool NOT NULL DEFAULT false,
    announced bool NOT NULL DEFAULT false,   -- tine.writes on main has every write since the copy
    refused  text                            -- why it could not be copied, if so; it is then not pulled either
);

-- See furniture.sql.
CREATE TABLE tine.furniture (kind text, identity text, marks text[] NOT NULL, amendment text, removal text NOT NULL, PRIMARY KEY (kind, identity));

-- The sequences on main's server that branches here may draw from, as they were when its xmax was seen. See keys.sql.
CREATE TABLE tine.borrowed (sequence oid PRIMARY KEY, increment int8 NOT NULL, options jsonb, last_value int8, is_called bool, seen int8);
INSERT INTO tine.borrowed VALUES (0, 1);
CREATE TABLE tine.blocks (sequence oid, increment int8, first int8, PRIMARY KEY (sequence, increment));

-- A branch that waits for keys keeps setting one of these to its sequence.
DO $$ BEGIN
    EXECUTE (SELECT string_agg(format('CREATE SEQUENCE tine.wanted%s MINVALUE 0', n), '; ') FROM generate_series(0, 7) n);
END $$;

-- Whoever has the turn keeps this moving.
CREATE SEQUENCE tine.pulse;

ALTER EVENT TRIGGER tine_before_ddl DISABLE;
ALTER EVENT TRIGGER tine_before_rewrite DISABLE;
ALTER EVENT TRIGGER tine_after_ddl DISABLE;
ALTER EVENT TRIGGER tine_note_ddl DISABLE;
ALTER TABLE tine.objects DISABLE TRIGGER note;
ALTER TABLE tine.tables DISABLE TRIGGER note;
DELETE FROM tine.objects;
DELETE FROM tine.changes;
