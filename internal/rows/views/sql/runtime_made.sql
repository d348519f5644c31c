-- What Tine makes for a branch's schema counts against its limit on bytes. See Payer in package ddl.

CREATE OR REPLACE FUNCTION tine_run.spent(payer int8) RETURNS numeric
LANGUAGE sql RETURN (SELECT coalesce(sum(bytes), 0) FROM tine_run.written WHERE branch = payer);

CREATE OR REPLACE FUNCTION tine_run.bill(payer int8, bytes int8) RETURNS void
LANGUAGE sql AS $$ INSERT INTO tine_run.written SELECT payer, bytes WHERE bytes > 0 $$;

-- About how much room the objects take that the transaction has made since tine.begin_making: their files, their
-- definitions, and their other rows in the catalogs, with the entries of those in indexes. It leaves out those in the schema free.
CREATE OR REPLACE FUNCTION tine_run.made_bytes(free regnamespace) RETURNS int8
LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    for_object CONSTANT int := 1024;
    for_column CONSTANT int := 256;
    made record := tine.made_oids();
BEGIN
    RETURN (SELECT coalesce(sum(for_object + bytes), 0) FROM (
        SELECT pg_relation_size(c.oid) + for_column * relnatts + (SELECT coalesce(sum(pg_column_size(ev_action)), 0) FROM pg_rewrite WHERE ev_class = c.oid)
        FROM pg_class c WHERE c.oid BETWEEN made.since AND made.until AND tine.wrote(c.xmin) AND relnamespace IS DISTINCT FROM free
          AND (free IS NULL OR relnamespace <> 'pg_toast'::regnamespace)
        UNION ALL
        SELECT pg_column_size(prosrc) + coalesce(pg_column_size(prosqlbody), 0) FROM pg_proc WHERE oid BETWEEN made.since AND made.until AND tine.wrote(xmin)
          AND pronamespace IS DISTINCT FROM free
    ) each (bytes));
END $$;
