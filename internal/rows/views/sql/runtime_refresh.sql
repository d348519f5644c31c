-- How REFRESH MATERIALIZED VIEW and the view's readers keep each other out. See refresh.go in package rewrite.
--
-- A refresh takes ACCESS EXCLUSIVE on the table of the view's rows, and first shares that table's key 10 to say why.
-- Being a schema change, it also takes the branch's writers' lock. A reader may go on to write, and a writer to read.

CREATE OR REPLACE FUNCTION tine_run.exclude_readers(tbl int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN tine_run.acquire(tine_run.table_key(tine_run.branch(), tbl, 10), false, 'w') AND tine_run.lock_tables(ARRAY[tbl], 8, false, 'w');
END $$;

-- The same, unless that needs half of deadlock_timeout.
CREATE OR REPLACE FUNCTION tine_run.exclude_readers_soon(tbl int8) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM tine_run.be_impatient();
    RETURN tine_run.exclude_readers(tbl);
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- It waits for the readers first, so that no writer is held up meanwhile. If there are writers by then, it lets go and waits for those.
-- Once it has their lock it waits for readers only until one of them waits for it.
CREATE OR REPLACE FUNCTION tine_run.lock_refreshed(tbl int8) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began CONSTANT timestamptz := clock_timestamp();
    writers CONSTANT int8 := tine_run.writers_key(tine_run.branch());
BEGIN
    PERFORM tine_run.begin_write() WHERE NOT tine_run.may_write(); -- which refuses
    IF strpos(tine_run.recall('tine.locks'), '*') = 0 THEN
        BEGIN
            IF tine_run.exclude_readers(tbl) AND tine_run.acquire(writers, true, 'n') THEN
                RETURN;
            END IF;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        END;
        PERFORM tine_run.begin_change('{}', '{}');
    END IF;
    WHILE NOT (tine_run.holds_up_reader(tbl) OR tine_run.exclude_readers_soon(tbl)) LOOP
        IF clock_timestamp() - began > nullif(current_setting('lock_timeout'), '0')::interval THEN
            RAISE 'canceling statement due to lock timeout' USING ERRCODE = 'lock_not_available';
        END IF;
    END LOOP;
END $$;

-- Whether one of a table's readers waits for this transaction, or for another that does.
CREATE OR REPLACE FUNCTION tine_run.holds_up_reader(tbl int8) RETURNS bool
LANGUAGE sql RETURN (
    WITH RECURSIVE ahead (pid) AS (
        SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks
        WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = tine_run.table_key(tine_run.branch(), tbl, 1) AND granted
        UNION SELECT unnest(pg_blocking_pids(pid)) FROM ahead)
    SELECT pg_backend_pid() IN (TABLE ahead));
