-- What a node needs to have a commit witnessed. See witness.go.

CREATE OR REPLACE FUNCTION tine.server_start() RETURNS int8
LANGUAGE sql STABLE RETURN (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8;

-- Names this transaction, if it is sure to wait for a standby as it commits. One that has logged nothing would not, so it logs something.
CREATE OR REPLACE FUNCTION tine.show_commit() RETURNS TABLE (server int8, xid xid8)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    xid := pg_current_xact_id_if_assigned();
    IF xid IS NOT NULL AND current_setting('transaction_read_only') = 'off' AND setval('tine.confirmations', 1) = 1 THEN
        server := tine.server_start();
        RETURN NEXT;
    END IF;
END $$;
