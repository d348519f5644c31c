-- The tables that an earlier release widened, and left with no room for long values. See tine.widen_fields.
-- PostgreSQL wants a TOAST table for rows that may pass 2,032 bytes. This reckons a little high, so as to lock few others.
SELECT tine.ensure_toast(c.oid) FROM pg_class c
WHERE relnamespace IN ('tine_rows'::regnamespace, to_regnamespace('tine_main')) AND relkind = 'r' AND reltoastrelid = 0 AND NOT tine.managed() AND (
    SELECT bool_or(attstorage <> 'p') AND sum(CASE
        WHEN attlen > 0 THEN attlen + 8
        WHEN atttypmod < 0 THEN 2000
        WHEN atttypid = 'numeric'::regtype THEN (atttypmod >> 16) / 2 + 20
        ELSE atttypmod * 4::int8 + 8 END) > 1950
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
ORDER BY c.oid;
