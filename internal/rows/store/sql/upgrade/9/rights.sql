-- No earlier release noted main's rights. The next cut does, and a merge asks before it repeats the grants of a fork from before that.
CREATE TABLE tine.rights (catalog oid, object oid, state text NOT NULL, held text[] NOT NULL, noted xid8 NOT NULL DEFAULT pg_current_xact_id(), PRIMARY KEY (catalog, object));
CREATE TABLE tine.regrants (catalog oid NOT NULL, object oid NOT NULL, entry text NOT NULL, noted xid8 NOT NULL DEFAULT pg_current_xact_id(), landed bool);
CREATE INDEX ON tine.regrants (catalog, object);
DELETE FROM tine.subjects_checked;
