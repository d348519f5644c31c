-- A signal that ends a commit's wait for a standby shows readers a write that a
-- failover can still lose. So the door takes a process's commit lock just before
-- it commits, and Tine signals a process only while holding that lock itself.
--
-- A statement that commits by itself, as a procedure can, takes no lock, and the
-- user's code can run without end inside a commit. Those are spared only if seen to be logging or waiting.
CREATE OR REPLACE FUNCTION tine.signal(target int4, terminate bool) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    excluded bool := pg_try_advisory_xact_lock(1953066597, target);
BEGIN
    PERFORM pg_stat_clear_snapshot();
    PERFORM FROM pg_stat_get_activity(target)
    WHERE wait_event IS DISTINCT FROM 'SyncRep'
      AND (excluded OR query_start < clock_timestamp() - interval '5 seconds' AND coalesce(wait_event, '') NOT ILIKE 'wal%');
    RETURN FOUND AND CASE WHEN terminate THEN pg_terminate_backend(target) ELSE pg_cancel_backend(target) END;
END $$;
