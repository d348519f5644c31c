-- A merge that alters a table holds its versions until it ends, and every other merge must learn whether its own source
-- has written there. Nobody can add versions meanwhile. So the holder lists who has any, and another connection commits that list.
-- It is true for as long as the subtransaction that made it is in progress: nothing gives up the lock without ending that first.
CREATE UNLOGGED TABLE IF NOT EXISTS tine.seized (side int8 NOT NULL, holder xid8 NOT NULL, writers int8[] NOT NULL);

CREATE OR REPLACE FUNCTION tine.list_seized() RETURNS SETOF tine.seized
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    me CONSTANT int8 := pg_current_xact_id()::text;
    entry tine.seized;
BEGIN
    INSERT INTO tine.seized VALUES (0, pg_current_xact_id(), '{}') RETURNING (me + ((xmin::text::int8 - me) & 4294967295))::text::xid8 INTO entry.holder;
    DELETE FROM tine.seized WHERE side = 0;
    FOR entry.side IN SELECT substr(relname, 2)::int8 FROM pg_locks JOIN pg_class c ON c.oid = relation
        WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND locktype = 'relation' AND granted
          AND relnamespace = 'tine_rows'::regnamespace AND relname ~ '^v[0-9]+$' AND current_setting('transaction_isolation') = 'read committed'
    LOOP
        EXECUTE format($sql$
            WITH RECURSIVE writers (branch) AS (
                SELECT min(tine_branch) FROM tine_rows.v%1$s
                UNION ALL SELECT (SELECT min(tine_branch) FROM tine_rows.v%1$s WHERE tine_branch > branch) FROM writers WHERE branch IS NOT NULL)
            SELECT array_remove(array_agg(branch), NULL) FROM writers
        $sql$, entry.side) INTO entry.writers;
        RETURN NEXT entry;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.announce_seized(entries jsonb) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM tine.seized WHERE pg_xact_status(holder) IS DISTINCT FROM 'in progress';
    INSERT INTO tine.seized SELECT * FROM jsonb_populate_recordset(NULL::tine.seized, entries)
$$;

-- The tables in which those lists show that none of the branches has a version.
CREATE OR REPLACE FUNCTION tine.seized_without(branches int8[]) RETURNS int8[]
LANGUAGE sql RETURN ARRAY(SELECT side FROM tine.seized WHERE NOT writers && branches AND pg_xact_status(holder) = 'in progress');
