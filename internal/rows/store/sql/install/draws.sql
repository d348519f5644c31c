-- Sequences have no versions, and setval fires no trigger. So each cut notes where they stand. That is what
-- a snapshot shows, and how a fork finds out that main has set a sequence back, or dropped it.
--
-- A reading is [last_value, is_called, file]. It is null if the sequence could not be read without waiting.

-- Changes whenever DDL restarts or reshapes a sequence. One that is gone has none.
CREATE OR REPLACE FUNCTION tine.sequence_file(sequence oid) RETURNS int8
LANGUAGE sql STABLE RETURN pg_relation_filenode(sequence);

-- Whether a key just drawn, although not beyond one that was held before, is from a range that was set aside earlier.
CREATE OR REPLACE FUNCTION tine.was_set_aside(sequence oid, increment int8, held int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (tine.sequence_options(sequence)).seqcache > 1 AND (tine.last_drawn(sequence)::numeric - held) * increment >= 0;
END $$;

-- The readings of some sequences, by OID. The caller's snapshot may precede a restart, which makes one null.
-- Before PostgreSQL 18, only a query reads a sequence that has not been called.
DO $$ BEGIN
    EXECUTE format($sql$
        CREATE OR REPLACE FUNCTION tine.read_local(sequences oid[]) RETURNS jsonb
        LANGUAGE plpgsql STABLE AS $body$
        BEGIN
            RETURN (
                SELECT jsonb_object_agg(sequence, CASE WHEN relfilenode = pg_relation_filenode(c.oid) AND is_called IS NOT NULL
                                                  THEN jsonb_build_array(last_value, is_called, relfilenode::int8) END)
                FROM unnest(sequences) u (sequence), LATERAL (
                    SELECT oid, relfilenode FROM pg_class
                    WHERE oid = coalesce((SELECT local::oid FROM tine.sequences s WHERE s.sequence = u.sequence), u.sequence) OFFSET 0) c, LATERAL (%s) state);
        END $body$
    $sql$, CASE WHEN current_setting('server_version_num')::int >= 180000 THEN 'SELECT * FROM pg_get_sequence_data(c.oid)' ELSE $sql$
        SELECT coalesce(drawn, (tine.sequence_state(sequence)).last_value) AS last_value, drawn IS NOT NULL AS is_called FROM pg_sequence_last_value(c.oid) drawn
    $sql$ END);
END $$;

-- A row host has its own.
CREATE OR REPLACE FUNCTION tine.read_sequences(sequences oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN tine.read_local(sequences);
END $$;

-- The readings of all that a lineage may draw from. A cut waits for no open transaction.
CREATE OR REPLACE FUNCTION tine.readings(lineage int8[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    sequences oid[] := ARRAY(SELECT object::oid FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'sequence'));
    each oid;
    readings jsonb := '{}';
BEGIN
    IF lineage[1] > 1 THEN
        sequences := sequences || ARRAY(
            SELECT real FROM tine.positions WHERE branch = ANY (lineage)
            UNION SELECT sequence FROM tine.annexed_sequences WHERE branch = ANY (lineage));
    END IF;
    RETURN coalesce(CASE WHEN sequences <> '{}' THEN tine.read_sequences(sequences) END, '{}');
EXCEPTION WHEN lock_not_available OR internal_error OR undefined_table THEN -- locked, corrupt after a failover, or just dropped
    FOREACH each IN ARRAY sequences LOOP
        BEGIN
            readings := readings || coalesce(tine.read_sequences(ARRAY[each]), '{}');
        EXCEPTION WHEN lock_not_available OR internal_error OR undefined_table THEN
            readings := readings || jsonb_build_object(each, NULL);
        END;
    END LOOP;
    RETURN readings;
END $$;

-- NULL if the cut did not read the sequence.
CREATE OR REPLACE FUNCTION tine.reading(marker int8, sequence oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT readings -> sequence::text FROM tine.draws d WHERE d.marker = reading.marker);
END $$;

-- A sequence as a branch sees it: as it is now, or for a snapshot as it was at the cut still, unless
-- it has gone or gone back since the branch's cut of main.
CREATE OR REPLACE FUNCTION tine.state_in(sequence oid, main int8, still int8, OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE plpgsql AS $$
DECLARE
    inherited jsonb := tine.reading(main, sequence);
    shown jsonb := tine.reading(still, sequence);
BEGIN
    IF shown = 'null' OR still <> 0 AND NOT EXISTS (SELECT FROM tine.draws WHERE marker = still) THEN
        RAISE 'this snapshot was taken while the sequence was being changed, and does not have its value' USING ERRCODE = 'feature_not_supported';
    ELSIF shown IS NOT NULL THEN
        SELECT shown ->> 0, 0, shown ->> 1 INTO last_value, log_cnt, is_called;
    ELSIF still = 0 OR inherited IS NULL THEN
        SELECT * INTO last_value, log_cnt, is_called FROM tine.sequence_state(sequence);
    END IF;
    IF inherited <> 'null' AND (last_value IS NULL OR (
        SELECT NOT seqcycle AND (last_value::numeric - (inherited ->> 0)::int8) * seqincrement + is_called::int - (inherited ->> 1)::bool::int < 0
        FROM tine.sequence_options(sequence) WHERE still <> main)) THEN
        SELECT inherited ->> 0, 0, inherited ->> 1 INTO last_value, log_cnt, is_called;
    END IF;
END $$;

-- The last key that a lineage may hold, given the reading of its cut of main, the columns that the sequence feeds
-- (side tables, field, and so on) and the session's last key. Main's rows are searched only if there is no reading.
CREATE OR REPLACE FUNCTION tine.last_held(inherited jsonb, rising bool, columns text[], drawn int8, branches int8[]) RETURNS int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    last CONSTANT text := CASE WHEN rising THEN 'max' ELSE 'min' END;
    keys int8[] := ARRAY[drawn, CASE WHEN (inherited ->> 1)::bool THEN (inherited ->> 0)::int8 END];
BEGIN
    FOR n IN 1 .. cardinality(columns) BY 2 LOOP
        EXECUTE format($sql$
            SELECT $1 || ARRAY(
                SELECT (SELECT %3$s(%2$I)::int8 FROM tine_rows.v%1$s WHERE tine_branch = b) FROM unnest($2) b
                UNION ALL SELECT %3$s(%2$I) FROM tine_rows.l%1$s WHERE $3
                UNION ALL SELECT %3$s(%2$I) FROM tine_rows.h%1$s WHERE $3)
        $sql$, columns[n]::int8, columns[n + 1], last) INTO keys USING keys, branches, inherited = 'null';
    END LOOP;
    RETURN (SELECT CASE WHEN rising THEN max(key) ELSE min(key) END FROM unnest(keys) key);
END $$;
