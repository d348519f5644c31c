-- What a round of pruning has to examine in each set of side tables that holds anything. It looks into one index of
-- each side that is not empty, so that the cuts are sent only for tables that have something to judge by them.
--
-- History is due if some ended, and origins if one was left, in the spans [lows[i], highs[i]). The branches are those with a version
-- that was closed in [low, high), and those of changed that have any. The outline is NULL if nothing is due.
CREATE OR REPLACE FUNCTION tine.due(lows xid8[], highs xid8[], low xid8, high xid8, changed int8[])
RETURNS TABLE (id int8, outline jsonb, history bool, origins bool, appended jsonb, branches int8[], failure text)
LANGUAGE plpgsql STABLE SET lock_timeout = '10ms' AS $$
DECLARE
    in_spans CONSTANT text := 'SELECT EXISTS (SELECT FROM unnest($1, $2) span (low, high),
        LATERAL (SELECT FROM tine_rows.%s%s WHERE %3$s >= low AND %3$s < high ORDER BY %3$s LIMIT 1) ended)';
    t tine.tables;
    filled text[];
BEGIN
    FOR t IN TABLE tine.tables LOOP
        SELECT t.id, false, false, NULL, NULL INTO id, history, origins, branches, failure;
        BEGIN
            filled := tine.filled_sides(t.id);
            CONTINUE WHEN filled = '{}';
            IF 'v' = ANY (filled) THEN
                EXECUTE format($sql$SELECT ARRAY(
                    SELECT tine_branch FROM tine_rows.v%1$s WHERE tine_to <> '9223372036854775807' AND tine_to >= $1 AND tine_to < $2
                    UNION SELECT branch FROM unnest($3) branch, LATERAL (SELECT FROM tine_rows.v%1$s WHERE tine_branch = branch LIMIT 1) v)
                $sql$, t.id) INTO branches USING low, high, changed;
            END IF;
            IF 'h' = ANY (filled) THEN
                EXECUTE format(in_spans, 'h', t.id, 'tine_to') INTO history USING lows, highs;
            END IF;
            IF 'o' = ANY (filled) THEN
                EXECUTE format(in_spans, 'o', t.id, 'tine_xid') INTO origins USING lows, highs;
            END IF;
            RAISE SQLSTATE 'TN0GL'; -- as in tine.glance
        EXCEPTION
            WHEN SQLSTATE 'TN0GL' THEN NULL;
            WHEN OTHERS THEN failure := SQLSTATE || SQLERRM;
        END;
        outline := CASE WHEN history OR origins OR branches <> '{}' OR failure IS NOT NULL THEN tine.outline(t) END;
        appended := NULL;
        IF history THEN
            appended := (SELECT jsonb_agg(c) FROM tine.appended(t.id) c);
        END IF;
        RETURN NEXT;
    END LOOP;
END $$;
