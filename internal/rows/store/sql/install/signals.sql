-- A signal that ends a commit's wait for a standby shows readers a write that a
-- failover can still lose. So the door takes a process's commit lock just before
-- it commits, and Tine signals a process only while holding that lock itself.
--
-- A statement that commits by itself, as a procedure can, takes no lock, and the
-- user's code can run without end inside a commit. Those are spared only if seen to be logging or waiting.
CREATE OR REPLACE FUNCTION tine.commit_locks() RETURNS int4 -- the first half of their keys
LANGUAGE sql IMMUTABLE RETURN 1953066597;

CREATE OR REPLACE FUNCTION tine.lock_commit() RETURNS void
LANGUAGE sql RETURN pg_advisory_xact_lock_shared(tine.commit_locks(), pg_backend_pid());

CREATE OR REPLACE FUNCTION tine.signal(target int4, terminate bool) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    excluded bool := pg_try_advisory_xact_lock(tine.commit_locks(), target);
BEGIN
    PERFORM pg_stat_clear_snapshot();
    PERFORM FROM pg_stat_get_activity(target)
    WHERE wait_event IS DISTINCT FROM 'SyncRep'
      AND (excluded OR query_start < clock_timestamp() - interval '5 seconds' AND coalesce(wait_event, '') NOT ILIKE 'wal%');
    RETURN FOUND AND CASE WHEN terminate THEN pg_terminate_backend(target) ELSE pg_cancel_backend(target) END;
END $$;

-- Ends the backends on a keeper's roll, which are its locks with two keys, and tells whether there were any.
CREATE OR REPLACE FUNCTION tine.end_roll(keeper int4) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.signal(backend.pid, true) FROM pg_locks roll JOIN pg_stat_get_activity(NULL) backend
        ON backend.pid = roll.classid::int8 AND floor(extract(epoch FROM backend_start))::int8 % 2147483648 = roll.objid::int8
    WHERE roll.pid = keeper AND locktype = 'advisory' AND objsubid = 2;
    RETURN FOUND;
END $$;

-- Runs for as long as a door's keeper is connected. Once that has said nothing for some seconds, it ends the
-- backends on the keeper's roll, and then the keeper. See package pool.
-- It counts its own pauses, so a server that was stopped blames no node, and it commits to hold back no vacuum.
CREATE OR REPLACE PROCEDURE tine.watch_door(keeper int4, seconds int)
LANGUAGE plpgsql AS $$
DECLARE
    heard timestamptz;
    spoke timestamptz;
    silent int := 0;
BEGIN
    LOOP
        SELECT query_start INTO spoke FROM pg_stat_get_activity(keeper);
        EXIT WHEN NOT FOUND;
        silent := CASE WHEN spoke = heard THEN silent + 1 ELSE 0 END;
        heard := spoke;
        IF silent >= seconds THEN
            PERFORM pg_terminate_backend(keeper) WHERE NOT tine.end_roll(keeper);
        END IF;
        FOR tenth IN 1..10 LOOP
            COMMIT;
            PERFORM pg_sleep(0.1);
        END LOOP;
    END LOOP;
END $$;
