-- SERIALIZABLE, within one branch. PostgreSQL's own predicate locks would cover
-- pages that siblings and main share. So the transaction really runs at
-- REPEATABLE READ, notes what it reads, and is certified as it commits.
--
-- A missed B if they overlapped and A read something that B wrote. Every anomaly
-- has an A that missed B and a B that missed C, with C the first to commit. A
-- may be C. Whichever of A and B commits later finds the others here, and fails.
--
-- An item is the hash of a table, or of a table and a key. Zero is in every write, so to read it is to read everything.
-- One is in every read, and is written by a change of a table's definition.

CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.certified (
    branch   int8,
    xact     xid8 DEFAULT pg_current_xact_id(),
    position int8 NOT NULL, -- in the order of commits
    snapshot pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
    reads    int8[] NOT NULL,
    writes   int8[] NOT NULL,
    missed   xid8, -- the first to commit of those that it missed
    PRIMARY KEY (branch, xact)
);

-- The setting tine.reads lists the items, and is empty at other isolation levels.
-- A constraint's search is no read: locks keep it true.
CREATE OR REPLACE FUNCTION tine_run.note_read(tbl int8, key int8) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
DECLARE
    reads text := tine_run.recall('tine.reads');
    item text := hashint8extended(tbl, 0) # CASE WHEN length(reads) < 20000 THEN coalesce(key, 0) ELSE 0 END;
BEGIN
    RETURN reads = '' OR tine_run.recall('tine.latest') ^@ 'SELECT tine_run.pack(tine_g_' OR strpos(reads, ',' || item || ',') > 0
        OR set_config('tine.reads', reads || item || ',', true) <> '';
END $$;

-- A transaction that looked for a key, and then collides with one that it cannot see, is told to retry.
CREATE OR REPLACE FUNCTION tine_run.has_read(tbl int8, key int8) RETURNS bool
LANGUAGE sql STABLE RETURN string_to_array(trim(tine_run.recall('tine.reads'), ','), ',')::int8[]
    && ARRAY[0, hashint8extended(tbl, 0), hashint8extended(tbl, 0) # key];

-- For a rollback to a savepoint, which loses the notes since.
CREATE OR REPLACE FUNCTION tine_run.note_all_read() RETURNS bool
LANGUAGE sql RETURN tine_run.recall('tine.reads') = '' OR set_config('tine.reads', ',0,', true) <> '';

CREATE OR REPLACE FUNCTION tine_run.isolation() RETURNS text
LANGUAGE sql STABLE RETURN CASE tine_run.recall('tine.reads') WHEN '' THEN current_setting('transaction_isolation') ELSE 'serializable' END;

CREATE OR REPLACE FUNCTION tine_run.items_written() RETURNS int8[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    t record;
    items int8[] := '{}';
    keys int8[];
BEGIN
    FOR t IN SELECT id, key, hashint8extended(id, 0) AS item FROM tine.tables
        WHERE id IN (SELECT substring(relation::regclass::text FROM '^tine_rows\.v(\d+)$')::int8 FROM pg_locks
                     WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock')
    LOOP
        BEGIN
            EXECUTE format('SELECT array_agg($1 # hash_record_extended(ROW(%s), 0)) FROM tine_rows.v%s WHERE tine_branch = $2 AND tine_from = $3',
                array_to_string(t.key, ', '), t.id) INTO keys USING t.item, tine_run.branch(), pg_current_xact_id();
        EXCEPTION WHEN undefined_function THEN -- no read names such a key either
            keys := '{}';
        END;
        items := CASE WHEN keys IS NULL THEN items ELSE items || keys || ARRAY[t.item, 0] END;
    END LOOP;
    RETURN items;
END $$;

-- Judges the transaction's own row against those that its snapshot does not see.
-- It returns the first that it missed, or fails.
CREATE OR REPLACE FUNCTION tine_run.judge() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own tine_run.certified := (SELECT c FROM tine_run.certified c WHERE branch = tine_run.branch() AND xact = pg_current_xact_id());
    other tine_run.certified;
BEGIN
    FOR other IN SELECT * FROM tine_run.certified
        WHERE branch = own.branch AND xact >= pg_snapshot_xmin(own.snapshot) AND xact <> own.xact AND NOT pg_visible_in_snapshot(xact, own.snapshot)
        ORDER BY position
    LOOP
        -- An A that wrote nothing does harm only if it saw C.
        IF own.reads && other.writes THEN
            own.missed := coalesce(own.missed, other.xact);
            EXIT WHEN other.missed IS NOT NULL AND (own.writes <> '{}' OR pg_visible_in_snapshot(other.missed, own.snapshot));
        END IF;
        EXIT WHEN own.missed IS NOT NULL AND other.reads && own.writes AND (other.writes <> '{}' OR pg_visible_in_snapshot(own.missed, other.snapshot));
        other := NULL;
    END LOOP;
    IF other.xact IS NOT NULL THEN
        RAISE 'could not serialize access due to read/write dependencies among transactions'
        USING ERRCODE = 'serialization_failure', HINT = 'The transaction might succeed if retried.';
    END IF;
    RETURN own.missed;
END $$;

CREATE OR REPLACE FUNCTION tine_run.certify() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own int8 := tine_run.verified_branch();
    reads int8[] := string_to_array(trim(coalesce(nullif(tine_run.recall('tine.reads'), ''), '0'), ','), ',');
    writes int8[] := CASE WHEN pg_current_xact_id_if_assigned() IS NULL THEN '{}' ELSE tine_run.items_written() END;
    first xid8;
BEGIN
    reads := reads || CASE WHEN reads <> '{}' THEN '{1}'::int8[] END;
    writes := writes || CASE WHEN tine_run.recall('tine.altered') <> '' THEN '{1}'::int8[] END;
    IF tine_run.field(7) <> '0' AND reads || writes <> '{}' THEN
        PERFORM pg_advisory_xact_lock(tine_run.table_key(own, 0, 0));
        INSERT INTO tine_run.certified (branch, position, reads, writes) OVERRIDING SYSTEM VALUE -- an identity until format 4
        VALUES (own, tine.next_order(), reads, writes);
        first := tine_run.latest('SELECT tine_run.judge()');
        UPDATE tine_run.certified SET missed = first WHERE first IS NOT NULL AND branch = own AND xact = pg_current_xact_id();
    END IF;
END $$;

-- The rest is for READ ONLY DEFERRABLE. Each transaction that may write shares this lock, which nobody takes whole.
CREATE OR REPLACE FUNCTION tine_run.join_serial(branch int8) RETURNS void
LANGUAGE sql RETURN pg_advisory_xact_lock_shared(tine_run.table_key(branch, 0, 1));

CREATE OR REPLACE FUNCTION tine_run.serial_writers() RETURNS text[]
LANGUAGE sql RETURN ARRAY(SELECT virtualtransaction FROM pg_locks
    WHERE locktype = 'advisory' AND objsubid = 1 AND classid::int8 << 32 | objid::int8 = tine_run.table_key(tine_run.branch(), 0, 1));

-- Whether a snapshot sees no C that was missed by a B which it does not see. It is asked on another connection.
CREATE OR REPLACE FUNCTION tine_run.is_safe(own int8, seen pg_snapshot) RETURNS bool
LANGUAGE sql STABLE RETURN NOT EXISTS (
    SELECT FROM tine_run.certified WHERE branch = own AND xact >= pg_snapshot_xmin(seen)
      AND NOT pg_visible_in_snapshot(xact, seen) AND pg_visible_in_snapshot(missed, seen) AND writes <> '{}');

-- Waits for those that are open, and holds up none that begin later. It returns the transaction's snapshot.
CREATE OR REPLACE FUNCTION tine_run.defer() RETURNS pg_snapshot
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began CONSTANT timestamptz := clock_timestamp();
    earlier CONSTANT text[] := tine_run.serial_writers();
BEGIN
    WHILE earlier <> '{}' AND earlier && tine_run.serial_writers() LOOP
        PERFORM pg_sleep(least(0.002 + extract(epoch FROM clock_timestamp() - began) / 10, 0.2));
    END LOOP;
    RETURN pg_current_snapshot();
END $$;
