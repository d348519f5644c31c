-- Cuts and fences. Tine's advisory locks count down from -2^62: each cut shares
-- that key, and each branch has the key that its id gives below it.

CREATE OR REPLACE FUNCTION tine.lock_key(branch int8) RETURNS int8
LANGUAGE sql IMMUTABLE RETURN -4611686018427387904 - branch;

-- Shared by a branch's transactions that have locked a table, and may have written nothing.
CREATE OR REPLACE FUNCTION tine.lockers_key(branch int8) RETURNS int8
LANGUAGE sql IMMUTABLE RETURN tine.lock_key((1::int8 << 41) + branch);

-- Waits for those and for the branch's writers, and keeps both out.
CREATE OR REPLACE FUNCTION tine.exclude_writers(branch int8) RETURNS bool
LANGUAGE sql RETURN pg_advisory_xact_lock(tine.lockers_key(branch)) IS NOT NULL AND pg_advisory_xact_lock(tine.lock_key(branch)) IS NOT NULL;

-- Cuts lock it in one mode, and statements that keep nothing for cuts in another. Each mode excludes only the other.
DO $$ BEGIN
    IF to_regclass('tine.gate') IS NULL THEN
        CREATE VIEW tine.gate AS SELECT;
    END IF;
END $$;

-- lineage is the branch and its ancestors.
CREATE OR REPLACE FUNCTION tine.cut(read bool, lineage int8[] DEFAULT NULL, OUT marker int8, OUT snapshot text)
LANGUAGE plpgsql AS $$
DECLARE
    tallied bool;
BEGIN
    IF read THEN
        LOCK tine.gate IN SHARE MODE;
        PERFORM pg_advisory_xact_lock_shared(tine.lock_key(0));
    END IF;
    WITH marked AS (
        INSERT INTO tine.markers AS m (snapshot, read, branch) SELECT pg_current_snapshot(), cut.read, lineage[1] FROM tine.state WHERE ready
        RETURNING m.id, m.snapshot
    ), noted AS MATERIALIZED (
        SELECT id, note.* FROM marked, tine.cut_readings(lineage) note WHERE cut.read
    ), drawn AS (
        INSERT INTO tine.draws SELECT id, readings, tally FROM noted
    )
    SELECT m.id, m.snapshot::text, (SELECT wants_tally FROM noted) INTO marker, snapshot, tallied FROM marked m;
    IF NOT FOUND THEN
        RAISE 'Tine is still adopting the tables of this database' USING ERRCODE = 'lock_not_available';
    END IF;
    IF tallied THEN
        PERFORM tine.make_tally(marker);
    END IF;
    PERFORM nextval('tine.cuts_taken') WHERE read;
END $$;

-- Tells the client at once that a cut has its snapshot and has passed every check, and now only waits to be durable.
CREATE OR REPLACE FUNCTION tine.say_taken() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'TN031';
    RETURN true;
END $$;

-- Whether this is still the database in which a cut was taken. A marker that the horizon has passed may be gone.
CREATE OR REPLACE FUNCTION tine.remembers(marker int8, snapshot text) RETURNS bool
LANGUAGE sql STABLE RETURN (
    SELECT home = tableoid::int8 AND pg_snapshot_xmax(remembers.snapshot::pg_snapshot) <= pg_snapshot_xmax(pg_current_snapshot())
       AND coalesce((SELECT m.snapshot::text = remembers.snapshot FROM tine.markers m WHERE id = marker), horizon > marker)
    FROM tine.state);

CREATE OR REPLACE FUNCTION tine.read_committed() RETURNS bool
LANGUAGE sql STABLE RETURN current_setting('transaction_isolation') IN ('read committed', 'read uncommitted');

-- Whether a cut exists. A snapshot of the whole transaction may hide a marker,
-- but not the sequence that counts them.
CREATE OR REPLACE FUNCTION tine.any_cut() RETURNS bool
LANGUAGE sql RETURN EXISTS (SELECT FROM tine.markers WHERE read) OR (NOT tine.read_committed()
    AND coalesce(pg_sequence_last_value('tine.cuts_taken'), 0) > (SELECT cuts_gone FROM tine.state));

-- Whether rows that main is about to lose must be copied first. When it says
-- no, it holds off new cuts until this transaction ends, so that stays true.
CREATE OR REPLACE FUNCTION tine.must_preserve(name text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT tine.any_cut() THEN
        LOCK tine.gate IN ROW EXCLUSIVE MODE;
        IF NOT tine.any_cut() THEN
            INSERT INTO tine.changes (side, unrecorded) SELECT id, true FROM tine.tables t WHERE t.name = must_preserve.name AND relation IS NOT NULL;
            RETURN false;
        END IF;
    END IF;
    IF NOT tine.read_committed() THEN
        PERFORM tine.require_seen(t) FROM tine.tables t JOIN pg_class c ON c.oid = relation WHERE t.name = must_preserve.name;
    END IF;
    PERFORM tine.note_losses();
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine.fenced(branch int8) RETURNS bool
LANGUAGE sql STABLE PARALLEL SAFE RETURN EXISTS (SELECT FROM tine.fences WHERE span @> branch);

CREATE OR REPLACE FUNCTION tine.check_open(branch int8) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF EXISTS (SELECT FROM tine.fences WHERE span @> branch) THEN
        RAISE 'branch discarded' USING ERRCODE = 'TN002';
    END IF;
    RETURN tine.sees_rewrites();
END $$;

CREATE OR REPLACE FUNCTION tine.begin_write(branch int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    reason text;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(tine.lock_key(branch));
    IF pg_sequence_last_value('tine.last_hold') % 2 = 1 THEN
        RAISE 'Tine is being detached' USING ERRCODE = 'read_only_sql_transaction', HINT = 'If tine detach was interrupted, run it again.';
    END IF;
    IF tine.read_committed() THEN
        PERFORM FROM tine.fences WHERE span @> branch;
        IF NOT FOUND THEN
            RETURN true;
        END IF;
    ELSE
        -- The exclusion constraint sees fences that the snapshot does not. Two such inserts at once could deadlock.
        -- So could one and that of tine.fence, were it not for ON CONFLICT, which has no row of its own in the way while it waits.
        BEGIN
            PERFORM pg_advisory_xact_lock(hashint8extended(tine.lock_key(branch), 0));
            INSERT INTO tine.fences VALUES (int8range(branch, branch, '[]')) ON CONFLICT DO NOTHING;
            IF NOT FOUND THEN
                RAISE serialization_failure;
            END IF;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION
            WHEN SQLSTATE 'TN0RB' THEN RETURN true;
            WHEN serialization_failure THEN -- for a fence beyond the snapshot too. A conflict with other transactions gives its reason.
                GET STACKED DIAGNOSTICS reason = PG_EXCEPTION_DETAIL;
                IF reason <> '' THEN
                    RAISE;
                END IF;
        END;
    END IF;
    RAISE 'branch discarded' USING ERRCODE = 'TN002';
END $$;

CREATE OR REPLACE FUNCTION tine.hold(hold int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM tine.state FOR UPDATE;
    PERFORM setval('tine.last_hold', greatest(hold, pg_sequence_last_value('tine.last_hold')));
END $$;

-- The forks whose locks are held, as they are by each open transaction that has written.
CREATE OR REPLACE FUNCTION tine.writing() RETURNS int8[]
LANGUAGE sql RETURN ARRAY(
    SELECT DISTINCT tine.lock_key(0) - key FROM pg_locks, LATERAL (SELECT classid::int8 << 32 | objid::int8) k (key)
    WHERE locktype = 'advisory' AND objsubid = 1 AND key BETWEEN tine.lock_key(1::int8 << 40) AND tine.lock_key(2)
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));

CREATE OR REPLACE FUNCTION tine.fence(branches int8[], gaps int8[], discards int8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    spans int8multirange := (SELECT range_agg(int8range(b - coalesce(gap, 0), b, '[]')) FROM unnest(branches, gaps) f (b, gap));
BEGIN
    PERFORM FROM tine.state FOR UPDATE;
    PERFORM setval('tine.last_fence', greatest(discards, pg_sequence_last_value('tine.last_fence')));
    WITH touching AS (
        DELETE FROM tine.fences USING unnest(spans) s WHERE span && int8range(lower(s) - 1, upper(s) + 1) RETURNING span
    )
    SELECT spans + coalesce(range_agg(span), '{}') INTO spans FROM touching;
    INSERT INTO tine.fences SELECT unnest(spans);
END $$;

-- The snapshot that sees every transaction, and so a branch as it is now.
CREATE OR REPLACE FUNCTION tine.now() RETURNS pg_snapshot
LANGUAGE sql IMMUTABLE RETURN '9223372036854775807:9223372036854775807:'::pg_snapshot;

-- A snapshot of main's of which this server has every row. A row host has its own.
CREATE OR REPLACE FUNCTION tine.main_shown() RETURNS pg_snapshot
LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN pg_current_snapshot(); END $$;

CREATE OR REPLACE FUNCTION tine.current_in(snapshot pg_snapshot, from_xid xid8, to_xid xid8) RETURNS bool
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN pg_visible_in_snapshot(from_xid, snapshot) AND NOT pg_visible_in_snapshot(to_xid, snapshot);

CREATE OR REPLACE FUNCTION tine.main_objects(snapshot pg_snapshot) RETURNS int8[]
LANGUAGE sql STABLE RETURN ARRAY(SELECT id FROM tine.objects WHERE tine.current_in(snapshot, from_xid, to_xid) ORDER BY id);

-- Some of main's objects, as a schema.Catalog. Subject -1 is for those that are older than it: see upgrade/6/subjects.sql.
CREATE OR REPLACE FUNCTION tine.catalog(objects int8[]) RETURNS jsonb
LANGUAGE sql STABLE RETURN (
    SELECT coalesce(jsonb_object_agg(CASE kind WHEN 'move' THEN 'era' ELSE kind || 's' END, CASE kind WHEN 'move' THEN to_jsonb(last) ELSE descriptions END), '{}')
        || jsonb_build_object('named', jsonb_agg(jsonb_path_query_array(descriptions, '$[*].named')) FILTER (WHERE kind = 'shared' AND descriptions @? '$[*].named') -> 0) FROM (
        SELECT kind, jsonb_agg(description ORDER BY object) AS descriptions, max(object) AS last FROM (
            SELECT * FROM tine.objects WHERE id = ANY ($1) AND (kind, object) <> ('subject', -1)
            UNION ALL SELECT * FROM tine.objects WHERE (to_xid, kind, object) = ('9223372036854775807', 'subject', -1) AND id <> ALL ($1)) o
        GROUP BY kind) kinds);

CREATE OR REPLACE FUNCTION tine.digest(objects int8[]) RETURNS text
LANGUAGE sql STABLE RETURN left(encode(sha256(array_send(objects)), 'hex'), 16);

-- The generation that the nearest of some branches has made, each as of its snapshot (NULL: now).
CREATE OR REPLACE FUNCTION tine.inherited_generation(branches int8[], snapshots pg_snapshot[]) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT generation FROM unnest(branches, snapshots) l (branch, snapshot) JOIN tine.schemas USING (branch)
            WHERE tine.current_in(coalesce(snapshot, tine.now()), from_xid, to_xid) ORDER BY branch DESC LIMIT 1);
END $$;

-- The generation of a whole lineage: nearest first, and main last.
CREATE OR REPLACE FUNCTION tine.generation(branches int8[], snapshots pg_snapshot[]) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce(tine.inherited_generation(branches, snapshots),
        tine.digest(tine.main_objects(coalesce(snapshots[cardinality(snapshots)], tine.now()))));
END $$;

-- NULL while the branch has the schema that it inherited.
CREATE OR REPLACE FUNCTION tine.own_generation(branch int8) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    RETURN (SELECT generation FROM tine.schemas s WHERE s.branch = own_generation.branch AND to_xid = '9223372036854775807');
END $$;
