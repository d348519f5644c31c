-- Numbers for Tine's own rows. Triggers take them in the user's session, where nextval would change what lastval() gives.

-- The place in the write-ahead log. It is greater than any that was stored in a row before, and than all that
-- the sequence of earlier formats gave out.
CREATE OR REPLACE FUNCTION tine.next_order() RETURNS int8
LANGUAGE sql RETURN (pg_current_wal_insert_lsn() - '0/0')::int8;

-- Nobody may call nextval on this sequence.
CREATE OR REPLACE FUNCTION tine.next_id(ids regclass) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    id int8;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('tine ids', ids::oid::int8));
    id := setval(ids, coalesce(pg_sequence_last_value(ids), 0) + 1);
    RAISE SQLSTATE 'TN0RB'; -- which gives up the lock
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    RETURN id;
END $$;
