-- The server's side of the table locks that only doors know of. See loose.go in package session.

-- When a node's loose locks on a table were last passed over, because it did not say whether it had any.
CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.overruled (
    branch int8,
    tbl    int8,
    node   text,
    at     timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (branch, tbl, node)
);
CREATE INDEX IF NOT EXISTS overruled_at ON tine_run.overruled (at);

-- Whether any door has one of some locks. The session's own door answers by holding one of the two advisory locks after
-- the ticket, until it can have the ticket. Unlike a row, that is seen at every isolation level, and without a write.
CREATE OR REPLACE FUNCTION tine_run.ask_doors(wanted jsonb) RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ticket CONSTANT int8 := uuid_hash_extended(gen_random_uuid(), 0) & ~3;
    began CONSTANT timestamptz := clock_timestamp();
    held bool;
BEGIN
    PERFORM pg_advisory_xact_lock(ticket);
    RAISE INFO '%', ticket USING ERRCODE = 'TN040', DETAIL = wanted;
    WHILE held IS NULL LOOP
        PERFORM pg_sleep(least(0.0005 + extract(epoch FROM clock_timestamp() - began) / 10, 0.05));
        held := CASE WHEN NOT tine_run.vacant(ticket + 1, false) THEN false WHEN NOT tine_run.vacant(ticket + 2, false) THEN true END;
    END LOOP;
    RAISE SQLSTATE 'TN0RB';
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    RETURN held;
END $$;

-- Takes those of a transaction's loose locks that are to be had at once, and returns whether that was all. Waiting would put it
-- behind whoever waits for it. began is empty unless the door has begun the transaction again. With an empty node it cannot fail.
CREATE OR REPLACE FUNCTION tine_run.fasten(own int8, locks json, own_node text, began text) RETURNS bool
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    taken CONSTANT bool := (
        SELECT bool_and(pg_try_advisory_xact_lock_shared(tine_run.table_key(own, tbl, mode))) FROM json_to_recordset(locks) AS l (tbl int8, mode int));
BEGIN
    IF EXISTS (SELECT FROM tine_run.overruled o
               WHERE o.branch = own AND o.node = own_node AND o.at >= coalesce(nullif(began, '')::timestamptz, now())
                 AND locks::jsonb @> jsonb_build_array(jsonb_build_object('tbl', o.tbl))) THEN
        RAISE 'the transaction lost its lock on a table while its node could not be reached'
        USING ERRCODE = 'serialization_failure', HINT = 'Repeat the transaction.';
    END IF;
    RETURN taken;
END $$;
