-- History rows, by tine_order, that their own transaction may yet take back. See tine.create_recorder.
CREATE UNLOGGED TABLE tine.doubts (xact xid8, file oid, place tid, entry int8 NOT NULL, PRIMARY KEY (xact, file, place));
