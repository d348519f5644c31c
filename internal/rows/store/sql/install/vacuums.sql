-- Ends the vacuum of a table that the caller is about to lock, as PostgreSQL does for any DDL that has waited deadlock_timeout.
--
-- Tine's own waits for a lock end sooner than that, or have a longer deadlock_timeout, and main's writers queue behind them. So
-- it first waits in the vacuum's own mode, behind which no reader or writer queues. It gives up on what PostgreSQL does not end.
CREATE OR REPLACE FUNCTION tine.dismiss_vacuum(target regclass) RETURNS void
LANGUAGE plpgsql STRICT SET deadlock_timeout = '20ms' AS $$
DECLARE
    lock CONSTANT text := format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', target);
BEGIN
    BEGIN
        EXECUTE lock || ' NOWAIT';
    EXCEPTION WHEN lock_not_available THEN
        PERFORM pg_stat_clear_snapshot();
        PERFORM tine.signal(pid, false) FROM pg_stat_activity -- see tidy.sql
        WHERE datname = current_database() AND application_name = 'tine' AND state = 'active' AND query ~ '^(VACUUM|ANALYZE) ' AND query LIKE '% ' || target;
        PERFORM set_config('lock_timeout', (setting::int + 300)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout';
        EXECUTE lock;
    END;
    RAISE SQLSTATE 'TN0RB'; -- to hold it would deadlock with a writer that goes on to DDL
EXCEPTION WHEN SQLSTATE 'TN0RB' OR lock_not_available OR deadlock_detected OR undefined_table OR syntax_error OR wrong_object_type THEN
    NULL;
END $$;

-- The same for the side tables of one table.
CREATE OR REPLACE FUNCTION tine.dismiss_side_vacuums(id int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.dismiss_vacuum(to_regclass('tine_rows.' || side || id)) FROM unnest('{h,v}'::text[]) side;
END $$;
