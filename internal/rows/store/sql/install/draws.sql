-- Sequences have no versions, and setval fires no trigger. So each cut of main notes where they stand, and each cut
-- of a branch where it has taken those that it has used. A branch shows its own last use, or else the nearest cut's
-- reading. Main's reading is also how a fork finds out that main has set a sequence back, or dropped it.
--
-- A reading is [last_value, is_called], and on main its file too. It is null if the sequence could not be read without waiting.

-- Changes whenever DDL restarts or reshapes a sequence. One that is gone has none.
CREATE OR REPLACE FUNCTION tine.sequence_file(sequence oid) RETURNS int8
LANGUAGE sql STABLE RETURN pg_relation_filenode(sequence);

-- Whether a key just drawn is from a range that was set aside earlier, and so may be behind others' keys. held is the last that main
-- and the session had. A cached range that is not beyond that may as well have been taken since a setval. A row host has its own.
DROP FUNCTION IF EXISTS tine.was_set_aside(oid, int8, int8);
CREATE OR REPLACE FUNCTION tine.was_set_aside(sequence oid, increment int8, held int8, key int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (tine.sequence_options(sequence)).seqcache > 1 AND ((key::numeric - held) * increment > 0) IS NOT FALSE;
END $$;

-- How many more keys this session may be given from a range that was set aside earlier. A row host has its own.
CREATE OR REPLACE FUNCTION tine.keys_set_aside(sequence oid, increment int8) RETURNS int8
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (tine.sequence_options(sequence)).seqcache - 1;
END $$;

-- Whether main has a sequence, or has had it since the oldest cut.
CREATE OR REPLACE FUNCTION tine.was_mains(sequence oid) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM tine.objects WHERE (kind, object) = ('sequence', sequence::int8));
END $$;

-- Draws until a key is beyond held, and returns the last. It gives up after what was set aside, one fresh key, and spare more.
CREATE OR REPLACE FUNCTION tine.draw_beyond(sequence oid, increment int8, held numeric, spare int8) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    value int8 := tine.draw(sequence);
    tries numeric;
BEGIN
    WHILE (value::numeric - held) * increment <= 0 LOOP
        tries := coalesce(tries - 1, tine.keys_set_aside(sequence, increment)::numeric + 1 + spare);
        EXIT WHEN (tries > 0) IS NOT TRUE;
        value := tine.draw(sequence);
    END LOOP;
    RETURN value;
END $$;

-- Does the bulk of that work, at far less cost. setval would take the sequence back if others got there first. A row host has its own.
CREATE OR REPLACE FUNCTION tine.skip_keys(sequence oid, count int8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    local CONSTANT regclass := tine.local_sequence(sequence);
BEGIN
    PERFORM max(nextval(local)) FROM (SELECT generate_series(1, count)) keys;
END $$;

-- How many keys those two draw in some seconds. It is all that a branch may draw from a sequence of type integer. A row host has its own.
CREATE OR REPLACE FUNCTION tine.most_skipped() RETURNS float8
LANGUAGE plpgsql AS $$ BEGIN RETURN 2 ^ 24; END $$;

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

-- The present readings of all that a lineage may draw from. A cut waits for no open transaction.
CREATE OR REPLACE FUNCTION tine.live_readings(lineage int8[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    sequences oid[] := tine.main_sequences();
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

CREATE OR REPLACE FUNCTION tine.note_use(branch int8, sequence oid, backend int, value int8, called bool, at int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine.uses VALUES ($1, $2, $3, $4, $5, $6)
    ON CONFLICT ON CONSTRAINT uses_pkey DO UPDATE SET (value, called, at) = (excluded.value, excluded.called, excluded.at);
END $$;

-- Where a branch has taken the sequences that it has used: to the furthest value since it last set one, or the latest
-- of one that cycles. Two sessions may note their draws in another order than they made them.
CREATE OR REPLACE FUNCTION tine.own_readings(branch int8, unrecorded tine.uses[] DEFAULT '{}') RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(sequence, jsonb_build_array(value, called)), '{}') FROM (
        SELECT DISTINCT ON (sequence) sequence, value, called
        FROM (SELECT *, max(at) FILTER (WHERE backend < 0) OVER (PARTITION BY sequence) AS set_at
              FROM (SELECT * FROM tine.uses u WHERE u.branch = $1 UNION ALL SELECT * FROM unnest(unrecorded)) every) uses,
            tine.sequence_options(sequence) options
        WHERE at >= coalesce(set_at, 0)
        ORDER BY sequence, CASE WHEN seqcycle THEN at END DESC, value * sign(coalesce(seqincrement, 1)::numeric) DESC, called DESC) last);
END $$;

-- What a cut of a lineage's first branch notes. Sequence 0 marks a branch from before uses were recorded.
CREATE OR REPLACE FUNCTION tine.readings(lineage int8[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    own jsonb := CASE WHEN lineage[1] > 1 THEN tine.own_readings(lineage[1]) END;
BEGIN
    RETURN CASE WHEN own IS NULL THEN tine.live_readings(lineage) WHEN own ? '0' THEN tine.live_readings(lineage) || (own - '0') ELSE own END;
END $$;

-- The furthest of a branch's uses of a sequence and of its ancestors' cuts' readings, or NULL.
CREATE OR REPLACE FUNCTION tine.furthest_reading(sequence oid, increment int8, branch int8, markers int8[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_array(value, called) FROM (
        SELECT u.value, u.called FROM tine.uses u WHERE (u.branch, u.sequence) = ($3, $1)
        UNION ALL SELECT (reading ->> 0)::int8, (reading ->> 1)::bool FROM unnest(markers) marker, tine.reading(marker, $1) reading) known
        WHERE value IS NOT NULL ORDER BY value * sign(increment::numeric) DESC, called DESC LIMIT 1);
END $$;

-- The furthest key that a branch or its ancestors short of main have drawn or taken in, on any server, or NULL.
CREATE OR REPLACE FUNCTION tine.furthest_taken(sequence oid, increment int8, branch int8, markers int8[]) RETURNS int8
LANGUAGE sql STABLE RETURN (tine.furthest_reading(sequence, increment, branch, trim_array(markers, 1)) ->> 0)::int8;

-- A sequence as a branch shows it, given its own readings and its ancestors' cuts, nearest first.
-- One that nobody has used is at its start. The state is NULL if a cut could not read it.
CREATE OR REPLACE FUNCTION tine.state_in(sequence oid, own jsonb, markers int8[], OUT last_value int8, OUT is_called bool)
LANGUAGE plpgsql AS $$
DECLARE
    keys CONSTANT text[] := ARRAY[sequence::text, '0'];
    nearest CONSTANT jsonb := CASE WHEN own ?| keys THEN own ELSE (
        SELECT noted FROM unnest(markers) WITH ORDINALITY m (marker, distance) JOIN tine.draws d USING (marker), tine.readings_with(d, sequence) noted
        WHERE noted ?| keys ORDER BY distance LIMIT 1) END;
BEGIN
    IF nearest IS NULL THEN
        -- A snapshot older than a branch's own sequence has no row of pg_sequence for it.
        SELECT coalesce(seqstart, (pg_sequence_parameters(tine.annexed(sequence))).start_value), false
        INTO last_value, is_called FROM tine.sequence_options(sequence);
    ELSIF NOT nearest ? keys[1] THEN
        SELECT s.last_value, s.is_called INTO last_value, is_called FROM tine.sequence_state(sequence) s;
    ELSE
        SELECT nearest -> keys[1] ->> 0, nearest -> keys[1] ->> 1 INTO last_value, is_called;
    END IF;
    -- Until it uses one again, a branch from before uses were recorded reads the shared sequence, and so does each cut of it.
    -- Main may have set that back, or dropped it.
    IF NOT nearest ? keys[1] OR nearest -> keys[1] -> 2 IS NOT NULL AND cardinality(markers) > 1 THEN
        SELECT reading ->> 0, reading ->> 1 INTO last_value, is_called
        FROM (VALUES (jsonb_build_array(last_value, is_called), -1::int8)
              UNION ALL SELECT tine.reading(marker, sequence), n FROM unnest(markers) WITH ORDINALITY m (marker, n)) known (reading, distance),
            tine.sequence_options(sequence)
        WHERE reading ->> 0 IS NOT NULL
        ORDER BY CASE WHEN NOT seqcycle THEN (reading ->> 0)::numeric / seqincrement + (reading ->> 1)::bool::int END DESC, distance LIMIT 1;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.shown_state(sequence oid, own jsonb, markers int8[], OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE plpgsql AS $$
BEGIN
    -- No cut of those releases noted where main's sequences stood, and main may have restarted one since. Only a use tells: its reading has no file.
    IF (SELECT readings ? '0' FROM tine.draws WHERE marker = markers[cardinality(markers)]) AND tine.was_mains(sequence) AND NOT own ? sequence::text
        AND NOT EXISTS (SELECT FROM unnest(markers) marker, tine.reading(marker, sequence) reading WHERE reading -> 1 IS NOT NULL AND reading -> 2 IS NULL)
    THEN
        RAISE 'this branch descends from a fork of release 0.2.0 or earlier, and does not have the sequence''s value'
        USING ERRCODE = 'feature_not_supported', HINT = 'A fork has one once it calls setval or nextval.';
    END IF;
    SELECT s.last_value, 0, s.is_called INTO last_value, log_cnt, is_called FROM tine.state_in(sequence, own, markers) s;
    IF last_value IS NULL THEN
        RAISE 'this branch was made while the sequence was being changed, and does not have its value'
        USING ERRCODE = 'feature_not_supported', HINT = 'A fork has one once it calls nextval or setval.';
    END IF;
END $$;

-- Moves a merge's target, with its cuts, up to the readings of the source's cuts that it takes in. It keeps a first reading even of
-- a sequence that is at its start, which main may drop.
CREATE OR REPLACE FUNCTION tine.take_readings(target int8, markers int8[], taken int8[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    own CONSTANT jsonb := tine.own_readings(target);
BEGIN
    PERFORM tine.note_use(target, sequence, 0, ours.last_value, ours.is_called, tine.next_order())
    FROM (SELECT DISTINCT jsonb_object_keys(tine.all_readings(d))::oid FROM tine.draws d WHERE marker = ANY (taken)) used (sequence),
        tine.state_in(sequence, '{}', taken) ours, tine.state_in(sequence, own, markers) theirs, tine.sequence_options(sequence) options
    WHERE sequence <> 0 AND ours.last_value IS NOT NULL
      AND ((ours.last_value::numeric - theirs.last_value) / seqincrement + ours.is_called::int - theirs.is_called::int > 0
           OR NOT own ? sequence::text AND NOT EXISTS (
               SELECT FROM tine.draws d WHERE marker = ANY (markers) AND tine.readings_with(d, sequence) ?| ARRAY[sequence::text, '0'])) IS NOT FALSE;
END $$;

-- The last key that a lineage may hold, given the reading of its cut of main, the columns that the sequence feeds
-- (side tables, field, and so on, or NULL) and the session's last key. Main's rows are searched only if there is no reading.
CREATE OR REPLACE FUNCTION tine.last_held(inherited jsonb, rising bool, columns text[], drawn int8, branches int8[]) RETURNS int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    last CONSTANT text := CASE WHEN rising THEN 'max' ELSE 'min' END;
    keys int8[] := ARRAY[drawn, CASE WHEN (inherited ->> 1)::bool THEN (inherited ->> 0)::int8 END];
BEGIN
    FOR n IN 1 .. coalesce(cardinality(columns), 0) BY 2 LOOP
        EXECUTE format($sql$
            SELECT $1 || ARRAY(
                SELECT (SELECT %3$s(%2$I)::int8 FROM tine_rows.v%1$s WHERE tine_branch = b) FROM unnest($2) b)
        $sql$, columns[n]::int8, columns[n + 1], last) INTO keys USING keys, branches;
        CONTINUE WHEN inherited IS DISTINCT FROM 'null' OR to_regclass('tine_rows.h' || columns[n]) IS NULL; -- a branch's own table has only versions
        EXECUTE format('SELECT $1 || ARRAY[(SELECT %3$s(%2$I) FROM tine_rows.l%1$s), (SELECT %3$s(%2$I) FROM tine_rows.h%1$s)]::int8[]',
            columns[n]::int8, columns[n + 1], last) INTO keys USING keys;
    END LOOP;
    RETURN (SELECT CASE WHEN rising THEN max(key) ELSE min(key) END FROM unnest(keys) key);
END $$;
