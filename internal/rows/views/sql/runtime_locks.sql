-- Locks between the transactions of one branch. An inherited row has no tuple
-- of the branch's own to lock, so these are advisory locks on hashes that
-- include the branch.
--
-- The server's lock table is small and main shares it. After 256 locks a
-- transaction spills: it marks the table as crowded, and holds further locks as
-- uncommitted rows of tine_run.spilled. For each of those it first waits out the
-- advisory lock. Others take the advisory lock and then, in a crowded table, such
-- a row as well. So whichever of two comes second meets the first.
--
-- wait is w (wait), n (NOWAIT) or s (SKIP LOCKED).

-- An exclusive lock is a /64 network, and a shared one its holder's address in
-- that network. Every row is gone by commit, so a transaction sees only its own.
CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.spilled (lock inet NOT NULL, EXCLUDE USING spgist (lock WITH &&));

CREATE OR REPLACE FUNCTION tine_run.unspill() RETURNS trigger
LANGUAGE plpgsql AS $$ BEGIN DELETE FROM tine_run.spilled WHERE ctid = NEW.ctid; RETURN NULL; END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'tine_run.spilled'::regclass) THEN
        CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT OR UPDATE ON tine_run.spilled DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION tine_run.unspill();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine_run.address(key int8) RETURNS inet
LANGUAGE sql STABLE RETURN format('%s:%s:%s:%s::', to_hex(key >> 48 & 65535), to_hex(key >> 32 & 65535), to_hex(key >> 16 & 65535), to_hex(key & 65535))::inet;

-- A table's own keys. 1 to 5 are held for the first five modes of LOCK TABLE, 0 marks it as crowded, 6 is for runtime_sets.sql,
-- 7 is shared by every LOCK TABLE, against a schema change, and 9 by those from ROW EXCLUSIVE up. 8 is shared by whoever has asked for a mode that shuts writers out.
CREATE OR REPLACE FUNCTION tine_run.table_key(branch int8, tbl int8, mode int) RETURNS int8
LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN hashint8extended(tbl, branch) # (mode::int8 << 32);

-- A row's key, from its table's key 0 and its hash. A branch chooses the row, and that hash can be run backwards. This one cannot.
CREATE OR REPLACE FUNCTION tine_run.row_key(crowded int8, hash int8) RETURNS int8
LANGUAGE sql STABLE PARALLEL SAFE RETURN ('x' || encode(sha256(int8send(crowded) || int8send(hash)), 'hex'))::bit(64)::int8;

CREATE OR REPLACE FUNCTION tine_run.acquire(key int8, exclusive bool, wait "char") RETURNS bool
LANGUAGE sql RETURN CASE
    WHEN exclusive AND pg_try_advisory_xact_lock(key) THEN true
    WHEN NOT exclusive AND pg_try_advisory_xact_lock_shared(key) THEN true
    WHEN wait <> 'w' THEN false
    WHEN exclusive THEN pg_advisory_xact_lock(key) IS NOT NULL
    ELSE pg_advisory_xact_lock_shared(key) IS NOT NULL END;

-- Whether a lock could be had now. No cancel can come between the two halves of one expression.
CREATE OR REPLACE FUNCTION tine_run.vacant(key int8, exclusive bool) RETURNS bool
LANGUAGE sql RETURN CASE WHEN exclusive THEN pg_try_advisory_lock(key) AND pg_advisory_unlock(key)
                         ELSE pg_try_advisory_lock_shared(key) AND pg_advisory_unlock_shared(key) END;

-- Before PostgreSQL 17 a try for a key's other mode fails once anybody is queued, even for the holder that they wait for. The call
-- that waits is granted at once. So wherever a failed try would be taken for another's lock, one of these two follows it.

-- Whether this session shares a key with nobody, though a try to have it whole has failed.
CREATE OR REPLACE FUNCTION tine_run.sole_sharer(key int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('server_version_num')::int >= 170000 OR NOT tine_run.vacant(key, false) THEN
        RETURN false;
    END IF;
    RETURN (SELECT bool_and(pid IS NOT DISTINCT FROM pg_backend_pid()) IS TRUE FROM pg_catalog.pg_locks
            WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = key AND granted);
END $$;

-- Takes a key's other mode if nobody else holds it. The queue may empty meanwhile, so its caller sets a short lock_timeout.
CREATE OR REPLACE FUNCTION tine_run.pass_queue(key int8, exclusive bool) RETURNS bool
LANGUAGE sql RETURN CASE WHEN exclusive THEN tine_run.sole_sharer(key) ELSE tine_run.vacant(key, true) END AND tine_run.acquire(key, exclusive, 'w');

-- Like acquire, but keeps nothing.
CREATE OR REPLACE FUNCTION tine_run.outwait(key int8, exclusive bool, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.vacant(key, exclusive) THEN
        RETURN true;
    ELSIF wait <> 'w' THEN
        RETURN false;
    END IF;
    BEGIN
        PERFORM tine_run.acquire(key, exclusive, wait);
        RAISE SQLSTATE 'TN0RB';
    EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        RETURN true;
    END;
END $$;

-- The branch's writers share this lock, and a schema change or a merge takes it whole. The role cannot call tine.lock_key.
--
-- PostgreSQL has no such lock, so it must close no cycle that can be avoided. A transaction that lacks it waits
-- for it before it locks a table to write, and takes it only once it has the first table or row that it waited for.
DO $$ BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION tine_run.writers_key(branch int8) RETURNS int8
        LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::int8 - branch', tine.lock_key(0));
END $$;

CREATE OR REPLACE FUNCTION tine_run.may_write() RETURNS bool
LANGUAGE sql STABLE RETURN tine_run.field(7) <> '0' AND current_setting('transaction_read_only') = 'off';

-- Precedes a table's lock that only a writer may have.
CREATE OR REPLACE FUNCTION tine_run.await_turn() RETURNS bool
LANGUAGE sql RETURN CASE
    WHEN current_setting('tine.ahead', true) <> '' OR NOT tine_run.may_write() THEN tine_run.begin_write() > 0 -- which may refuse
    WHEN current_setting('tine.locks', true) <> '' THEN true
    ELSE tine_run.outwait(tine_run.writers_key(tine_run.branch()), false, 'w') END;

-- The number of the transaction's locks, then the tables that it holds whole, with * for all.
CREATE OR REPLACE FUNCTION tine_run.held() RETURNS text
LANGUAGE sql RETURN coalesce(nullif(current_setting('tine.locks', true), ''),
    CASE WHEN tine_run.begin_write() > 0 THEN set_config('tine.locks', '0,' || tine_run.recall('tine.whole'), true) END);

CREATE OR REPLACE FUNCTION tine_run.holds_whole(held text, tbl int8) RETURNS bool
LANGUAGE sql STABLE RETURN strpos(held, concat(',', tbl, ',')) > 0 OR strpos(held, '*') > 0;

CREATE OR REPLACE FUNCTION tine_run.lock(tbl int8, value int8, exclusive bool, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    held text := tine_run.recall('tine.locks');
    taken int;
    crowded int8 := tine_run.table_key(tine_run.branch(), tbl, 0);
    key int8 := tine_run.row_key(crowded, value);
BEGIN
    IF held = '' THEN
        IF wait = 'w' AND NOT (tine_run.vacant(key, exclusive) AND tine_run.vacant(crowded, true)) AND tine_run.may_write() THEN
            RETURN tine_run.contend(crowded, value, key, exclusive, wait, '0,') AND tine_run.begin_write() > 0;
        END IF;
        held := tine_run.held();
    END IF;
    taken := split_part(held, ',', 1);
    -- Each transaction compiles the expressions that it reaches, so the usual case gets a short one.
    IF taken < 256 AND pg_try_advisory_lock(crowded) AND pg_advisory_unlock(crowded)
       AND pg_try_advisory_xact_lock_shared(crowded # (2::int8 + exclusive::int << 32))
       AND (CASE WHEN exclusive THEN pg_try_advisory_xact_lock(key) ELSE pg_try_advisory_xact_lock_shared(key) END)
       AND pg_try_advisory_lock(crowded) AND pg_advisory_unlock(crowded) THEN
        RETURN set_config('tine.locks', concat(taken + 1, ltrim(held, '0123456789')), true) IS NOT NULL;
    END IF;
    RETURN tine_run.holds_whole(held, tbl) OR tine_run.contend(crowded, value, key, exclusive, wait, held);
END $$;

-- The rest of tine_run.join_writers. It holds nothing while it waits for a SHARE, whose holder may go on to write or truncate.
CREATE OR REPLACE FUNCTION tine_run.queue_to_write(writing int8, sharing int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    FOR round IN 1 .. 3 LOOP
        BEGIN
            IF tine_run.outwait(sharing, true, 'w') AND tine_run.acquire(writing, false, 'w') AND tine_run.vacant(sharing, true) THEN
                RETURN true;
            END IF;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
    END LOOP;
    RETURN tine_run.acquire(writing, false, 'w') AND tine_run.outwait(sharing, true, 'w'); -- lest it starve
END $$;

-- Takes ROW EXCLUSIVE.
CREATE OR REPLACE FUNCTION tine_run.join_writers(crowded int8, wait "char") RETURNS bool
LANGUAGE sql RETURN tine_run.vacant(crowded # (5::int8 << 32), true) AND pg_try_advisory_xact_lock_shared(crowded # (3::int8 << 32))
    AND tine_run.vacant(crowded # (5::int8 << 32), true) OR wait = 'w' AND tine_run.queue_to_write(crowded # (3::int8 << 32), crowded # (5::int8 << 32));

-- Whether the transaction has one of some keys. This is slow, and so only comes before a wait.
CREATE OR REPLACE FUNCTION tine_run.holds_any(keys int8[]) RETURNS bool
LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = ANY (keys));
END $$;

-- Whether it has one of a table's keys from this one up to 3. All that must wait for a lower of those must wait for
-- a higher. So it can do without the lower, which somebody who waits for it may have.
CREATE OR REPLACE FUNCTION tine_run.holds_from(crowded int8, part int) RETURNS bool
LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
BEGIN
    RETURN tine_run.holds_any(ARRAY(SELECT crowded # (higher::int8 << 32) FROM generate_series(part, 3) higher));
END $$;

-- Whether a reader that has met a table's lock is to do without. One that has waited for a refresh must be run again, so one that
-- cannot be reads the old rows. So does a writer, for whom the refresh has to wait anyway. See runtime_refresh.sql.
CREATE OR REPLACE FUNCTION tine_run.passes_refresh(crowded int8) RETURNS bool
LANGUAGE plpgsql PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN NOT tine_run.vacant(crowded # (10::int8 << 32), true) AND (tine_run.recall('tine.once') = 'true' OR tine_run.recall('tine.locks') <> ''
        OR (nullif(tine_run.recall('tine.translations'), '')::jsonb ? 'committed') IS TRUE);
END $$;

-- Takes ACCESS SHARE or ROW SHARE.
CREATE OR REPLACE FUNCTION tine_run.join_sharers(crowded int8, mode int) RETURNS bool
LANGUAGE sql RETURN pg_try_advisory_xact_lock_shared(crowded # (mode::int8 << 32)) OR tine_run.holds_from(crowded, mode) OR tine_run.passes_refresh(crowded)
    OR pg_advisory_xact_lock_shared(crowded # (mode::int8 << 32)) IS NOT NULL;

-- Takes the table's lock that goes with a row's.
CREATE OR REPLACE FUNCTION tine_run.join_lockers(crowded int8, exclusive bool) RETURNS bool
LANGUAGE sql RETURN CASE WHEN exclusive THEN tine_run.join_writers(crowded, 'w') ELSE tine_run.join_sharers(crowded, 2) END;

-- The same, as a statement begins. Its snapshot is from before any wait, and PostgreSQL would take it after.
CREATE OR REPLACE FUNCTION tine_run.join_first(tbl int8, exclusive bool) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    crowded CONSTANT int8 := tine_run.table_key(tine_run.branch(), tbl, 0);
    waits bool;
BEGIN
    IF tine_run.await_turn() AND (NOT exclusive OR tine_run.vacant(crowded # (5::int8 << 32), true))
       AND pg_try_advisory_xact_lock_shared(crowded # (2::int8 + exclusive::int << 32))
       AND (NOT exclusive OR tine_run.vacant(crowded # (5::int8 << 32), true)) THEN
        RETURN true;
    ELSIF tine_run.holds_from(crowded, 3) THEN
        RETURN true;
    END IF;
    -- It may only have met another's glance at one of those keys. Whoever shuts it out holds key 4, or until then key 8.
    waits := NOT tine_run.vacant(crowded # (8::int8 << 32), true)
        OR NOT (tine_run.vacant(crowded # (4::int8 << 32), true) OR tine_run.sole_sharer(crowded # (4::int8 << 32)));
    RETURN tine_run.join_lockers(crowded, exclusive) AND (NOT waits OR NOT tine_run.read_committed() OR tine_run.lost_race());
END $$;

-- The trigger by which a write locks its table, though it may find no row. An INSERT is not always one that can be run again.
CREATE OR REPLACE FUNCTION tine_run.lock_target() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
    done bool;
BEGIN
    IF TG_OP = 'INSERT' THEN
        done := tine_run.await_turn() AND tine_run.join_writers(tine_run.table_key(tine_run.branch(), TG_ARGV[0]::int8, 0), 'w');
    ELSE
        done := tine_run.join_first(TG_ARGV[0]::int8, true);
    END IF;
    RETURN NULL;
END $$;

-- Whether no other transaction has either lock.
CREATE OR REPLACE FUNCTION tine_run.locks_alone(crowded int8) RETURNS bool
LANGUAGE sql RETURN tine_run.vacant(crowded # (2::int8 << 32), true) AND tine_run.vacant(crowded # (3::int8 << 32), true);

-- Waits for another's spilled lock, and keeps nothing. Once the savepoint in which a row was made has been released, the server waits for its whole
-- transaction, though a rollback to an earlier savepoint may free it. So this looks again, each time that the server has looked for a deadlock.
CREATE OR REPLACE FUNCTION tine_run.outwait_spilled(wanted inet, patience interval) RETURNS void
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    deadline CONSTANT timestamptz := clock_timestamp() + patience;
    spell CONSTANT interval := current_setting('deadlock_timeout')::interval + '100ms';
BEGIN
    LOOP
        BEGIN
            PERFORM set_config('lock_timeout', greatest(1, extract(epoch FROM least(spell, deadline - clock_timestamp())) * 1000)::int::text, true);
            INSERT INTO tine_run.spilled VALUES (wanted) ON CONFLICT DO NOTHING;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION
            WHEN SQLSTATE 'TN0RB' THEN RETURN;
            WHEN lock_not_available THEN
                IF clock_timestamp() >= deadline THEN
                    RAISE;
                END IF;
        END;
    END LOOP;
END $$;

-- The rest of tine_run.lock. Unless it may wait, its caller undoes a failure and sets a short lock_timeout.
DROP FUNCTION IF EXISTS tine_run.contend(int8, int8, bool, "char", text);
CREATE OR REPLACE FUNCTION tine_run.contend(crowded int8, value int8, key int8, exclusive bool, wait "char", held text) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    taken int := split_part(held, ',', 1);
    wanted inet := CASE WHEN exclusive THEN set_masklen(tine_run.address(key), 64) ELSE tine_run.address(key) + pg_backend_pid() END;
    sets int8 := crowded # (6::int8 << 32);
    done bool := tine_run.join_lockers(crowded, exclusive);
BEGIN
    -- Another's sets come first, so that nothing is held meanwhile which it may come to want.
    WHILE NOT (tine_run.vacant(sets, false)
               OR CASE wait WHEN 'w' THEN tine_run.passes_sets(crowded, value, exclusive) ELSE tine_run.meet_sets(crowded, value, exclusive) END) LOOP
        done := tine_run.outwait(sets, false, 'w');
    END LOOP;
    IF NOT tine_run.vacant(key, exclusive) AND tine_run.holds_in_set(crowded, value, exclusive) THEN
        RETURN true; -- whoever has the advisory lock is waiting for that set
    END IF;
    IF taken < 256 THEN
        IF NOT (tine_run.acquire(key, exclusive, wait) OR tine_run.pass_queue(key, exclusive)) THEN
            RETURN false;
        ELSIF set_config('tine.locks', concat(taken + 1, ltrim(held, '0123456789')), true) <> '' AND tine_run.vacant(crowded, true) THEN
            RETURN true;
        END IF;
    ELSIF NOT (tine_run.acquire(crowded, false, 'w') AND tine_run.vacant(key, exclusive)) THEN
        -- Whoever has the advisory lock may be waiting for this transaction's row.
        IF EXISTS (SELECT FROM tine_run.spilled WHERE lock >>= wanted) THEN
            RETURN true;
        ELSIF NOT (tine_run.outwait(key, exclusive, wait) OR tine_run.pass_queue(key, exclusive)) THEN
            RETURN false;
        END IF;
    END IF;
    IF taken < 256 AND wait = 'w' THEN
        PERFORM tine_run.outwait_spilled(wanted, nullif(current_setting('lock_timeout'), '0')::interval);
    END IF;
    INSERT INTO tine_run.spilled VALUES (wanted) ON CONFLICT DO NOTHING;
    IF exclusive AND NOT FOUND THEN
        UPDATE tine_run.spilled SET lock = wanted WHERE lock << wanted;
    END IF;
    RETURN true;
END $$;

-- Whether the client's statement comes to something for the first time. It borrows the table as a set.
CREATE OR REPLACE FUNCTION tine_run.first_visit(what text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine_run.spilled VALUES (tine_run.address(hashtextextended(concat(what, statement_timestamp()), pg_backend_pid()))) ON CONFLICT DO NOTHING;
    RETURN FOUND;
END $$;

-- strength is 1 to 4: KEY SHARE, SHARE, NO KEY UPDATE and UPDATE. One lock
-- stands for the row's key and another for the rest of it.
CREATE OR REPLACE FUNCTION tine_run.lock_row(tbl int8, hash int8, strength int, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF wait <> 'w' THEN
        RETURN tine_run.held() <> '' AND tine_run.try_row(tbl, hash, strength);
    END IF;
    RETURN (strength = 1 OR tine_run.lock(tbl, hash, strength > 2, wait))
       AND (strength IN (2, 3) OR tine_run.lock(tbl, ~hash, strength = 4, wait));
END $$;

-- Whether surely no other transaction holds a row to write it: not by its own lock, a spilled one, or its table's.
CREATE OR REPLACE FUNCTION tine_run.row_vacant(tbl int8, hash int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    crowded int8 := tine_run.table_key(tine_run.branch(), tbl, 0);
BEGIN
    RETURN tine_run.vacant(tine_run.row_key(crowded, hash), false) AND tine_run.vacant(crowded, true) AND tine_run.vacant(crowded # (2::int8 << 32), false);
END $$;

-- Takes both locks or neither. An insert cannot be told not to wait, only how long.
CREATE OR REPLACE FUNCTION tine_run.try_row(tbl int8, hash int8, strength int) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 1 AS $$
BEGIN
    IF (strength = 1 OR tine_run.lock(tbl, hash, strength > 2, 'n')) AND (strength IN (2, 3) OR tine_run.lock(tbl, ~hash, strength = 4, 'n')) THEN
        RETURN true;
    END IF;
    RAISE lock_not_available;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- mode is 1 to 8, from ACCESS SHARE to ACCESS EXCLUSIVE. A mode shuts others out
-- by holding their keys exclusively, except that SHARE must admit its own kind.
-- So it waits for the writers to leave, and crowds the table so that new ones look for it.
-- This takes one of those five parts.
CREATE OR REPLACE FUNCTION tine_run.lock_part(crowded int8, mode int, part int, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    key CONSTANT int8 := crowded # (part::int8 << 32);
BEGIN
    RETURN CASE part
        WHEN 1 THEN tine_run.acquire(key, mode = 8, wait)
        WHEN 2 THEN mode < 2 OR tine_run.acquire(key, mode >= 7, wait)
        WHEN 3 THEN CASE mode WHEN 3 THEN tine_run.join_writers(crowded, wait) ELSE mode < 6 OR tine_run.acquire(key, true, wait) END
        WHEN 4 THEN mode < 4 OR tine_run.acquire(key, mode <> 5, wait)
        WHEN 5 THEN mode <> 5 OR tine_run.share_table(crowded, crowded # (3::int8 << 32), key, wait) END;
END $$;

-- Takes them in turn, but for one that it may have already, and returns the first that it could not have.
DROP FUNCTION IF EXISTS tine_run.lock_parts(int8, int, "char");
CREATE OR REPLACE FUNCTION tine_run.lock_parts(crowded int8, mode int, had int, wait "char") RETURNS int
LANGUAGE plpgsql AS $$
DECLARE
    part int;
BEGIN
    FOREACH part IN ARRAY array_remove('{1, 2, 4, 3, 5}'::int[], had) LOOP
        IF NOT tine_run.lock_part(crowded, mode, part, wait) THEN
            RETURN part;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- It waits for one part while it holds no other, since whoever it waits for may go on to want those. On a busy table
-- the parts may never be free together, so after some rounds it keeps each that it gets.
CREATE OR REPLACE FUNCTION tine_run.lock_table(tbl int8, mode int, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    crowded CONSTANT int8 := tine_run.table_key(tine_run.branch(), tbl, 0);
    done bool := mode < 5 OR tine_run.acquire(crowded # (8::int8 << 32), false, 'w');
    missing int;
BEGIN
    FOR round IN 1 .. CASE wait WHEN 'w' THEN 4 ELSE 0 END LOOP
        BEGIN
            done := missing IS NULL OR tine_run.lock_part(crowded, mode, missing, 'w');
            missing := tine_run.lock_parts(crowded, mode, missing, 'n');
            IF missing IS NULL THEN
                RETURN true;
            END IF;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
    END LOOP;
    RETURN tine_run.lock_parts(crowded, mode, NULL, wait) IS NULL;
END $$;

-- Follows a lock from EXCLUSIVE up, under which rows need none.
CREATE OR REPLACE FUNCTION tine_run.hold_whole(tbl int8) RETURNS bool
LANGUAGE sql RETURN tine_run.holds_whole(tine_run.held(), tbl) OR set_config('tine.locks', concat(tine_run.held(), tbl, ','), true) <> '';

-- For a function with a SET of lock_timeout, whose end undoes this.
CREATE OR REPLACE FUNCTION tine_run.be_impatient() RETURNS text
LANGUAGE sql RETURN set_config('lock_timeout', greatest(1, extract(epoch FROM current_setting('deadlock_timeout')::interval) * 500)::int::text, true);

-- For a write that keeps losing races. It gives up before the server would look for a deadlock, since it can do without.
-- It shares the table already, so the second of two that ask is told of a deadlock at once.
CREATE OR REPLACE FUNCTION tine_run.hold_writers(tbl int8) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM tine_run.be_impatient();
    RETURN tine_run.lock_table(tbl, 7, 'w') AND tine_run.hold_whole(tbl);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN false;
END $$;

-- Takes the part of SHARE that keeps writers out. Those who queued behind it must find its mark as they wake, so it
-- has their key until that is set. Only a session's lock can be let go of while a later one is kept.
CREATE OR REPLACE FUNCTION tine_run.share_table(crowded int8, writing int8, sharing int8, wait "char") RETURNS bool
LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
    IF wait <> 'w' THEN -- and the caller undoes a failure
        RETURN tine_run.vacant(writing, true) AND tine_run.acquire(crowded, false, 'w') AND tine_run.acquire(sharing, false, 'w') AND tine_run.vacant(writing, true);
    END IF;
    RETURN tine_run.outwait(sharing, false, 'w') AND pg_advisory_lock(writing) IS NOT NULL
        AND tine_run.acquire(crowded, false, 'w') AND tine_run.acquire(sharing, false, 'w') AND pg_advisory_unlock(writing);
EXCEPTION WHEN OTHERS OR query_canceled THEN
    PERFORM pg_advisory_unlock(writing);
    RAISE;
END $$;

-- Takes ACCESS SHARE.
CREATE OR REPLACE FUNCTION tine_run.join_readers(branch int8, tbl int8) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    IF pg_try_advisory_xact_lock_shared(tine_run.table_key(branch, tbl, 1)) OR tine_run.holds_from(tine_run.table_key(branch, tbl, 0), 1)
       OR tine_run.passes_refresh(tine_run.table_key(branch, tbl, 0)) THEN
        RETURN true;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(tine_run.table_key(branch, tbl, 1));
    -- The statement's snapshot is from before the wait, and PostgreSQL would take it after.
    RETURN NOT tine_run.read_committed() OR tine_run.lost_race();
END $$;

-- The door runs this ahead of a statement whose plan might not come to its gates. As on PostgreSQL, the tables are then
-- locked before the statement's snapshot is taken. The check has a snapshot of its own, which follows the locks.
-- Unless it is lenient, a writer too learns of what has been added to the schema.
DROP FUNCTION IF EXISTS tine_run.enter(int8, text, int8, int8[], int[]);
CREATE OR REPLACE FUNCTION tine_run.enter(branch int8, generation text, discards int8, tables int8[], modes int[], lenient bool) RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    done bool := 1 = ALL (modes) OR tine_run.outwait(tine_run.writers_key(branch), false, 'w');
BEGIN
    FOR i IN 1..cardinality(tables) LOOP
        IF modes[i] = 3 THEN
            done := tine_run.join_writers(tine_run.table_key(branch, tables[i], 0), 'w');
        ELSE
            done := tine_run.join_sharers(tine_run.table_key(branch, tables[i], 0), modes[i]);
        END IF;
    END LOOP;
    IF tine_run.undisturbed(branch, generation, discards) THEN
        RETURN true;
    ELSIF modes = '{3}' AND NOT tine_run.read_committed() AND tine_run.generation(branch) <> generation THEN
        RETURN tine_run.begin_write() > 0; -- one that only writes can go by a schema that its snapshot lacks
    END IF;
    RETURN tine_run.admit(branch, generation) AND (lenient OR tine_run.generation(branch) = generation OR tine_run.outdated(tine_run.generation(branch)));
END $$;

-- For a row that another transaction changed after this statement read it. The
-- door runs the statement again, which has the effect of PostgreSQL's recheck.
CREATE OR REPLACE FUNCTION tine_run.lost_race() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'could not serialize access due to concurrent update'
    USING ERRCODE = CASE WHEN tine_run.read_committed() THEN 'TN001' ELSE '40001' END;
END $$;
