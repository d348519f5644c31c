-- Generated keys on a host. A sequence with no row in tine.sequences lives on main's server, which lends
-- blocks of it. Sequence 0 stands for OIDs.
--
-- A block is kept in sequences, so that every snapshot sees it at once: next, last, and the xmax of main just before (since)
-- and just after (until) it was drawn. A branch draws only from a block that is newer than its cut, so its keys
-- lie above all that it sees. since is 0 while the block changes, and negative if main refused. It is -1
-- if main has dropped the sequence. A draw then gives NULL, and the branch goes on alone.

CREATE OR REPLACE FUNCTION tine.block(part text, sequence oid, increment int8) RETURNS text
LANGUAGE sql STABLE RETURN format('tine_main."%s %s by %s"', part, sequence, increment);

-- What exists once a sequence that a branch made here has moved to main's server. See Follower.Surrender.
CREATE OR REPLACE FUNCTION tine.flag(sequence oid, local regclass) RETURNS text
LANGUAGE sql STABLE RETURN format('%I."tine surrendered %s"', (parse_ident(local::text))[1], sequence);

-- Up to 0.4.0 one flag stood for a whole annex. Of its sequences, only those that the host has borrowed are on main's server.
DO $$
DECLARE
    old text;
    flag text;
BEGIN
    FOR flag IN SELECT tine.flag(sequence, local) FROM tine.sequences JOIN pg_class own ON own.oid = local
        JOIN pg_class f ON f.relname = 'tine surrendered' AND f.relnamespace = own.relnamespace
        WHERE sequence IN (SELECT sequence FROM tine.borrowed) LOOP
        EXECUTE 'CREATE SEQUENCE IF NOT EXISTS ' || flag;
    END LOOP;
    FOR old IN SELECT format('%I."tine surrendered"', name) FROM tine.annexes WHERE to_regclass(format('%I."tine surrendered"', name)) IS NOT NULL LOOP
        EXECUTE format('ALTER SEQUENCE %s RENAME TO "tine lodged"', old);
    END LOOP;
END $$;
DROP FUNCTION IF EXISTS tine.flag(regclass);

CREATE OR REPLACE FUNCTION tine.raise_flags(sequences oid[]) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    moved tine.sequences;
BEGIN
    FOR moved IN UPDATE tine.sequences s SET owner = NULL WHERE sequence = ANY (sequences) RETURNING s.* LOOP
        EXECUTE 'CREATE SEQUENCE IF NOT EXISTS ' || tine.flag(moved.sequence, moved.local);
        EXECUTE format('CREATE SEQUENCE IF NOT EXISTS %I."tine lodged"', (parse_ident(moved.local::text))[1]); -- see tine.annex_sequence
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.drawn_here(sequence oid) RETURNS int8
LANGUAGE sql RETURN (SELECT pg_sequence_last_value(local) FROM tine.sequences s WHERE s.sequence = $1);

CREATE OR REPLACE FUNCTION tine.draw(sequence oid) RETURNS int8
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    local regclass;
    increment int8;
    cut int8;
    next regclass;
    last regclass;
    since regclass;
    stamp int8;
    bound int8;
    key int8;
    refused int8; -- before this call
    attempt int := 0;
    deadline CONSTANT timestamptz := clock_timestamp() + interval '30 seconds';
BEGIN
    SELECT s.local, b.increment INTO local, increment
    FROM (SELECT) one LEFT JOIN tine.sequences s ON s.sequence = sequence LEFT JOIN tine.borrowed b ON b.sequence = sequence;
    IF local IS NULL AND increment IS NULL THEN
        local := tine.annexed(sequence);
    END IF;
    IF local IS NOT NULL THEN
        key := CASE WHEN to_regclass(tine.flag(sequence, local)) IS NULL THEN nextval(local) END;
        PERFORM pg_relation_size('tine.furniture'); -- as below
        IF to_regclass(tine.flag(sequence, local)) IS NULL THEN
            RETURN key;
        END IF;
        increment := (tine.sequence_options(sequence)).seqincrement;
    ELSIF increment IS NULL THEN
        RAISE 'the sequence no longer exists on main' USING ERRCODE = 'undefined_table';
    END IF;
    cut := coalesce(CASE WHEN sequence <> 0 THEN pg_snapshot_xmax(nullif(split_part(current_setting('tine.context', true), '|', 5), '')::pg_snapshot)::text END, '0');
    WHILE clock_timestamp() < deadline LOOP
        attempt := attempt + 1;
        since := to_regclass(tine.block('since', sequence, increment));
        stamp := pg_sequence_last_value(since);
        IF stamp > cut THEN
            next := tine.block('next', sequence, increment);
            last := tine.block('last', sequence, increment);
            bound := pg_sequence_last_value(last);
            IF (bound - pg_sequence_last_value(next)::numeric) * increment > 0 THEN
                key := nextval(next);
                IF (bound - key::numeric) * increment >= 0 AND pg_sequence_last_value(since) > 0 AND pg_sequence_last_value(last) = bound THEN
                    RETURN key;
                END IF;
            END IF;
        ELSIF stamp = -1 THEN
            RETURN NULL;
        ELSIF stamp < 0 AND attempt > 1 AND stamp IS DISTINCT FROM refused THEN
            RAISE 'nextval: main has no more of this sequence for branches' USING ERRCODE = 'sequence_generator_limit_exceeded',
                HINT = 'Widen the sequence on main, with ALTER SEQUENCE ... AS bigint, and fork again.';
        END IF;
        refused := CASE WHEN attempt = 1 THEN stamp ELSE refused END;
        -- The pauses grow, or many waiters would starve whoever is to supply them.
        PERFORM setval('tine.wanted' || sequence::int8 % 8, sequence::int8), pg_sleep(least(0.001 * greatest(attempt - 8, 1), 0.1)),
            pg_relation_size('tine.furniture'); -- taking a lock makes the session notice a new block's sequences
    END LOOP;
    RAISE 'no keys have come from main' USING ERRCODE = 'serialization_failure', HINT = 'Run the transaction again.';
END $$;

-- A branch's pg_class shows relations under main's OIDs, beside its temporary ones under the host's. These two keep them apart.
CREATE OR REPLACE FUNCTION tine.new_oid() RETURNS oid
LANGUAGE plpgsql AS $$
DECLARE
    drawn oid;
BEGIN
    LOOP
        drawn := tine.draw(0);
        EXIT WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = drawn);
    END LOOP;
    RETURN drawn;
END $$;

-- Moves the host's counter past any relations, of main's or of the session's branch, that it is about to reach.
CREATE OR REPLACE FUNCTION tine.avoid_mains_oids() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    made int8[];
    next int8;
    beyond int8;
BEGIN
    IF NOT starts_with(session_user, 'tine_branch') THEN
        RETURN;
    END IF;
    made := CASE WHEN current_setting('tine.context', true) <> '' THEN ARRAY(
        WITH RECURSIVE lineage AS (
            SELECT parent, changes FROM tine.generations WHERE generation = coalesce(nullif(tine_run.field(6), ''),
                tine.inherited_generation(tine_run.field(3)::int8[], tine_run.field(4)::pg_snapshot[]))
            UNION ALL SELECT g.parent, g.changes FROM lineage JOIN tine.generations g ON generation = lineage.parent)
        SELECT jsonb_path_query(changes, 'strict $.changed.**.oid')::int8 FROM lineage) END;
    LOOP
        next := pg_nextoid('pg_class', 'oid', 'pg_class_oid_index');
        SELECT max(taken) INTO beyond FROM (
            SELECT object FROM tine.objects WHERE kind IN ('table', 'view', 'sequence')
            UNION ALL SELECT unnest(leaves)::int8 FROM tine.tables
            UNION ALL SELECT unnest(made)
        ) mains (taken) WHERE taken BETWEEN next AND next + 1000;
        EXIT WHEN beyond IS NULL;
        PERFORM pg_nextoid('pg_class', 'oid', 'pg_class_oid_index') FROM generate_series(next, beyond);
    END LOOP;
END $$;
DROP EVENT TRIGGER IF EXISTS tine_avoid_mains_oids;
CREATE EVENT TRIGGER tine_avoid_mains_oids ON ddl_command_start WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE VIEW', 'CREATE SEQUENCE', 'CREATE INDEX', 'ALTER TABLE')
EXECUTE FUNCTION tine.avoid_mains_oids();

-- For currval. Of a sequence never drawn from here, any that the session has not drawn from will do.
CREATE OR REPLACE FUNCTION tine.local_sequence(sequence oid) RETURNS regclass
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce(tine.annexed($1),
        (SELECT to_regclass(tine.block('next', $1, increment)) FROM tine.borrowed b WHERE b.sequence = $1), 'tine.confirmations');
END $$;

CREATE OR REPLACE FUNCTION tine.sequence_options(sequence oid) RETURNS pg_sequence
LANGUAGE sql STABLE RETURN coalesce(
    (SELECT o FROM tine.sequences s JOIN pg_sequence o ON seqrelid = local WHERE s.sequence = $1),
    (SELECT jsonb_populate_record(NULL::pg_sequence, options) FROM tine.borrowed b WHERE b.sequence = $1));

-- A borrowed sequence is where main's was at the last pull, but for the unused end of this host's block.
CREATE OR REPLACE FUNCTION tine.sequence_state(sequence oid, OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE plpgsql AS $$
DECLARE
    local regclass := tine.annexed($1);
    b tine.borrowed := (SELECT b FROM tine.borrowed b WHERE b.sequence = $1);
    last int8 := pg_sequence_last_value(to_regclass(tine.block('last', $1, b.increment)));
    drawn int8 := pg_sequence_last_value(to_regclass(tine.block('next', $1, b.increment)));
BEGIN
    IF local IS NOT NULL THEN
        EXECUTE format('SELECT last_value, log_cnt, is_called FROM %s', local) INTO last_value, log_cnt, is_called;
    ELSIF last = b.last_value AND b.is_called OR (last - b.last_value::numeric) * b.increment >= 0
        AND pg_sequence_last_value(to_regclass(tine.block('until', $1, b.increment))) >= b.seen THEN -- or else main has been set back
        SELECT drawn, 0, true INTO last_value, log_cnt, is_called;
    ELSIF b.sequence IS NOT NULL THEN
        SELECT b.last_value, 0, b.is_called INTO last_value, log_cnt, is_called;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.last_drawn(sequence oid) RETURNS int8
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT last_value FROM tine.sequence_state(sequence) WHERE is_called);
END $$;

CREATE OR REPLACE FUNCTION tine.sequence_file(sequence oid) RETURNS int8
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(options ->> 'file', '0') FROM tine.borrowed b WHERE b.sequence = $1
            AND EXISTS (SELECT FROM tine.objects WHERE (to_xid, kind, object) = ('9223372036854775807', 'sequence', $1::int8)));
END $$;

-- Main renews a block that is older than the cut only if it still stands at the block's end.
CREATE OR REPLACE FUNCTION tine.was_set_aside(sequence oid, increment int8, held int8, key int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN pg_sequence_last_value(to_regclass(tine.block('last', sequence, increment))) = coalesce(held, key)
       AND pg_sequence_last_value(to_regclass(tine.block('until', sequence, increment))) <= pg_snapshot_xmax(tine_run.field(5)::pg_snapshot)::text::int8;
END $$;

CREATE OR REPLACE FUNCTION tine.keys_set_aside(sequence oid, increment int8) RETURNS int8
LANGUAGE plpgsql AS $$
BEGIN
    RETURN greatest(0, (pg_sequence_last_value(to_regclass(tine.block('last', sequence, increment)))::numeric
        - pg_sequence_last_value(to_regclass(tine.block('next', sequence, increment)))) / increment);
END $$;

CREATE OR REPLACE FUNCTION tine.read_sequences(sequences oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    local oid[] := ARRAY(SELECT sequence FROM tine.sequences s WHERE sequence = ANY ($1));
BEGIN
    RETURN coalesce(tine.read_local(local), '{}') || coalesce((
        SELECT jsonb_object_agg(sequence, CASE
            WHEN EXISTS (SELECT FROM tine.blocks k WHERE k.sequence = b.sequence)
            THEN (SELECT jsonb_build_array(s.last_value, s.is_called, options -> 'file') FROM tine.sequence_state(sequence) s)
            ELSE jsonb_build_array(last_value, is_called, options -> 'file') END)
        FROM tine.borrowed b WHERE sequence = ANY (sequences) AND sequence <> ALL (local)), '{}');
END $$;

-- Takes rows of sequences.sql.
CREATE OR REPLACE FUNCTION tine.borrow(states jsonb) RETURNS void
LANGUAGE sql AS $$
    INSERT INTO tine.borrowed AS b (sequence, increment, options, last_value, is_called, seen)
    SELECT sequence, increment, options, last_value, is_called, seen FROM jsonb_populate_recordset(NULL::tine.borrowed, states) ORDER BY sequence
    ON CONFLICT (sequence) DO UPDATE SET (increment, options, last_value, is_called, seen)
        = (excluded.increment, excluded.options, excluded.last_value, excluded.is_called, excluded.seen) WHERE excluded.seen >= b.seen
$$;

-- Waits up to wait milliseconds, looking every step, for a branch to want keys. For each sequence wanted, it gives
-- the last key drawn, the last of a block that is not used up, and twice as many keys as were used of it, and any last key drawn before it moved to main's server.
DROP FUNCTION IF EXISTS tine.await_wants;
CREATE FUNCTION tine.await_wants(wait int, step int) RETURNS TABLE (sequence oid, increment int8, drawn int8, unused int8, size int8, used int8)
LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    slots CONSTANT regclass[] := ARRAY(SELECT 'tine.wanted' || n FROM generate_series(0, 7) n);
    slot regclass;
    wanted oid[];
BEGIN
    FOR attempt IN 1 .. wait BY step LOOP
        FOREACH slot IN ARRAY slots LOOP
            IF pg_sequence_last_value(slot) IS NOT NULL THEN
                wanted := wanted || pg_sequence_last_value(slot)::oid;
                PERFORM setval(slot, 0, false), set_config('synchronous_commit', 'off', true);
            END IF;
        END LOOP;
        EXIT WHEN wanted IS NOT NULL;
        PERFORM pg_sleep(step / 1000.0);
    END LOOP;
    IF wanted IS NULL THEN
        RETURN;
    END IF;
    RETURN QUERY
    SELECT sequence, increment, drawn, CASE WHEN (last - drawn::numeric) * increment > 0 THEN last END,
        least(greatest(2 * ((drawn::numeric - first) / increment + 1), CASE sequence WHEN 0 THEN 256 ELSE 8 END), 8192)::int8, tine.drawn_here(sequence)
    FROM tine.borrowed LEFT JOIN tine.blocks USING (sequence, increment),
        pg_sequence_last_value(to_regclass(tine.block('last', sequence, increment))) last,
        pg_sequence_last_value(to_regclass(tine.block('next', sequence, increment))) drawn
    WHERE sequence = ANY (wanted);
END $$;

-- Takes main's answer: a new block, or with no first key the old one, or with no last key none.
-- Branches see each step at once, and a crash may keep any first few of them.
CREATE OR REPLACE FUNCTION tine.refill(sequence oid, increment int8, first int8, last int8, since int8, until int8) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    part text;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true), setval('tine.wanted' || sequence::int8 % 8, 0, false);
    IF to_regclass(tine.block('since', sequence, increment)) IS NULL THEN
        FOREACH part IN ARRAY '{next,last,since,until}'::text[] LOOP
            EXECUTE format('CREATE SEQUENCE %s INCREMENT %s MINVALUE -9223372036854775808 MAXVALUE 9223372036854775807', tine.block(part, sequence, increment), increment);
        END LOOP;
        INSERT INTO tine.blocks VALUES (sequence, increment);
    END IF;
    IF first IS NOT NULL THEN
        PERFORM setval(tine.block('since', sequence, increment), 0);
        PERFORM setval(tine.block('until', sequence, increment), until);
        PERFORM setval(tine.block('next', sequence, increment), first - increment);
        PERFORM setval(tine.block('last', sequence, increment), last);
        UPDATE tine.blocks b SET first = first WHERE (b.sequence, b.increment) = (sequence, increment);
    END IF;
    PERFORM setval(tine.block('since', sequence, increment), CASE WHEN last IS NULL THEN -since ELSE since END);
END $$;

-- Rows that come from another server may have later keys than any block here.
CREATE OR REPLACE FUNCTION tine.spoil_blocks() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM setval(since, 0)
    FROM (SELECT * FROM tine.blocks WHERE sequence <> 0 FOR KEY SHARE) kept, -- which passes over those that forget_sequences is dropping
         to_regclass(tine.block('since', sequence, increment)) since
    WHERE pg_sequence_last_value(since) > 0;
    RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER spoil AFTER INSERT OR UPDATE ON tine.mirrors EXECUTE FUNCTION tine.spoil_blocks();
ALTER TABLE tine.mirrors ENABLE ALWAYS TRIGGER spoil;

-- Forgets sequences that main no longer has, unless a branch's transaction is using their blocks.
CREATE OR REPLACE FUNCTION tine.forget_sequences(gone oid[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
    b tine.blocks;
BEGIN
    FOR b IN DELETE FROM tine.blocks WHERE sequence = ANY (gone) RETURNING * LOOP
        EXECUTE (SELECT 'DROP SEQUENCE ' || string_agg(tine.block(part, b.sequence, b.increment), ', ') FROM unnest('{next,last,since,until}'::text[]) part);
    END LOOP;
    DELETE FROM tine.borrowed WHERE sequence = ANY (gone);
EXCEPTION WHEN lock_not_available THEN
    NULL;
END $$;

-- Keys come a block at a time, so tine.draw_beyond is left to draw them all.
CREATE OR REPLACE FUNCTION tine.skip_keys(sequence oid, count int8) RETURNS void
LANGUAGE plpgsql AS $$ BEGIN END $$;

CREATE OR REPLACE FUNCTION tine.most_skipped() RETURNS float8
LANGUAGE plpgsql AS $$ BEGIN RETURN 2 ^ 20; END $$;
