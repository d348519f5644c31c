-- What a branch's session keeps on the server: settings, advisory locks and temporary tables.

-- Tells the door that a setting is about to change, and tine_run.current_setting that the session has it.
CREATE OR REPLACE FUNCTION tine_run.note_setting(name text, is_local bool) RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    folded CONSTANT text COLLATE "C" := lower(name COLLATE "C");
    defined CONSTANT text COLLATE "C" := coalesce(current_setting('tine_session.defined', true), '');
BEGIN
    IF name IS NOT NULL THEN
        RAISE INFO SQLSTATE 'TN015' USING MESSAGE = folded, DETAIL = (is_local IS TRUE)::text;
    END IF;
    IF folded LIKE '%.%' AND folded <> ALL (string_to_array(defined, ' ')) THEN
        PERFORM set_config('tine_session.defined', defined || ' ' || folded, false);
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.setseed(seed float8) RETURNS void
LANGUAGE plpgsql STRICT AS $$
BEGIN
    PERFORM tine_run.note_setting('seed', false), pg_catalog.setseed(seed), pg_catalog.set_config('tine.awaits', 'on', false);
END $$;

-- The rules are those of package setting.
CREATE OR REPLACE FUNCTION tine_run.set_config(name text, value text, is_local bool) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    folded text COLLATE "C" := lower(name COLLATE "C"); -- as the server folds it, and not by the caller's collation
    rule text := {{literal .}}::jsonb ->> folded;
    given text;
BEGIN
    IF folded = 'session_replication_role' THEN
        PERFORM tine_run.note_setting('tine_session.replication_role', is_local);
        RETURN tine_run.set_replication_role(value COLLATE "C", is_local);
    ELSIF rule IS NULL AND folded ~ '^(tine\.|[^.]*$)' OR folded IN ('standard_conforming_strings', 'client_encoding') THEN
        RAISE 'permission denied to set parameter "%" in a branch', name USING ERRCODE = 'insufficient_privilege';
    ELSIF folded = 'restrict_nonsystem_relation_kind' AND value COLLATE "C" ~* 'view' THEN
        RAISE 'keeping out views with % is not supported in a branch', name USING ERRCODE = 'TN004';
    ELSIF rule = 'held' THEN
        RETURN pg_catalog.current_setting(name, true);
    END IF;
    PERFORM tine_run.note_setting(name, is_local);
    given := pg_catalog.set_config(name, value, is_local);
    IF folded = 'seed' THEN
        PERFORM tine_run.setseed(value::pg_catalog.float8);
    END IF;
    IF rule IS NULL OR rule = 'free' OR value IS NULL THEN
        RETURN given;
    END IF;
    RETURN CASE WHEN pg_catalog.pg_size_bytes(given) > pg_catalog.pg_size_bytes(rule) THEN pg_catalog.set_config(name, rule, is_local) ELSE given END;
END $$;

-- A session that rests holds no connection. Its node's keeper then holds the
-- shadow of each of its advisory locks, and nobody holds the lock itself. Between
-- the two the session goes hand over hand, so one of them is always held. Others
-- own a lock only once they hold it and have then seen its shadow vacant, and they
-- wait for the shadow with nothing in hand, so its owner can always come back.
CREATE OR REPLACE FUNCTION tine_run.shadow(key int8) RETURNS int8
LANGUAGE sql IMMUTABLE RETURN key # 6510615555426900570;

-- Tells the door how many more times the session holds a lock.
CREATE OR REPLACE FUNCTION tine_run.note_lock(key int8, exclusive bool, times int) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'TN010' USING MESSAGE = pg_catalog.concat_ws(' ', key, exclusive, times);
    RETURN true;
END $$;

-- lasting says that the lock is the session's, not the transaction's. The door hears of those.
CREATE OR REPLACE FUNCTION tine_run.advisory_take(key int8, exclusive bool, wait "char", lasting bool) RETURNS bool
LANGUAGE plpgsql STRICT AS $$
DECLARE
    began timestamptz := clock_timestamp();
    owned bool := false;
BEGIN
    WHILE NOT owned AND tine_run.outwait(tine_run.shadow(key), exclusive, wait) LOOP
        BEGIN
            IF NOT tine_run.acquire(key, exclusive, 'n') THEN
                EXIT WHEN wait <> 'w';
                PERFORM tine_run.advisory_queue(key, exclusive);
            END IF;
            owned := tine_run.vacant(tine_run.shadow(key), exclusive);
            EXIT WHEN owned AND NOT lasting;
            IF owned THEN
                PERFORM tine_run.note_lock(key, exclusive, 1);
                PERFORM CASE WHEN exclusive THEN pg_catalog.pg_advisory_lock(key) ELSE pg_catalog.pg_advisory_lock_shared(key) END;
            END IF;
            RAISE SQLSTATE 'TN0RB'; -- which gives up the transaction's lock
        EXCEPTION
            WHEN SQLSTATE 'TN0RB' THEN
            WHEN lock_not_available THEN
                IF clock_timestamp() - began >= nullif(current_setting('lock_timeout'), '0')::interval THEN
                    RAISE;
                END IF;
        END;
    END LOOP;
    RETURN owned;
END $$;

-- Whoever queues for a lock keeps out a sharer who comes back for it. So a turn
-- in the queue lasts only as long as the server needs to look for a deadlock.
CREATE OR REPLACE FUNCTION tine_run.advisory_queue(key int8, exclusive bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    patience text := current_setting('lock_timeout');
    turn interval := least(nullif(patience, '0')::interval, current_setting('deadlock_timeout')::interval + '100 ms');
BEGIN
    PERFORM pg_catalog.set_config('lock_timeout', (extract(epoch FROM turn) * 1000)::int::text, true) WHERE exclusive;
    PERFORM tine_run.acquire(key, exclusive, 'w');
    PERFORM pg_catalog.set_config('lock_timeout', patience, true);
END $$;

-- Gives up a lock whose shadow the keeper has, and returns the number of times that it was held.
CREATE OR REPLACE FUNCTION tine_run.advisory_shed(key int8, exclusive bool) RETURNS int
LANGUAGE plpgsql SET client_min_messages = error AS $$
DECLARE
    times int := 0;
BEGIN
    WHILE CASE WHEN exclusive THEN pg_catalog.pg_advisory_unlock(key) ELSE pg_catalog.pg_advisory_unlock_shared(key) END LOOP
        times := times + 1;
    END LOOP;
    RETURN times;
END $$;

CREATE OR REPLACE FUNCTION tine_run.advisory_release(key int8, exclusive bool) RETURNS bool
LANGUAGE sql STRICT RETURN CASE
    WHEN CASE WHEN exclusive THEN pg_catalog.pg_advisory_unlock(key) ELSE pg_catalog.pg_advisory_unlock_shared(key) END
    THEN tine_run.note_lock(key, exclusive, -1) ELSE false END;

-- A function in SQL would give NULL for void.
CREATE OR REPLACE FUNCTION tine_run.pg_advisory_unlock_all() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM count(tine_run.note_lock(key, exclusive, -tine_run.advisory_shed(key, exclusive)))
    FROM (SELECT classid::int8 << 32 | objid::int8, mode = 'ExclusiveLock' FROM pg_catalog.pg_locks
          WHERE locktype = 'advisory' AND objsubid = 1 AND pid = pg_catalog.pg_backend_pid()) held (key, exclusive);
    PERFORM pg_catalog.pg_advisory_unlock_all();
END $$;

-- Reverses what tine_run.note_lock has told of a statement that is to be run again.
CREATE OR REPLACE FUNCTION tine_run.advisory_undo(key int8, exclusive bool, times int) RETURNS int8
LANGUAGE sql RETURN (
    SELECT count(CASE WHEN times > 0 THEN tine_run.advisory_release(key, exclusive) ELSE tine_run.advisory_take(key, exclusive, 'w', true) END)
    FROM generate_series(1, abs(times)));

CREATE OR REPLACE FUNCTION tine_run.advisory_retake(key int8, exclusive bool, times int) RETURNS int8
LANGUAGE sql SET lock_timeout = 0 RETURN (
    SELECT count(CASE WHEN exclusive THEN pg_catalog.pg_advisory_lock(key) ELSE pg_catalog.pg_advisory_lock_shared(key) END)
    FROM generate_series(1, times));

-- Its top 16 bits begin each of a branch's keys.
CREATE OR REPLACE FUNCTION tine_run.mark(branch int8) RETURNS int8
LANGUAGE sql STABLE RETURN ('x' || encode(sha256(tine_run.key() || int8send(branch)), 'hex'))::bit(64)::int8;

-- The server's key for one of a branch's. It depends on the cluster's secret, so no branch can aim at another's lock, main's or Tine's.
-- Its top 16 bits are the same for all of the branch's, so that they can be counted.
CREATE OR REPLACE FUNCTION tine_run.scatter(key int8, space int8) RETURNS int8
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    seed CONSTANT bytea := tine_run.key() || int8send(tine_run.field(12)::int8);
BEGIN
    RETURN ('x' || encode(substr(sha256(seed), 1, 2) || sha256(seed || int8send(space) || int8send(key)), 'hex'))::bit(64)::int8;
END $$;

-- Main shares the server's lock table, so a session may take only so much of it, and all branches together three quarters. From
-- a half on, a branch may have only one session's share, which leaves a quarter to the others.
-- Counting is slow, and is done now and then, until it finds a limit passed.
CREATE SEQUENCE IF NOT EXISTS tine_run.locks_crowded MINVALUE 0;

CREATE OR REPLACE FUNCTION tine_run.count_locks() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    share int8;
    room int8;
    own int8;
    of_branch int8;
    total int8;
    mark int8;
    writable CONSTANT bool := current_setting('transaction_read_only') = 'off';
    crowded CONSTANT bool := pg_sequence_last_value('tine_run.locks_crowded') IS NOT DISTINCT FROM 1;
BEGIN
    IF writable AND NOT crowded AND timestamp_hash(clock_timestamp()::timestamp) & 63 <> 0 THEN
        RETURN;
    END IF;
    share := current_setting('max_locks_per_transaction');
    room := share * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int);
    mark := tine_run.scatter(0, 0);
    SELECT count(*) FILTER (WHERE pid = pg_backend_pid()),
        count(*) FILTER (WHERE pid = pg_backend_pid() OR objsubid = 1 AND classid::int8 >> 16 IN (mark >> 48 & 65535, tine_run.shadow(mark) >> 48 & 65535)), count(*)
    INTO own, of_branch, total FROM pg_locks WHERE locktype = 'advisory';
    IF writable AND crowded <> (own > 3000 OR total > room / 2) THEN
        PERFORM setval('tine_run.locks_crowded', (NOT crowded)::int);
    END IF;
    IF own > 3000 THEN
        RAISE 'a session of a branch may hold at most 3000 advisory locks' USING ERRCODE = 'configuration_limit_exceeded';
    ELSIF total > room / 2 AND of_branch > share OR total > room * 3 / 4 THEN
        RAISE 'branches hold too many advisory locks on this server' USING ERRCODE = 'configuration_limit_exceeded',
            HINT = 'Release some, or raise max_locks_per_transaction.';
    END IF;
END $$;

-- space tells the two forms of key apart, and is negative if the lock is being taken.
CREATE OR REPLACE FUNCTION tine_run.advisory_key(key int8, space int8) RETURNS int8
LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF space < 0 THEN
        PERFORM tine_run.count_locks();
    END IF;
    RETURN tine_run.scatter(key, abs(space));
END $$;

-- A stand-in for each built-in function, in both forms.
DO $$
DECLARE
    builtin record;
    body text;
BEGIN
    FOR builtin IN
        SELECT proname AS name, prorettype::regtype AS result, form.* FROM pg_proc, (VALUES
            ('key int8', 'key', 1), ('high int4, low int4', '(high::int8 << 32) | (low::int8 & 4294967295)', 2)) form (parameters, key, space)
        WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^pg_(try_)?advisory_' AND pronargs = 1
    LOOP
        body := CASE WHEN builtin.name ~ 'unlock'
            THEN format('tine_run.advisory_release(tine_run.advisory_key(%s, %s), %L)', builtin.key, builtin.space, builtin.name !~ 'shared')
            ELSE format('tine_run.advisory_take(tine_run.advisory_key(%s, %s), %L, %L, %L)', builtin.key, -builtin.space,
                builtin.name !~ 'shared', CASE WHEN builtin.name ~ 'try' THEN 'n' ELSE 'w' END, builtin.name !~ 'xact') END;
        EXECUTE format('CREATE OR REPLACE FUNCTION tine_run.%I(%s) RETURNS %s LANGUAGE sql RETURN %s', builtin.name, builtin.parameters, builtin.result,
            CASE builtin.result WHEN 'void'::regtype THEN format('pg_catalog.pg_sleep(0 * (%s)::int)', body) ELSE body END); -- for its void, or NULL
    END LOOP;
END $$;

-- Fails unless the branch's rows and the session's temporary tables together fit a limit.
CREATE OR REPLACE FUNCTION tine_run.check_temporary(branch int8, most int8) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    used numeric := (SELECT sum(pg_total_relation_size(objid)) FROM pg_depend
                     WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema() AND classid = 'pg_class'::regclass);
BEGIN
    IF used > 0 AND used + (SELECT coalesce(sum(w.bytes), 0) FROM tine_run.written w WHERE w.branch = $1) > most THEN
        RAISE 'this branch is at its limit of % of rows written and temporary tables', pg_size_pretty(most)
        USING ERRCODE = 'configuration_limit_exceeded', HINT = 'Drop a temporary table, or raise its --max-bytes or the node''s limit.';
    END IF;
END $$;

-- tine.lock_commit, for a role that may call nothing in that schema.
DO $$ BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION tine_run.lock_commit() RETURNS void LANGUAGE sql RETURN pg_advisory_xact_lock_shared(%s, pg_backend_pid())',
        tine.commit_locks());
END $$;

CREATE OR REPLACE FUNCTION tine_run.show_commit() RETURNS TABLE (server int8, xid xid8)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN RETURN QUERY SELECT * FROM tine.show_commit(); END $$;

-- A direct write that is a whole transaction takes that lock. One in a block leaves it to the COMMIT.
CREATE OR REPLACE FUNCTION tine_run.end_directly(in_block bool) RETURNS bool
LANGUAGE sql RETURN in_block OR tine_run.lock_commit() IS NOT NULL;
