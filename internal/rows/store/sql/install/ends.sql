-- Main appends to some indexes, such as those on a serial key or a time of creation. A fork that reads one from its end
-- would pass over all that main has inserted since its cut. So reclaim notes, in the background, where each ended.
--
-- What must hold: no row that an end's cut sees has a greater value, nor does one that any earlier cut sees, whether it is live or history.
-- That stays true whatever main does next, and on any server. An end may be missing or too high, which costs only time.

CREATE TABLE IF NOT EXISTS tine.ends (
    side int8,
    field text,
    type text,
    reach xid8, -- the cut's xmax
    marker int8,
    cut pg_snapshot NOT NULL,
    value text NOT NULL, -- as JSON spells it, which no setting changes
    writer xid8 NOT NULL DEFAULT pg_current_xact_id(),
    PRIMARY KEY (side, field, type, reach, marker));
DO $$ BEGIN
    IF to_regclass('tine.ends_writer') IS NULL THEN -- IF NOT EXISTS would lock the table first
        CREATE INDEX ends_writer ON tine.ends (writer);
    END IF;
END $$;

-- The first end that holds for a cut.
CREATE OR REPLACE FUNCTION tine.end_for(side int8, field text, type text, cut pg_snapshot) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SET enable_seqscan = off SET enable_sort = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (SELECT e.value FROM tine.ends e WHERE (e.side, e.field, e.type) = ($1, $2, $3) AND e.reach >= pg_snapshot_xmax($4)
              AND NOT EXISTS (SELECT FROM pg_snapshot_xip(e.cut) running WHERE pg_visible_in_snapshot(running, $4))
            ORDER BY e.reach, e.marker LIMIT 1);
END $$;

-- The columns that get ends: those that lead an index, and are a time, a key or drawn from a sequence. views.Appended says the same.
CREATE OR REPLACE FUNCTION tine.appended(side int8) RETURNS TABLE (field text, type text)
LANGUAGE sql STABLE AS $$
    SELECT c ->> 'field', c ->> 'stored' FROM tine.tables t, jsonb_array_elements(t.columns) c
    WHERE t.id = side AND t.key <> '{}' AND coalesce(c ->> 'generated', '') = ''
      AND (c ->> 'stored' ~ '^(date|timestamp(\(\d\))? with(out)? time zone)$'
           OR c ->> 'stored' IN ('integer', 'bigint', 'uuid') AND (c ->> 'field' = t.key[1] OR c ->> 'sequence' IS NOT NULL))
      AND EXISTS (SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = relam
                  WHERE indrelid = t.relation AND 'c' || indkey[0] = c ->> 'field' AND indisvalid AND indpred IS NULL AND amname = 'btree')
$$;

-- Notes the ends of one column for some cuts, which are given latest first. It goes down the column once, past the rows that
-- the latest cut does not see, then past those that the next does not, and so on. A cut that is close behind another shares its end.
--
-- Main's DDL waits for it, so after many rows it stops at the next change of value. It then returns the number of
-- cuts that are left, and the value below which to go on.
CREATE OR REPLACE FUNCTION tine.note_ends(side int8, field text, type text, markers int8[], cuts pg_snapshot[], INOUT below text, OUT remaining int)
LANGUAGE plpgsql SET enable_sort = off SET enable_bitmapscan = off AS $$
DECLARE
    close_behind CONSTANT int := 4;
    most CONSTANT int := 50000;
    t CONSTANT tine.tables := (SELECT t FROM tine.tables t WHERE id = side);
    rows refcursor;
    entry record;
    n int := 1;
    wanted int := cardinality(cuts);
    passed int := 0;
    noted_at int := -close_behind;
BEGIN
    remaining := 0;
    IF below IS NULL AND tine.end_for(side, field, type, cuts[1]) IS NOT NULL OR tine.managed() AND tine.has_row_security(side) THEN -- there dumps have the ends
        RETURN;
    END IF;
    -- The earliest is given in every round, and may lie beneath all that main has added for days.
    IF wanted > 1 AND EXISTS (SELECT FROM tine.ends e WHERE (e.side, e.field, e.type, e.reach, e.marker) = ($1, $2, $3, pg_snapshot_xmax(cuts[wanted]), markers[wanted])) THEN
        wanted := wanted - 1;
    END IF;
    -- A cut sees a row only if it sees the transaction "since": for a live row, any that has changed its key.
    OPEN rows NO SCROLL FOR EXECUTE format($sql$
        SELECT to_jsonb(value) #>> '{}' AS value, live, CASE WHEN live THEN coalesce((
            SELECT h.tine_to FROM tine_rows.h%1$s h WHERE %4$s ORDER BY %6$s, h.tine_to DESC LIMIT 1), '0') ELSE tine_from END AS since
        FROM (SELECT %2$s AS value, true AS live, NULL::xid8 AS tine_from, %5$s FROM tine_rows.l%1$s
              UNION ALL SELECT %2$s, false, tine_from, %5$s FROM tine_rows.h%1$s) r
        WHERE value IS NOT NULL AND ($1 IS NULL OR value < $1::%3$s) ORDER BY r.value DESC
    $sql$, side, field, type, tine.each(tine.key_columns(t), 'h.%1$s %5$s r.%1$s', ' AND '), array_to_string(t.key, ', '),
        tine.each(tine.key_columns(t), 'h.%s DESC')) USING below;
    IF (field, type) NOT IN (SELECT * FROM tine.appended(side)) THEN -- DDL came first
        RETURN;
    END IF;
    LOOP
        FETCH rows INTO entry;
        EXIT WHEN passed >= most AND entry.value <> below;
        -- Below the last row, any value is an end.
        WHILE n <= wanted AND (entry.value IS NULL OR pg_visible_in_snapshot(entry.since, cuts[n])) LOOP
            IF passed >= noted_at + close_behind AND coalesce(entry.value, below) IS NOT NULL THEN
                INSERT INTO tine.ends VALUES (side, field, type, pg_snapshot_xmax(cuts[n]), markers[n], cuts[n], coalesce(entry.value, below)) ON CONFLICT DO NOTHING;
                noted_at := passed;
            END IF;
            n := n + 1;
        END LOOP;
        below := entry.value;
        passed := passed + 1;
        EXIT WHEN n > wanted;
    END LOOP;
    CLOSE rows;
    remaining := CASE WHEN n > wanted THEN 0 ELSE cardinality(cuts) - n + 1 END;
END $$;
