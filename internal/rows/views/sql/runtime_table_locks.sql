-- LOCK TABLE and TRUNCATE, and how they and schema changes keep each other out.
--
-- A LOCK TABLE is no writer, since migration tools hold one while they change the schema on another connection. From ROW EXCLUSIVE up
-- it shares two other keys of its branch instead. A merge takes the first whole. The second says that it is likely to write next.
DO $$ BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION tine_run.lockers_key(branch int8) RETURNS int8
        LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::int8 - branch', tine.lockers_key(0));
END $$;

CREATE OR REPLACE FUNCTION tine_run.intent_key(branch int8) RETURNS int8
LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN tine_run.table_key(branch, 0, 9);

-- Takes a lock unless that needs half of deadlock_timeout, and so gives up before anybody is made a victim.
-- Unlike a mere try, it goes ahead of those who wait for this transaction. Two sharers that both ask are a deadlock at once.
CREATE OR REPLACE FUNCTION tine_run.acquire_soon(key int8, exclusive bool) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM tine_run.be_impatient();
    RETURN tine_run.acquire(key, exclusive, 'w');
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN false;
END $$;

-- The keys by which a table's lock keeps out schema changes and merges.
CREATE OR REPLACE FUNCTION tine_run.against_changes(branch int8, tbl int8, mode int) RETURNS SETOF int8
LANGUAGE sql IMMUTABLE BEGIN ATOMIC
    SELECT key FROM (VALUES (tine_run.table_key(branch, tbl, 7), true), (tine_run.table_key(branch, tbl, 9), mode >= 3),
        (tine_run.lockers_key(branch), mode >= 3), (tine_run.intent_key(branch), mode = 3 OR mode >= 5)) keys (key, taken)
    WHERE taken;
END;

-- One attempt of tine_run.lock_tables, which undoes a failure. Read-only credentials hold up no schema change.
CREATE OR REPLACE FUNCTION tine_run.take_tables(tables int8[], mode int, writes bool, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    branch CONSTANT int8 := tine_run.branch();
    writers CONSTANT int8 := tine_run.writers_key(branch);
    keys int8[] := ARRAY(SELECT DISTINCT tine_run.against_changes(branch, id, mode) FROM unnest(tables) id WHERE tine_run.field(7) <> '0');
    lockers CONSTANT int8[] := ARRAY[tine_run.lockers_key(branch), tine_run.intent_key(branch)];
    item int8;
BEGIN
    -- A writer needs neither of those two, and whoever has one may be waiting for it.
    IF writes OR (SELECT NOT bool_and(tine_run.vacant(key, false)) FROM unnest(lockers) key) AND tine_run.holds_any(ARRAY[writers]) THEN
        keys := ARRAY(SELECT unnest(keys) EXCEPT SELECT unnest(lockers)) || writers;
    END IF;
    PERFORM tine_run.outwait(key, false, wait) FROM unnest(keys || CASE WHEN mode >= 3 THEN ARRAY[writers] END) key;
    FOREACH item IN ARRAY tables LOOP
        IF NOT tine_run.lock_table(item, mode, wait) THEN
            RETURN false;
        END IF;
    END LOOP;
    FOREACH item IN ARRAY keys LOOP
        IF NOT (pg_try_advisory_xact_lock_shared(item) OR wait = 'w' AND tine_run.acquire_soon(item, false)) THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN mode < 3 OR tine_run.vacant(writers, false);
END $$;

-- tine_run.lock_table for TRUNCATE and LOCK TABLE. It asks the doors once it has the server's locks, so that no read can slip in
-- after the answer. If they have any it lets go, and asks again to have the holders take them here, where it can wait as usual.
-- It also lets go for a schema change, whose transaction may want the table next.
-- tine.excluded lists what the transaction has shut out already, and tine.waited says that it had to wait.
DROP FUNCTION IF EXISTS tine_run.lock_tables(int8[], int, "char");
CREATE OR REPLACE FUNCTION tine_run.lock_tables(tables int8[], mode int, writes bool, wait "char") RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began CONSTANT timestamptz := clock_timestamp();
    excluded CONSTANT jsonb := coalesce(nullif(tine_run.recall('tine.excluded'), ''), '[]');
    wanted CONSTANT jsonb := (
        SELECT jsonb_agg(lock)
        FROM unnest(tables) tbl, (VALUES (1, 8), (2, 7), (3, 5)) conflicts (weak, strong), jsonb_build_object('tbl', tbl, 'mode', weak) lock
        WHERE mode >= strong AND NOT excluded @> jsonb_build_array(lock) AND tine_run.field(11) <> '0'); -- 0 is no door's session
    trying "char" := 'n';
    done bool;
BEGIN
    IF mode > 1 AND tine_run.field(7) = '0' OR writes AND NOT tine_run.may_write() THEN
        PERFORM tine_run.begin_write(); -- which refuses
    END IF;
    LOOP
        done := false;
        BEGIN
            done := tine_run.take_tables(tables, mode, writes, trying);
            EXIT WHEN done AND (wanted IS NULL OR NOT tine_run.ask_doors(wanted));
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
        IF wait <> 'w' THEN
            RETURN false;
        ELSIF clock_timestamp() - began > nullif(current_setting('lock_timeout'), '0')::interval THEN
            RAISE 'canceling statement due to lock timeout' USING ERRCODE = 'lock_not_available';
        ELSIF done AND tine_run.ask_doors(wanted) THEN
            PERFORM pg_sleep(least(0.002 + extract(epoch FROM clock_timestamp() - began) / 10, 0.2));
        END IF;
        trying := 'w';
    END LOOP;
    PERFORM set_config('tine.excluded', (excluded || wanted)::text, true) WHERE wanted IS NOT NULL;
    PERFORM set_config('tine.waited', 'on', true) WHERE trying = 'w';

    -- The tables may have been replaced by now.
    IF writes OR mode >= 3 AND tine_run.recall('tine.locks') <> '' AND tine_run.may_write() THEN
        RETURN tine_run.await_turn() AND tine_run.held() <> '' AND (mode < 7 OR (SELECT bool_and(tine_run.hold_whole(id)) FROM unnest(tables) id));
    END IF;
    PERFORM set_config('tine.whole', concat(tine_run.recall('tine.whole'), array_to_string(tables, ','), ','), true) WHERE mode >= 7; -- for tine_run.held
    RETURN tine_run.gate(); -- above READ COMMITTED only the door can tell
END $$;

-- Gives those who have just locked a table a moment to write. Once a migration has the writers' lock they would wait for it, and it may
-- go on to want their table. Returns whether none is left. A transaction that they may be waiting for gives them no time.
CREATE OR REPLACE FUNCTION tine_run.yield_to_lockers() RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    branch CONSTANT int8 := tine_run.branch();
    intent CONSTANT int8 := tine_run.intent_key(branch);
BEGIN
    RETURN tine_run.vacant(intent, true) OR NOT tine_run.holds_any(ARRAY[tine_run.writers_key(branch), tine_run.lockers_key(branch)])
        AND tine_run.be_impatient() <> '' AND tine_run.outwait(intent, true, 'w');
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Begins a schema change. It waits for any lock of the tables that it alters, for those from ROW EXCLUSIVE up of the others that it touches, and for
-- the branch's writers. It holds neither kind while it waits for the other. In a serializable transaction, altering writes all that anyone reads.
DROP FUNCTION IF EXISTS tine_run.begin_change(int8[]);
CREATE OR REPLACE FUNCTION tine_run.begin_change(altered int8[], touched int8[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keys CONSTANT int8[] := ARRAY(
        SELECT tine_run.table_key(tine_run.branch(), id, 7) FROM unnest(altered) id UNION ALL SELECT tine_run.table_key(tine_run.branch(), id, 9) FROM unnest(touched) id);
BEGIN
    PERFORM tine_run.begin_write() WHERE NOT tine_run.may_write(); -- which refuses
    LOOP
        PERFORM tine_run.outwait(key, true, 'w') FROM unnest(keys) key;
        PERFORM tine_run.yield_to_lockers();
        BEGIN
            PERFORM pg_advisory_xact_lock(tine_run.writers_key(tine_run.branch()));
            EXIT WHEN (SELECT bool_and(tine_run.acquire_soon(key, true)) IS NOT FALSE FROM unnest(keys) key);
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
    END LOOP;
    PERFORM set_config('tine.adding', '', true);
    PERFORM set_config('tine.altered', 'on', true) WHERE altered <> '{}';
END $$;

-- Begins one that only adds relations, types and functions, unless the branch's writers leave soon. It then joins them, and keeps out only other changes.
-- Returns whether it has.
CREATE OR REPLACE FUNCTION tine_run.begin_addition() RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT tine_run.may_write() OR tine_run.recall('tine.adding') = '' AND tine_run.may_replace() OR strpos(tine_run.recall('tine.locks'), '*') > 0 THEN
        RETURN false;
    END IF;
    -- It waits for an earlier addition before it becomes a writer, since that one's next step may wait for all writers.
    RETURN tine_run.acquire(tine_run.table_key(tine_run.branch(), 0, 7), true, 'w') AND tine_run.held() <> '' AND set_config('tine.adding', 'on', true) <> '';
END $$;

-- Whether a TRUNCATE may be a schema change. It can do without, so it does not wait long for the branch's other writers.
CREATE OR REPLACE FUNCTION tine_run.may_replace() RETURNS bool
LANGUAGE sql RETURN tine_run.yield_to_lockers() AND tine_run.acquire_soon(tine_run.writers_key(tine_run.branch()), true);

-- The rest lets a transaction begin again and keep its tables locked. See prologue.go in package session.

-- The locks that LOCK TABLE may take.
CREATE OR REPLACE FUNCTION tine_run.locks_for(branch int8, tables int8[], modes int[]) RETURNS TABLE (key int8, exclusive bool)
LANGUAGE sql IMMUTABLE BEGIN ATOMIC
    SELECT tine_run.table_key(branch, id, part), whole
    FROM unnest(tables, modes) asked (id, mode), LATERAL (VALUES
        (0, mode = 5, false), (1, true, mode = 8), (2, mode >= 2, mode >= 7), (3, mode = 3 OR mode >= 6, mode >= 6),
        (4, mode >= 4, mode <> 5), (5, mode = 5, false)) parts (part, taken, whole)
    WHERE taken
    UNION SELECT tine_run.against_changes(branch, id, mode), false FROM unnest(tables, modes) asked (id, mode);
END;

-- Gives the session those of them that the transaction holds, and returns them.
CREATE OR REPLACE FUNCTION tine_run.hoist(branch int8, tables int8[], modes int[]) RETURNS jsonb
LANGUAGE sql BEGIN ATOMIC
    WITH held AS MATERIALIZED (
        SELECT * FROM tine_run.locks_for(branch, tables, modes)
        INTERSECT SELECT classid::int8 << 32 | objid::int8, mode = 'ExclusiveLock' FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND objsubid = 1)
    SELECT coalesce(jsonb_agg(held), '[]') FROM held
    WHERE CASE WHEN exclusive THEN pg_try_advisory_lock(key) ELSE pg_try_advisory_lock_shared(key) END;
END;

-- Gives the next transaction those of one LOCK TABLE. A lock that the session has is granted at once, whoever waits.
CREATE OR REPLACE FUNCTION tine_run.retake(branch int8, tables int8[], modes int[], hoisted jsonb) RETURNS bool
LANGUAGE sql RETURN (
    SELECT bool_and(tine_run.acquire(key, exclusive, 'w')) FROM tine_run.locks_for(branch, tables, modes) l WHERE hoisted @> jsonb_build_array(l));

CREATE OR REPLACE FUNCTION tine_run.unhoist(hoisted jsonb) RETURNS bool
LANGUAGE sql RETURN (
    SELECT bool_and(CASE WHEN exclusive THEN pg_advisory_unlock(key) ELSE pg_advisory_unlock_shared(key) END)
    FROM jsonb_to_recordset(hoisted) AS l (key int8, exclusive bool));

-- Whether a snapshot surely has all that a branch has committed to some tables, and the sequences that it has set. Every write, a deletion too, adds a version.
-- It reads no more versions than its budget. The door asks on a connection of its own, which sees what the transaction cannot.
DROP FUNCTION IF EXISTS tine_run.locked_in_time(int8[]);
CREATE OR REPLACE FUNCTION tine_run.has_all_writes(branch int8, tables int8[], snapshot pg_snapshot, budget int8) RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off SET lock_timeout = '1s' AS $$
DECLARE
    id int8;
    counted int8;
    seen bool;
BEGIN
    FOREACH id IN ARRAY tables LOOP
        CONTINUE WHEN NOT tine.is_filled('v', id);
        EXECUTE format('SELECT count(*), bool_and(pg_visible_in_snapshot(tine_from, $2)) FROM (SELECT tine_from FROM tine_rows.v%s WHERE tine_branch = $1 LIMIT $3) v', id)
        INTO counted, seen USING branch, snapshot, budget;
        budget := budget - counted;
        IF budget = 0 OR NOT seen THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN NOT EXISTS (SELECT FROM tine.positions p WHERE p.branch = $1 AND NOT pg_visible_in_snapshot(from_xid, snapshot));
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- A number that each use of a sequence changes. last_value is read from those rows, which have no versions.
CREATE OR REPLACE FUNCTION tine_run.uses_seen() RETURNS numeric
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT coalesce(sum(at), 0) FROM tine.uses WHERE branch = tine_run.verified_branch());
