-- Changes on main that an older snapshot cannot read past.
--
-- TRUNCATE and a rewrite hide a table's rows from every older snapshot, and DDL takes effect whatever the snapshot. So each
-- such change updates a row that was there before. An older snapshot still sees that row's earlier version, and its xmax
-- says exactly whether the change has committed. An xmax that equals the xmin is only the lock that the row's own writer took.

-- Whether the visible version of a row has been replaced by a transaction that the caller's snapshot does not see.
CREATE OR REPLACE FUNCTION tine.is_superseded(updater xid) RETURNS bool
LANGUAGE plpgsql STABLE STRICT PARALLEL RESTRICTED AS $$
DECLARE
    oldest CONSTANT int8 := pg_snapshot_xmin(pg_current_snapshot())::text;
    ahead CONSTANT int8 := (updater::text::int8 - oldest) & 4294967295;
BEGIN
    RETURN ahead < 2147483648 AND pg_xact_status((oldest + ahead)::text::xid8) = 'committed';
END $$;

-- Keeps a row of tine.rewrites for each set of side tables, and for each of its partitions, so that two of those never wait for each other.
CREATE OR REPLACE FUNCTION tine.list_rewritable() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' OR NEW.relation IS NOT NULL THEN
        DELETE FROM tine.rewrites WHERE side = NEW.id AND leaf = ANY (OLD.leaves) AND leaf <> ALL (NEW.leaves);
        INSERT INTO tine.rewrites SELECT NEW.id, 0 WHERE TG_OP = 'INSERT' ON CONFLICT DO NOTHING;
        INSERT INTO tine.rewrites SELECT NEW.id, leaf FROM unnest(NEW.leaves) leaf WHERE NEW.relation IS NOT NULL AND leaf <> ALL (coalesce(OLD.leaves, '{}'));
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('tine.tables'::regclass, 'list_rewritable')) THEN
        CREATE TRIGGER list_rewritable AFTER INSERT OR UPDATE OF leaves ON tine.tables FOR EACH ROW EXECUTE FUNCTION tine.list_rewritable();
        ALTER TABLE tine.tables ENABLE ALWAYS TRIGGER list_rewritable;
    END IF;
END $$;

-- Says that this transaction hides the rows of some side tables, or of one of their partitions, from older snapshots.
DROP FUNCTION IF EXISTS tine.note_rewrite();
CREATE OR REPLACE FUNCTION tine.note_rewrite(side int8, leaf oid DEFAULT 0) RETURNS int8
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.note_losses();
    UPDATE tine.rewrites r SET side = r.side WHERE (r.side, r.leaf) = ($1, $2);
    RETURN tine.note_writer('tine.last_rewrite');
END $$;

CREATE OR REPLACE FUNCTION tine.unseen_rewrites() RETURNS int8[]
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SET enable_seqscan = on AS $$
BEGIN
    RETURN ARRAY(SELECT side FROM tine.rewrites WHERE CASE WHEN xmax NOT IN ('0', xmin) THEN tine.is_superseded(xmax) END);
END $$;

-- Fails if this transaction has locked a table, as it does to read one, that was rewritten after the caller's snapshot.
-- Under READ COMMITTED that befalls a STABLE function, whose snapshot is older than its locks, and a door repeats the statement.
CREATE OR REPLACE FUNCTION tine.sees_rewrites() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
DECLARE
    sides int8[];
BEGIN
    IF pg_sequence_last_value('tine.last_rewrite') >= pg_snapshot_xmin(pg_current_snapshot())::text::int8 THEN
        sides := tine.unseen_rewrites();
    END IF;
    IF sides <> '{}' THEN
        IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN (
            SELECT to_regclass('tine_rows.' || kind || side) FROM unnest(sides) side, unnest('{l,v}'::text[]) kind)) THEN
            RAISE 'could not serialize access due to a concurrent change of a whole table on main'
            USING ERRCODE = CASE WHEN tine.read_committed() AND starts_with(session_user, 'tine_branch') THEN 'TN001' ELSE '40001' END;
        END IF;
    END IF;
    RETURN true;
END $$;

-- Says that this transaction changes a description. It takes any turn that is free, and so waits for no other.
CREATE OR REPLACE FUNCTION tine.note_description() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM tine.turns WHERE taker = pg_current_xact_id()) THEN
        UPDATE tine.turns SET taker = pg_current_xact_id() WHERE turn = (SELECT coalesce((SELECT turn FROM tine.turns LIMIT 1 FOR UPDATE SKIP LOCKED), 1));
    END IF;
END $$;

-- Has the first cut after this transaction look at every table. See subjects.sql.
CREATE OR REPLACE FUNCTION tine.doubt_subjects() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine.subjects_checked (stamp) SELECT NULL WHERE to_regclass('tine.following') IS NULL ON CONFLICT (writer) DO NOTHING;
END $$;

-- Tine reads the catalogs in the transaction's snapshot, and PostgreSQL alters the latest. So they must be the same.
CREATE OR REPLACE FUNCTION tine.require_latest_schema() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT tine.read_committed() THEN
        PERFORM tine.refuse_old_schema() FROM tine.turns WHERE CASE WHEN xmax NOT IN ('0', xmin) THEN tine.is_superseded(xmax) END;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.refuse_old_schema() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'could not serialize access due to a concurrent change of the schema' USING ERRCODE = 'serialization_failure',
        HINT = 'Tine follows a change only from a snapshot that has all earlier ones. Run the transaction again, or use READ COMMITTED.';
END $$;
