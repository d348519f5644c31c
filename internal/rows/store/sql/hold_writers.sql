-- Stops the writers of all main's tables for the rest of an upgrade that alters their histories. Readers go on.
--
-- Busy tables are never all free at once, so it keeps each lock while it waits for the next. No wait lasts until a writer would look
-- for a deadlock, and each begins by looking for one, so it is the upgrade that gives way. The table that it could not have comes
-- first in the next round, which leads to the writers' own order.
DO $$
DECLARE
    usual CONSTANT text := current_setting('lock_timeout');
    wait CONSTANT int := least(0.8 * (SELECT reset_val::int FROM pg_settings WHERE name = 'deadlock_timeout'), 800); -- the writers', not this session's
    patience CONSTANT interval := '5 s';
    tables regclass[] := ARRAY(SELECT c.oid FROM tine.tables JOIN pg_class c ON c.oid = relation WHERE relkind IN ('r', 'p') ORDER BY id);
    wanted regclass;
    since timestamptz;
BEGIN
    PERFORM set_config('lock_timeout', wait::text, true), set_config('deadlock_timeout', '1', true);
    -- Nobody is held up for the sake of a transaction that shows no sign of ending.
    SELECT relation INTO wanted FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE datname = current_database() AND relation = ANY (tables::oid[]) AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareLock', 'SIReadLock')
      AND xact_start < clock_timestamp() - patience AND (backend_type <> 'autovacuum worker' OR query LIKE '%wraparound)');
    FOR round IN 1 .. CASE WHEN FOUND THEN 0 ELSE 20 END LOOP
        BEGIN
            FOREACH wanted IN ARRAY tables LOOP
                since := clock_timestamp();
                WHILE EXISTS (SELECT FROM pg_class WHERE oid = wanted) LOOP
                    BEGIN
                        EXECUTE format('LOCK %s IN SHARE MODE', wanted);
                        EXIT;
                    EXCEPTION WHEN lock_not_available OR undefined_table THEN -- or it was dropped or renamed meanwhile
                        IF clock_timestamp() > since + patience THEN
                            RAISE;
                        END IF;
                    END;
                END LOOP;
            END LOOP;
            PERFORM set_config('lock_timeout', usual, true);
            RETURN;
        EXCEPTION WHEN deadlock_detected THEN
            tables := wanted || array_remove(tables, wanted);
        END;
        PERFORM pg_sleep(0.4);
    END LOOP;
    RAISE 'table % is being written', wanted USING ERRCODE = 'lock_not_available';
END $$;
