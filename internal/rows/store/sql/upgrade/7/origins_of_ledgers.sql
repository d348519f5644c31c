-- Tables without a key gain origins, on main and on row hosts alike. Nothing says whose entries the earlier merges brought,
-- nor which transactions were merges. So each gets an origin in branch 0, which stands for any.
DO $$
DECLARE
    ledger int8;
BEGIN
    FOR ledger IN SELECT id FROM tine.tables WHERE to_regclass('tine_rows.h' || id) IS NOT NULL AND to_regclass('tine_rows.o' || id) IS NULL LOOP
        EXECUTE format($sql$
            CREATE TABLE tine_rows.o%1$s (tine_xid xid8 NOT NULL DEFAULT pg_current_xact_id(), tine_origin_branch int8 NOT NULL, tine_origin_from xid8 NOT NULL);
            CREATE INDEX o%1$s_xid ON tine_rows.o%1$s (tine_xid);
            INSERT INTO tine_rows.o%1$s SELECT DISTINCT tine_to, 0, tine_to FROM tine_rows.h%1$s
        $sql$, ledger);
    END LOOP;
END $$;
