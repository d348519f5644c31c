-- Stand-ins for nextval and its kin. See tine.position.

CREATE OR REPLACE FUNCTION tine_run.position_seen(sequence oid) RETURNS oid
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM tine.positions p WHERE p.sequence = $1) THEN
        RETURN sequence;
    END IF;
    RETURN tine.position(sequence, tine_run.field(3)::int8[], tine_run.field(4)::pg_snapshot[]);
END $$;

-- No snapshot hides a sequence's value, so none may hide that another session has given the branch a position.
CREATE OR REPLACE FUNCTION tine_run.position(sequence oid) RETURNS oid
LANGUAGE sql RETURN CASE WHEN tine_run.read_committed() OR NOT tine_run.may_write() THEN tine_run.position_seen(sequence)
    ELSE tine_run.latest(format('SELECT tine_run.position_seen(%s::oid)', sequence))::oid END;

-- For tine.annexed.
CREATE OR REPLACE FUNCTION tine_run.annexed(sequence oid) RETURNS oid
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN (SELECT local::oid FROM tine.sequences s WHERE s.sequence = $1 AND owner = tine_run.verified_branch());

-- Together, branches get half of what one of main's sequences had left when the first of them came to it.
CREATE OR REPLACE FUNCTION tine_run.ceiling(sequence oid) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
#variable_conflict use_variable
DECLARE
    s pg_sequence := tine.sequence_options(sequence);
BEGIN
    IF s.seqrelid IS NULL OR s.seqcycle THEN
        RETURN NULL;
    ELSIF s.seqincrement < 0 THEN
        s.seqmax := s.seqmin;
    END IF;
    INSERT INTO tine_run.ceilings VALUES (sequence, s.seqmax, (coalesce(tine.last_drawn(sequence), s.seqstart)::numeric + s.seqmax) / 2) ON CONFLICT DO NOTHING;
    RETURN (SELECT ceiling FROM tine_run.ceilings c WHERE c.sequence = sequence AND maximum = s.seqmax);
END $$;

-- Logged, because an unlogged sequence can be corrupt on a standby that was promoted soon after its creation.
DO $$ BEGIN
    EXECUTE (SELECT string_agg(format('CREATE SEQUENCE IF NOT EXISTS tine_run.tally%s', n), ';') FROM generate_series(0, 63) n);
END $$;

-- Gives one of main's sequences its peak, before any branch draws from it. The peaks of sequences that no cut has any more go.
CREATE OR REPLACE FUNCTION tine_run.track(sequence oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    unused regclass;
BEGIN
    IF to_regclass('tine_run.peak_' || sequence) IS NOT NULL THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('tine peaks', 0));
    FOR unused IN SELECT oid FROM pg_class WHERE relname ^@ 'peak_' AND relnamespace = 'tine_run'::regnamespace
        AND relname NOT IN (SELECT 'peak_' || (description ->> 'oid') FROM tine.objects WHERE kind = 'sequence')
    LOOP
        EXECUTE format('DROP SEQUENCE %s', unused);
    END LOOP;
    EXECUTE format('CREATE SEQUENCE IF NOT EXISTS tine_run.peak_%s', sequence);
END $$;

-- Counts some draws, unless they take the branch past its allowance of a sequence that it shares.
--
-- Draws outlast a rollback, so they are counted in sequences. Each holds a tag for a branch and a sequence, and a count
-- in the low 31 bits. Another's draw counts down, and takes the tally over at zero. So no count is ever too high.
CREATE OR REPLACE FUNCTION tine_run.allow_draws(sequence oid, draws int, allowance numeric) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    branch int8 := tine_run.branch();
    tally regclass := 'tine_run.tally' || (branch + sequence::int8) % 64;
    tag int8 := (hashint8extended(branch, sequence::int8) & 4294967295) << 31;
    state int8 := coalesce(pg_sequence_last_value(tally), 0);
    count int8 := state & 2147483647;
BEGIN
    IF state - count <> tag THEN
        state := CASE WHEN count > draws THEN state - draws ELSE tag + draws - greatest(count - 1, 0) END;
    ELSIF count + draws > 2147483647 THEN
        RETURN false;
    ELSE
        state := state + draws;
    END IF;
    RETURN CASE WHEN state - tag BETWEEN ceil(allowance) + 1 AND 2147483647 THEN false ELSE setval(tally, state) > 0 END;
END $$;

-- Gives the branch a position after the last key that it may hold, unless another of its transactions just has.
CREATE OR REPLACE FUNCTION tine_run.go_on_alone(sequence oid, name name, shape int8[], inherited jsonb, held int8) RETURNS oid
LANGUAGE plpgsql AS $$
DECLARE
    branch int8 := tine_run.begin_write();
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('tine position ' || branch, sequence::int8));
    IF tine_run.position(sequence) = sequence THEN
        PERFORM tine.put_position(branch, sequence, name, shape, coalesce(held, (inherited ->> 0)::int8, shape[CASE WHEN shape[1] > 0 THEN 2 ELSE 3 END]), held IS NOT NULL);
    END IF;
    RETURN tine_run.position(sequence);
END $$;

-- Draws from one of main's sequences that a merge has brought. The branch's cut has no reading of it, so each key is
-- compared with the furthest that the lineage has drawn or taken in.
CREATE OR REPLACE FUNCTION tine_run.draw_brought(sequence oid, name name, shape int8[], columns text[]) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    direction CONSTANT numeric := sign(shape[1]::numeric);
    latest CONSTANT int8 := tine_run.drawn() ->> sequence::text;
    taken CONSTANT jsonb := tine.furthest_reading(sequence, shape[1], tine_run.branch(), tine_run.field(10)::int8[]); -- before the draw, which others may overtake
    held int8 := direction * greatest(CASE WHEN (taken ->> 1)::bool THEN direction * (taken ->> 0)::int8 END, direction * latest);
    value int8;
BEGIN
    IF tine.sequence_file(sequence) IS NOT NULL AND ((tine.sequence_options(sequence)).seqincrement = shape[1]) IS NOT FALSE THEN
        value := tine.draw_beyond(sequence, shape[1], CASE shape[4] WHEN 0 THEN held END, 0);
    END IF;
    IF value BETWEEN shape[2] AND shape[3] AND (shape[4] = 1 OR (value::numeric - held) * shape[1] > 0) IS NOT FALSE THEN
        RETURN value;
    END IF;
    held := tine.last_held(coalesce(taken, 'null'), shape[1] > 0, columns, latest, tine_run.field(3)::int8[]);
    sequence := tine_run.go_on_alone(sequence, name, shape, taken, held);
    RETURN tine.draw(sequence);
END $$;

-- Draws from one of main's sequences, which main may have set back, reshaped or dropped since the branch's cut.
-- The branch shares it for as long as it gives keys beyond those that the branch holds.
--
-- Finding those takes a query, so it is done only on suspicion. setval leaves no trace but a key that has been seen before:
-- by the cut, by the session, by the lineage on any server, or by the sequence's peak, which holds the furthest key that branches have drawn here above a 16-bit tag of its file.
-- A key that the peak cannot hold is always suspect. drawn is one that the caller has just taken, if it has.
CREATE OR REPLACE FUNCTION tine_run.draw_inherited(sequence oid, name name, shape int8[], columns text[], drawn int8) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    inherited CONSTANT jsonb := tine.reading(tine_run.field(9)::int8, sequence);
    file CONSTANT int8 := inherited ->> 2;
    direction CONSTANT numeric := sign(shape[1]::numeric);
    turning CONSTANT numeric := CASE shape[4] WHEN 1 THEN greatest(direction * shape[2], direction * shape[3]) - abs(shape[1]::numeric) * 2 ^ 24 END; -- past it, one may have gone round
    peak regclass;
    furthest int8;
    latest int8; -- that the session has drawn
    taken int8;
    seen numeric;
    held int8;
    value int8;
BEGIN
    IF inherited IS NULL AND columns = '{}' AND tine.sequence_file(sequence) IS NULL
       AND (tine.annexed(sequence) IS NOT NULL OR NOT tine.was_mains(sequence)) THEN -- a branch made it
        RETURN coalesce(tine.draw(sequence), tine_run.draw_brought(sequence, name, shape, columns));
    ELSIF inherited IS NULL THEN
        RETURN tine_run.draw_brought(sequence, name, shape, columns);
    END IF;
    latest := tine_run.drawn() ->> sequence::text;
    IF tine.sequence_file(sequence) = file THEN
        peak := to_regclass('tine_run.peak_' || sequence);
        furthest := pg_sequence_last_value(peak);
        furthest := CASE WHEN furthest & 65535 = file & 65535 THEN furthest >> 16 END;
        taken := tine.furthest_taken(sequence, shape[1], tine_run.branch(), tine_run.field(10)::int8[]); -- before the draw, which others may overtake
        value := coalesce(drawn, tine.draw(sequence));
        held := direction * greatest(CASE WHEN (inherited ->> 1)::bool THEN direction * (inherited ->> 0)::int8 END, direction * latest);
        seen := greatest(direction * held, direction * taken);
        IF value IS NULL OR tine.sequence_file(sequence) IS DISTINCT FROM file THEN -- the draw met a drop, or waited for a restart
            furthest := NULL;
        ELSIF (direction * value > greatest(seen, furthest)) IS NOT FALSE AND direction * value BETWEEN 1 AND 1::int8 << 46 AND peak IS NOT NULL THEN
            furthest := setval(peak, (abs(value) << 16) | (file & 65535));
            RETURN value;
        ELSIF shape[4] = 1 AND (greatest(seen, furthest) < turning) IS NOT TRUE THEN
            RETURN value;
        ELSIF (direction * value > direction * taken) IS NOT FALSE AND tine.was_set_aside(sequence, shape[1], held, value) THEN
            RETURN value;
        ELSIF direction * value <= seen AND (tine.sequence_options(sequence)).seqcache > 1
           OR direction * value <= direction * taken AND to_regclass('tine.following') IS NOT NULL THEN -- a cache or a host's block may only be old
            PERFORM tine.skip_keys(sequence, least(tine.keys_set_aside(sequence, shape[1]), floor((seen - direction * value) / abs(shape[1]::numeric)))::int8);
            value := tine.draw_beyond(sequence, shape[1], direction * seen, 0);
            IF direction * value <= seen THEN -- the next block may have been on its way
                value := tine.draw_beyond(sequence, shape[1], direction * seen, 0);
            END IF;
            IF direction * value > seen AND tine.sequence_file(sequence) = file THEN
                RETURN value;
            END IF;
        END IF;
    ELSIF tine.sequence_file(sequence) IS NOT NULL AND (tine.sequence_options(sequence)).seqincrement = shape[1] THEN
        BEGIN
            value := tine.draw(sequence);
        EXCEPTION WHEN sequence_generator_limit_exceeded THEN
            NULL;
        END;
    END IF;
    held := tine.last_held(inherited, shape[1] > 0, columns, latest, tine_run.field(3)::int8[]);
    IF value BETWEEN shape[2] AND shape[3] AND ((value::numeric - held) * shape[1] > 0) IS NOT FALSE THEN
        RETURN value;
    ELSIF value IS NOT NULL AND direction * held >= turning AND tine.sequence_file(sequence) = file THEN
        RETURN value;
    END IF;
    sequence := tine_run.go_on_alone(sequence, name, shape, inherited, held);
    RETURN tine.draw(sequence);
END $$;

-- Fails unless the branch may draw so many keys from source, which stands for sequence in it. ceiling ends branches' share
-- of the sequence as described, and bound any position. Each is NULL if it is out of reach.
CREATE OR REPLACE FUNCTION tine_run.take_share(sequence oid, name name, shape int8[], ceiling int8, bound int8, source oid, draws int) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    remaining numeric;
BEGIN
    IF bound IS NULL AND source <> sequence THEN
        ceiling := NULL;
    ELSIF bound IS NOT NULL AND (source <> sequence OR ceiling IS NULL) THEN
        ceiling := (SELECT bound FROM tine.sequences s WHERE s.sequence = source AND owner IS DISTINCT FROM tine_run.branch());
    END IF;
    IF ceiling IS NOT NULL AND (ceiling = bound OR tine.sequence_file(source) IS NOT NULL) THEN
        remaining := (ceiling - tine.last_drawn(source)::numeric) / shape[1] - (draws - 1);
        IF remaining <= 0 AND ceiling IS DISTINCT FROM bound AND (tine.sequence_options(source)).seqincrement = shape[1] THEN
            RAISE 'nextval: branches have used their share of sequence "%"', name
            USING ERRCODE = 'sequence_generator_limit_exceeded', HINT = 'Widen the sequence on main, with ALTER SEQUENCE ... AS bigint, and fork again.';
        ELSIF NOT tine_run.allow_draws(source, draws, greatest(remaining / 64, 1000)) THEN
            RAISE 'nextval: this branch has used its share of sequence "%"', name
            USING ERRCODE = 'sequence_generator_limit_exceeded', HINT = 'Set the sequence with setval, which gives the branch one of its own.';
        END IF;
    END IF;
    RETURN true;
END $$;

-- Draws one such key. columns are as tine.last_held takes them, and empty only if a branch made the sequence.
CREATE OR REPLACE FUNCTION tine_run.draw(sequence oid, name name, shape int8[], columns text[], ceiling int8, bound int8, source oid) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    allowed bool := num_nulls(ceiling, bound) = 2 OR tine_run.take_share(sequence, name, shape, ceiling, bound, source, 1);
BEGIN
    RETURN CASE source WHEN sequence THEN tine_run.draw_inherited(sequence, name, shape, columns, NULL) ELSE tine.draw(source) END;
END $$;

-- The value of a use that a failed direct write has left over, if it is of this source.
CREATE OR REPLACE FUNCTION tine_run.spared(use text, source oid) RETURNS int8
LANGUAGE sql STABLE RETURN CASE WHEN use <> '' AND split_part(use, ' ', 1) = source::text THEN split_part(use, ' ', 2)::int8 END;

CREATE OR REPLACE FUNCTION tine_run.nextval(sequence oid, name name, shape int8[], columns text[], ceiling int8, bound int8) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    source oid := tine_run.position(sequence);
    value int8 := tine_run.spared(tine_run.recall('tine.spare'), source);
BEGIN
    IF tine_run.recall('tine.uses') = '' THEN -- before the draw, which an outdated schema would waste
        PERFORM tine_run.begin_write();
    END IF;
    IF value IS NULL THEN
        value := tine_run.draw(sequence, name, shape, columns, ceiling, bound, source);
    ELSE
        PERFORM set_config('tine.spare', '', true);
    END IF;
    IF source = sequence THEN -- it may just have got a position
        source := tine_run.position(sequence);
    END IF;
    RETURN tine_run.note_use(sequence, source, value, true, false);
END $$;

-- tine_run.nextval so many times. Only the first key and the last are checked and reported. Those between are
-- right if they rise from one to the other, since nothing can then have set the sequence back.
CREATE OR REPLACE FUNCTION tine_run.nextvals(wanted int, sequence oid, name name, shape int8[], columns text[], ceiling int8, bound int8) RETURNS int8[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keys int8[] := '{}';
    source oid;
    run int8[];
BEGIN
    IF wanted > 2 AND shape[1] > 0 AND shape[4] = 0 THEN
        keys := keys || tine_run.nextval(sequence, name, shape, columns, ceiling, bound);
        source := tine_run.position(sequence);
        BEGIN
            IF keys[1] + wanted::numeric * shape[1] <= shape[3] AND tine_run.take_share(sequence, name, shape, ceiling, bound, source, wanted - 2) THEN
                run := keys || tine_run.draw_unchecked(source, wanted - 2);
                IF run[wanted - 1] <= shape[3] AND run = ARRAY(SELECT DISTINCT unnest(run) ORDER BY 1) THEN
                    keys := run;
                    RAISE INFO 'drew % %', sequence, wanted - 3 USING ERRCODE = 'TN013';
                    PERFORM tine_run.note_use(sequence, source, keys[wanted - 1], true, false); -- the last key is checked against this one
                END IF;
            END IF;
        EXCEPTION WHEN sequence_generator_limit_exceeded THEN -- which one of the draws below meets again, if it should
        END;
    END IF;
    RETURN keys || ARRAY(SELECT tine_run.nextval(sequence, name, shape, columns, ceiling, bound) FROM generate_series(cardinality(keys) + 1, wanted));
END $$;

-- A row host draws from blocks that main lends it.
CREATE OR REPLACE FUNCTION tine_run.draw_unchecked(source oid, wanted int) RETURNS int8[]
LANGUAGE plpgsql AS $$
DECLARE
    local CONSTANT regclass := CASE WHEN to_regclass('tine.following') IS NULL THEN tine.local_sequence(source) END;
BEGIN
    RETURN ARRAY(SELECT coalesce(nextval(local), tine.draw(source)) FROM generate_series(1, wanted));
END $$;

-- On a row host, a new position draws its OID from a sequence.
CREATE OR REPLACE FUNCTION tine_run.put_position(branch int8, sequence oid, name name, shape int8[], value int8, is_called bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    before CONSTANT int8 := tine_run.native_lastval();
BEGIN
    PERFORM tine.put_position(branch, sequence, name, shape, value, is_called);
    PERFORM tine_run.set_lastval(before);
END $$;

-- tine.is_alone, for tine_run.latest.
CREATE OR REPLACE FUNCTION tine_run.is_unshared(source oid) RETURNS bool
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN tine.is_unshared(tine_run.verified_branch(), source);

-- tine.is_alone, at any isolation level.
CREATE OR REPLACE FUNCTION tine_run.is_alone(branch int8, source oid) RETURNS bool
LANGUAGE sql RETURN tine.is_alone(branch, source)
    OR NOT tine_run.read_committed() AND tine_run.latest(format('SELECT tine_run.is_unshared(%s::oid)', source))::bool;

-- setval takes effect at once for every session, and no rollback undoes it. So a new position is committed by the session's door,
-- on another connection: see awaited.go in package rewrite. That would wait for a transaction which has locked the position,
-- so this one does that instead, where a deadlock can be seen.
CREATE OR REPLACE FUNCTION tine_run.setval(sequence oid, name name, shape int8[], value int8, is_called bool DEFAULT true) RETURNS int8
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    branch int8 := tine_run.begin_write();
    source oid;
    ticket uuid;
    was int8;
    was_called bool;
BEGIN
    FOR attempt IN 1..3 LOOP
        PERFORM tine_run.outwait(hashtextextended('tine position ' || branch, sequence::int8), false, 'w');
        source := tine_run.position(sequence);
        IF tine_run.is_alone(branch, source) THEN
            SELECT s.last_value, s.is_called INTO was, was_called FROM tine.sequence_state(source) s;
            PERFORM setval(tine.local_sequence(source), value, is_called);
            EXIT;
        ELSIF value NOT BETWEEN shape[2] AND shape[3] OR tine_run.field(11) = '0' OR attempt = 3 THEN -- it fails, or has no door, or has the lock itself
            PERFORM tine_run.put_position(branch, sequence, name, shape, value, is_called);
            EXIT;
        END IF;
        SELECT * INTO was, was_called FROM tine.state_in(source, tine_run.own_readings(), tine_run.field(10)::int8[]);
        ticket := gen_random_uuid();
        RAISE INFO '% %', pg_backend_pid(), ticket USING ERRCODE = 'TN007',
            DETAIL = jsonb_build_object('sequence', sequence, 'name', name, 'shape', shape, 'value', value, 'is_called', is_called);
        EXIT WHEN tine_run.await_answer(ticket)::bool;
    END LOOP;
    IF was IS NOT NULL THEN
        RAISE INFO 'was % %', was, was_called USING ERRCODE = 'TN013';
    END IF;
    PERFORM set_config('tine.awaits', 'on', true);
    PERFORM tine_run.set_lastval(value) WHERE is_called AND tine_run.drawn() ->> 'last' = sequence::text;
    RETURN tine_run.note_use(sequence, tine_run.position(sequence), value, is_called, true);
END $$;

-- RESTART, or with no value any other change of shape.
CREATE OR REPLACE FUNCTION tine_run.restart(sequence oid, name name, shape int8[], value int8) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    branch int8 := tine_run.begin_write();
    source oid := tine_run.position(sequence);
    now record := tine.sequence_state(source);
    shown record := tine.state_in(source, tine_run.own_readings(), tine_run.field(10)::int8[]);
    s pg_sequence := tine.sequence_options(source);
    called bool;
BEGIN
    IF value IS NULL THEN
        value := coalesce(shown.last_value, now.last_value);
        called := coalesce(shown.is_called, now.is_called);
        IF called AND value BETWEEN shape[2] AND shape[3] AND value::numeric + shape[1] BETWEEN shape[2] AND shape[3] THEN -- setval would define currval
            PERFORM tine_run.put_position(branch, sequence, name, shape, value + shape[1], false);
            PERFORM tine.note_use(branch, tine_run.position(sequence), -pg_backend_pid(), value, true, tine.next_order());
        ELSE
            PERFORM tine_run.put_position(branch, sequence, name, shape, value, called);
        END IF;
    ELSIF (now.last_value, now.is_called, ARRAY[s.seqincrement, s.seqmin, s.seqmax, s.seqcycle::int]) IS DISTINCT FROM (value, false, shape)
          OR NOT tine.is_alone(branch, source) THEN
        PERFORM tine_run.put_position(branch, sequence, name, shape, value, false);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine_run.sequence_state(sequence oid, OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT * FROM tine.shown_state(tine_run.position(sequence), tine_run.own_readings(), tine_run.field(10)::int8[])
$$;

CREATE OR REPLACE FUNCTION tine_run.pg_sequence_last_value(sequence oid) RETURNS int8
LANGUAGE sql RETURN (SELECT last_value FROM tine_run.sequence_state(sequence) WHERE is_called);

-- The server knows of draws that were rolled back, and tine_run.drawn of those on other connections.
CREATE OR REPLACE FUNCTION tine_run.currval(sequence oid) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    noted int8 := tine_run.drawn() ->> sequence::text;
BEGIN
    RETURN coalesce(currval(tine.local_sequence(tine_run.position(sequence))), noted);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    IF noted IS NULL THEN
        RAISE;
    END IF;
    RETURN noted;
END $$;

CREATE OR REPLACE FUNCTION tine_run.lastval() RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    value CONSTANT int8 := coalesce(tine_run.native_lastval(), (tine_run.drawn() ->> (tine_run.drawn() ->> 'last'))::int8);
BEGIN
    IF value IS NULL THEN
        RAISE 'lastval is not yet defined in this session' USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    RETURN value;
END $$;

DROP FUNCTION IF EXISTS tine_run.note_drawn; -- of format 3
DROP FUNCTION IF EXISTS tine_run.nextval(oid, int8, bool), tine_run.setval(oid, int8, int8, bool), tine_run.draw_past CASCADE; -- of format 1
DROP FUNCTION IF EXISTS tine_run.nextval(oid, name, int8, int8, int8) CASCADE; -- of format 2
DROP FUNCTION IF EXISTS tine_run.allow_draw; -- of format 5
DROP FUNCTION IF EXISTS tine_run.draw_inherited(oid, name, int8[], text[]), tine_run.end_directly(); -- of format 7
