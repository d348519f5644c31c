-- LOCK TABLE and TRUNCATE, and how they and schema changes keep each other out.

-- Takes a lock unless that needs half of deadlock_timeout, and so gives up before anybody is made a victim.
-- Unlike a mere try, it goes ahead of those who wait for this transaction.
CREATE OR REPLACE FUNCTION tine_run.acquire_soon(key int8, exclusive bool) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM tine_run.be_impatient();
    RETURN tine_run.acquire(key, exclusive, 'w');
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- One attempt of tine_run.lock_tables, which undoes a failure. Read-only credentials hold up no schema change.
CREATE OR REPLACE FUNCTION tine_run.take_tables(tables int8[], mode int, writes bool, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    against_changes CONSTANT int8[] := ARRAY(
        SELECT tine_run.table_key(tine_run.branch(), id, 7) FROM unnest(tables) id WHERE tine_run.field(7) <> '0'
        UNION ALL SELECT tine_run.writers_key(tine_run.branch()) WHERE writes);
    item int8;
BEGIN
    PERFORM tine_run.outwait(key, false, wait) FROM unnest(against_changes) key;
    FOREACH item IN ARRAY tables LOOP
        IF NOT tine_run.lock_table(item, mode, wait) THEN
            RETURN false;
        END IF;
    END LOOP;
    FOREACH item IN ARRAY against_changes LOOP
        IF NOT (pg_try_advisory_xact_lock_shared(item) OR wait = 'w' AND tine_run.acquire_soon(item, false)) THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- tine_run.lock_table for TRUNCATE and LOCK TABLE. It asks the doors once it has the server's locks, so that no read can slip in
-- after the answer. If they have any it lets go, and asks again to have the holders take them here, where it can wait as usual.
-- It also lets go for a schema change, whose transaction may want the table next.
-- tine.excluded lists what the transaction has shut out already, and tine.waited says that it had to wait.
CREATE OR REPLACE FUNCTION tine_run.lock_tables(tables int8[], mode int, wait "char") RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began CONSTANT timestamptz := clock_timestamp();
    excluded CONSTANT jsonb := coalesce(nullif(tine_run.recall('tine.excluded'), ''), '[]');
    wanted CONSTANT jsonb := (
        SELECT jsonb_agg(lock)
        FROM unnest(tables) tbl, (VALUES (1, 8), (2, 7), (3, 5)) conflicts (weak, strong), jsonb_build_object('tbl', tbl, 'mode', weak) lock
        WHERE mode >= strong AND NOT excluded @> jsonb_build_array(lock) AND tine_run.field(11) <> '0'); -- 0 is no door's session
    writes CONSTANT bool := mode >= 3 AND tine_run.may_write();
    trying "char" := 'n';
    done bool;
BEGIN
    IF mode > 1 AND tine_run.field(7) = '0' THEN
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
    IF writes THEN
        RETURN tine_run.await_turn() AND tine_run.held() <> '' AND (mode < 7 OR (SELECT bool_and(tine_run.hold_whole(id)) FROM unnest(tables) id));
    END IF;
    RETURN tine_run.gate(); -- above READ COMMITTED only the door can tell
END $$;

-- Begins a schema change, which alters or drops some tables. It waits for whoever has locked one, and for the branch's
-- writers, and holds neither while it waits for the other. In a serializable transaction it writes all that anyone reads.
CREATE OR REPLACE FUNCTION tine_run.begin_change(tables int8[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keys CONSTANT int8[] := ARRAY(SELECT tine_run.table_key(tine_run.branch(), id, 7) FROM unnest(tables) id);
BEGIN
    PERFORM tine_run.begin_write() WHERE NOT tine_run.may_write(); -- which refuses
    LOOP
        PERFORM tine_run.outwait(key, true, 'w') FROM unnest(keys) key;
        BEGIN
            PERFORM pg_advisory_xact_lock(tine_run.writers_key(tine_run.branch()));
            EXIT WHEN (SELECT bool_and(tine_run.acquire_soon(key, true)) FROM unnest(keys) key);
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
    END LOOP;
    PERFORM set_config('tine.altered', 'on', true);
END $$;

-- Whether a TRUNCATE may be a schema change. It can do without, so it does not wait long for the branch's other writers.
CREATE OR REPLACE FUNCTION tine_run.may_replace() RETURNS bool
LANGUAGE sql RETURN tine_run.acquire_soon(tine_run.writers_key(tine_run.branch()), true);

-- The rest lets a transaction begin again and keep its tables locked. See prologue.go in package session.

-- The locks that tine_run.lock_tables may take.
CREATE OR REPLACE FUNCTION tine_run.locks_for(branch int8, tables int8[], modes int[]) RETURNS TABLE (key int8, exclusive bool)
LANGUAGE sql IMMUTABLE BEGIN ATOMIC
    SELECT DISTINCT coalesce(tine_run.table_key(branch, id, part), tine_run.writers_key(branch)), whole
    FROM unnest(tables, modes) asked (id, mode), LATERAL (VALUES
        (0, mode = 5, false), (1, true, mode = 8), (2, mode >= 2, mode >= 7), (3, mode = 3 OR mode >= 6, mode >= 6),
        (4, mode >= 4, mode <> 5), (5, mode = 5, false), (7, true, false), (NULL, mode >= 3, false)) parts (part, taken, whole)
    WHERE taken;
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
