-- Locks between the transactions of one branch. An inherited row has no tuple
-- of the branch's own to lock, so these are advisory locks on hashes that
-- include the branch. The server's lock table is small and main shares it: a
-- transaction that holds many trades up to the whole table, in its branch only.
--
-- wait is w (wait), n (NOWAIT) or s (SKIP LOCKED).

CREATE OR REPLACE FUNCTION tine_run.acquire(key int8, exclusive bool, wait "char") RETURNS bool
LANGUAGE sql RETURN CASE
    WHEN exclusive AND pg_try_advisory_xact_lock(key) THEN true
    WHEN NOT exclusive AND pg_try_advisory_xact_lock_shared(key) THEN true
    WHEN wait <> 'w' THEN false
    WHEN exclusive THEN pg_advisory_xact_lock(key) IS NOT NULL
    ELSE pg_advisory_xact_lock_shared(key) IS NOT NULL END;

-- The number of the transaction's locks, then the tables that it holds whole.
CREATE OR REPLACE FUNCTION tine_run.held() RETURNS text
LANGUAGE sql RETURN coalesce(nullif(current_setting('tine.locks', true), ''),
    CASE WHEN tine_run.begin_write() > 0 THEN set_config('tine.locks', '0,', true) END);

-- A NULL value locks the whole table.
CREATE OR REPLACE FUNCTION tine_run.lock(tbl int8, value int8, exclusive bool, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    held text := tine_run.held();
    taken int;
    whole int8 := hashint8extended(tbl, tine_run.branch());
BEGIN
    IF strpos(held, concat(',', tbl, ',')) > 0 THEN
        RETURN true;
    END IF;
    taken := split_part(held, ',', 1);
    IF value IS NULL OR taken >= 256 THEN
        IF tine_run.acquire(whole, true, CASE WHEN value IS NULL OR taken >= 2048 THEN wait ELSE 'n' END) THEN
            RETURN set_config('tine.locks', held || tbl::text || ',', true) <> '';
        ELSIF value IS NULL OR taken >= 2048 THEN
            RETURN false;
        END IF;
    END IF;
    -- Each transaction compiles the expressions that it reaches, so the usual case gets a short one.
    IF NOT (pg_try_advisory_xact_lock_shared(whole)
            AND CASE WHEN exclusive THEN pg_try_advisory_xact_lock(whole # value) ELSE pg_try_advisory_xact_lock_shared(whole # value) END) THEN
        IF NOT (tine_run.acquire(whole, false, wait) AND tine_run.acquire(whole # value, exclusive, wait)) THEN
            RETURN false;
        END IF;
    END IF;
    RETURN set_config('tine.locks', concat(taken + 1, ltrim(held, '0123456789')), true) IS NOT NULL;
END $$;

-- strength is 1 to 4: KEY SHARE, SHARE, NO KEY UPDATE and UPDATE. One lock
-- stands for the row's key and another for the rest of it.
CREATE OR REPLACE FUNCTION tine_run.lock_row(tbl int8, hash int8, strength int, wait "char") RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (strength = 1 OR tine_run.lock(tbl, hash, strength > 2, wait))
       AND (strength IN (2, 3) OR tine_run.lock(tbl, ~hash, strength = 4, wait));
END $$;

-- For a row that another transaction changed after this statement read it. The
-- door runs the statement again, which has the effect of PostgreSQL's recheck.
CREATE OR REPLACE FUNCTION tine_run.lost_race() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'could not serialize access due to concurrent update'
    USING ERRCODE = CASE WHEN tine_run.read_committed() THEN 'TN001' ELSE '40001' END;
END $$;
