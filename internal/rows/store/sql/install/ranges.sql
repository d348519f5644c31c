-- A range type's subtype_diff is the user's code that PostgreSQL calls though no index or column depends on it. It runs as the table's owner in
-- ANALYZE, as whoever writes to a GiST index, and as whoever plans with that column's statistics. Tine's tables are its own, and so have neither.

-- The range types that have such a function, and their multiranges.
CREATE OR REPLACE FUNCTION tine.measured_ranges() RETURNS oid[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT unnest(ARRAY[rngtypid, rngmultitypid]) FROM pg_range WHERE rngsubdiff::oid >= 16384 AND NOT tine.is_extensions_code('pg_proc', rngsubdiff));

-- Whether keeping up or analyzing an index may call one. A b-tree of plain columns only compares.
CREATE OR REPLACE FUNCTION tine.may_measure(index oid) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
DECLARE
    ranges CONSTANT oid[] := tine.measured_ranges();
BEGIN
    IF ranges = '{}' THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam WHERE indexrelid = index AND (amname <> 'btree' OR indexprs IS NOT NULL))
        AND EXISTS (SELECT FROM tine.made_of(ranges) WHERE (catalog, object) = ('pg_class'::regclass::oid, index));
END $$;

-- Keeps ANALYZE from such columns, in those of Tine's objects that are tables.
CREATE OR REPLACE FUNCTION tine.spare_ranges(objects oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    ranges CONSTANT oid[] := tine.measured_ranges();
    c record;
BEGIN
    IF ranges = '{}' THEN
        RETURN;
    END IF;
    FOR c IN WITH RECURSIVE types (type) AS (SELECT unnest(ranges) UNION SELECT oid FROM pg_type JOIN types ON typbasetype = type)
        SELECT attrelid, attnum, attname FROM pg_attribute JOIN pg_class r ON r.oid = attrelid
        WHERE attrelid = ANY (objects) AND relkind = 'r' AND atttypid IN (TABLE types) AND attstattarget IS DISTINCT FROM 0 AND tine.is_own(relnamespace::regnamespace::text)
    LOOP
        IF tine.managed() THEN
            EXECUTE format('ALTER TABLE %s ALTER %I SET STATISTICS 0', c.attrelid::regclass, c.attname);
        ELSE -- which fires no event trigger, and also removes what an earlier release gathered
            UPDATE pg_attribute SET attstattarget = 0 WHERE (attrelid, attnum) = (c.attrelid, c.attnum);
            DELETE FROM pg_statistic WHERE (starelid, staattnum) = (c.attrelid, c.attnum);
        END IF;
    END LOOP;
END $$;
