-- Nothing tells which sequences have moved, so a cut of main must look at each. But it need not describe and store each.
-- Where main has many, a tally holds the readings of all, and a cut notes its tally and the readings that differ from that.

CREATE TABLE IF NOT EXISTS tine.tallies (
    id int8 PRIMARY KEY, -- the marker that it was made for
    writer xid8 NOT NULL DEFAULT pg_current_xact_id(),
    made timestamptz NOT NULL DEFAULT now(),
    sequences oid[] NOT NULL,
    lasts int8[] NOT NULL, -- these three are the readings again, in that order
    called bool[] NOT NULL,
    files oid[] NOT NULL,
    readings jsonb NOT NULL);

CREATE OR REPLACE FUNCTION tine.all_readings(d tine.draws) RETURNS jsonb
LANGUAGE sql STABLE RETURN CASE WHEN d.tally IS NULL THEN d.readings ELSE (SELECT readings FROM tine.tallies WHERE id = d.tally) || d.readings END;

-- NULL if the cut did not read the sequence.
CREATE OR REPLACE FUNCTION tine.reading(marker int8, sequence oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    noted jsonb;
    tally int8;
BEGIN
    SELECT readings -> sequence::text, d.tally INTO noted, tally FROM tine.draws d WHERE d.marker = reading.marker;
    IF noted IS NOT NULL OR tally IS NULL THEN
        RETURN noted;
    END IF;
    RETURN (SELECT readings -> sequence::text FROM tine.tallies WHERE id = tally);
END $$;

-- As much of all a cut's readings as is needed to ask about one sequence.
CREATE OR REPLACE FUNCTION tine.readings_with(d tine.draws, sequence oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    reading CONSTANT jsonb := CASE WHEN d.tally IS NOT NULL THEN tine.reading(d.marker, sequence) END;
BEGIN
    RETURN CASE WHEN reading IS NULL THEN d.readings ELSE jsonb_build_object(sequence, reading) END;
END $$;

CREATE OR REPLACE FUNCTION tine.main_sequences() RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT object::oid FROM tine.objects o WHERE (to_xid, kind) = ('9223372036854775807', 'sequence') ORDER BY o.object);
END $$;

-- The sequences that may not stand as a tally has them. Before PostgreSQL 18 that includes all that have not been called.
DO $$ BEGIN
    EXECUTE format($sql$
        CREATE OR REPLACE FUNCTION tine.moved_since(tally int8) RETURNS oid[]
        LANGUAGE plpgsql STABLE AS $body$
        BEGIN
            RETURN ARRAY(
                SELECT sequence FROM (SELECT unnest(sequences), unnest(lasts), unnest(called), unnest(files) FROM tine.tallies WHERE id = tally) was (sequence, last, called, file)
                WHERE (%s AND pg_relation_filenode(sequence) = file) IS NOT TRUE);
        END $body$
    $sql$, CASE WHEN current_setting('server_version_num')::int >= 180000
        THEN 'pg_get_sequence_data(sequence) = ROW(last, called)::record' ELSE 'called AND pg_sequence_last_value(sequence) = last' END);
END $$;

-- What a cut notes, and whether that should become a tally. One serves until the set of sequences changes,
-- or for a minute if many have moved.
CREATE OR REPLACE FUNCTION tine.cut_readings(lineage int8[], OUT readings jsonb, OUT tally int8, OUT wants_tally bool)
LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    many CONSTANT int := 32;
    every CONSTANT oid[] := CASE WHEN lineage[1] = 1 AND to_regclass('tine.following') IS NULL THEN tine.main_sequences() END;
    aged bool;
    moved oid[];
BEGIN
    wants_tally := cardinality(every) > many;
    IF wants_tally THEN
        SELECT id, made < now() - interval '1 minute' INTO tally, aged FROM (TABLE tine.tallies ORDER BY id DESC LIMIT 1) latest WHERE sequences = every;
    END IF;
    IF tally IS NOT NULL THEN
        BEGIN
            moved := tine.moved_since(tally);
            wants_tally := aged AND cardinality(moved) > many;
            readings := coalesce(CASE WHEN moved <> '{}' AND NOT wants_tally THEN tine.read_sequences(moved) END, '{}');
            IF readings ?& moved::text[] THEN
                RETURN;
            END IF;
        EXCEPTION WHEN lock_not_available OR internal_error OR undefined_table THEN -- see tine.live_readings
            wants_tally := false;
        END;
    END IF;
    tally := NULL;
    readings := tine.readings(lineage);
END $$;

CREATE OR REPLACE FUNCTION tine.make_tally(marker int8) RETURNS void
LANGUAGE sql AS $$
    INSERT INTO tine.tallies (id, sequences, lasts, called, files, readings)
    SELECT marker, listed.*, readings FROM tine.draws, LATERAL (
        SELECT array_agg(sequence) AS sequences, array_agg((value ->> 0)::int8), array_agg((value ->> 1)::bool), array_agg((value ->> 2)::oid)
        FROM (SELECT key::oid AS sequence, value FROM jsonb_each(readings) ORDER BY 1) sorted) listed
    WHERE marker = $1 AND sequences IS NOT NULL
$$;

-- A cut that is yet to be committed has one that is at least as new as any that the horizon sees, or the manifest will refuse it.
CREATE OR REPLACE FUNCTION tine.prune_tallies(horizon int8) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM tine.tallies t WHERE NOT EXISTS (SELECT FROM tine.draws WHERE tally = t.id)
      AND id < (SELECT max(seen.id) FROM tine.tallies seen, tine.markers m WHERE m.id = horizon AND pg_visible_in_snapshot(writer, snapshot))
$$;
