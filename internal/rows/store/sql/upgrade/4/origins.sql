-- Origins gain versions. Each of the old ones may have erased another, so a mark joins it: see "may be older" in
-- package land. It stays only if the key's next history shows that reclaim has deleted no write between the two.
-- Row hosts had no origins, so they copy again each table that has any.
DO $$
DECLARE
    t tine.tables;
    key text;
    marked int8;
BEGIN
    FOR t IN SELECT * FROM tine.tables WHERE to_regclass('tine_rows.o' || id) IS NOT NULL LOOP
        key := array_to_string(t.key, ', ');
        IF to_regclass('tine.following') IS NOT NULL THEN
            EXECUTE format('CREATE UNIQUE INDEX IF NOT EXISTS o%1$s_pkey ON tine_rows.o%1$s (%2$s, tine_xid, tine_after); CREATE INDEX IF NOT EXISTS o%1$s_xid ON tine_rows.o%1$s (tine_xid)', t.id, key);
            CONTINUE;
        END IF;
        EXECUTE format($sql$
            ALTER TABLE tine_rows.o%1$s DROP CONSTRAINT o%1$s_pkey, ADD PRIMARY KEY (%2$s, tine_xid, tine_after);
            INSERT INTO tine_rows.o%1$s SELECT tine_xid, -1, 0, '0', %2$s FROM tine_rows.o%1$s
        $sql$, t.id, key);
        GET DIAGNOSTICS marked = ROW_COUNT;
        EXECUTE format($sql$
            DELETE FROM tine_rows.o%1$s m WHERE tine_after >= 0 AND (
                SELECT h.tine_from IS DISTINCT FROM m.tine_xid FROM tine_rows.h%1$s h WHERE %2$s AND h.tine_order > m.tine_after ORDER BY h.tine_order LIMIT 1)
        $sql$, t.id, tine.each(tine.key_columns(t), 'h.%1$s %5$s m.%1$s', ' AND '));
        INSERT INTO tine.changes (side, unrecorded) SELECT t.id, true WHERE marked > 0 AND EXISTS (SELECT FROM tine.followers);
    END LOOP;
END $$;
