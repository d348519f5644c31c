-- A branch draws from the sequence that it inherited, so that its keys differ from everyone else's, until it
-- sets that sequence. From then on it has a position: a real sequence of its own, which its forks inherit.

-- Where a sequence that a branch made is. That happens in another transaction than the branch's, whose snapshot may not see it.
CREATE OR REPLACE FUNCTION tine.annexed(sequence oid) RETURNS regclass
LANGUAGE plpgsql STABLE AS $$
DECLARE
    found_at regclass := (SELECT local FROM tine.sequences s WHERE s.sequence = annexed.sequence);
BEGIN
    IF found_at IS NULL AND NOT tine.read_committed() AND tine.sequence_file(sequence) IS NULL
       AND starts_with(session_user, 'tine_branch') AND pg_current_xact_id_if_assigned() IS NOT NULL THEN
        RETURN tine_run.latest(format('SELECT tine_run.annexed(%s::oid)', sequence))::oid;
    END IF;
    RETURN found_at;
END $$;

-- These five are all that touches a real sequence. One that is gone has no state.
CREATE OR REPLACE FUNCTION tine.local_sequence(sequence oid) RETURNS regclass
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce(tine.annexed(sequence), sequence);
END $$;

CREATE OR REPLACE FUNCTION tine.draw(sequence oid) RETURNS int8
LANGUAGE sql RETURN nextval(tine.local_sequence(sequence));

CREATE OR REPLACE FUNCTION tine.last_drawn(sequence oid) RETURNS int8
LANGUAGE sql RETURN pg_sequence_last_value(tine.local_sequence(sequence));

CREATE OR REPLACE FUNCTION tine.sequence_options(sequence oid) RETURNS pg_sequence
LANGUAGE sql STABLE RETURN (SELECT s FROM pg_sequence s WHERE seqrelid = tine.local_sequence(sequence));

CREATE OR REPLACE FUNCTION tine.sequence_state(sequence oid, OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE plpgsql AS $$
BEGIN
    IF (tine.sequence_options(sequence)).seqrelid IS NOT NULL OR tine.annexed(sequence) IS NOT NULL THEN
        EXECUTE format('SELECT last_value, log_cnt, is_called FROM %s', tine.local_sequence(sequence)) INTO last_value, log_cnt, is_called;
    END IF;
END $$;

-- The sequence from which a lineage draws in place of a described one.
CREATE OR REPLACE FUNCTION tine.position(sequence oid, branches int8[], snapshots pg_snapshot[]) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((
        SELECT real FROM tine.positions p WHERE p.sequence = $1 AND branch = ANY (branches)
          AND tine.current_in(coalesce(snapshots[array_position(branches, branch)], tine.now()), from_xid, to_xid)
        ORDER BY branch DESC LIMIT 1), $1);
END $$;

-- A shape is a sequence's increment, least value, greatest value, and 1 if it cycles.
CREATE OR REPLACE FUNCTION tine.sequence_clauses(shape int8[], start int8) RETURNS text
LANGUAGE sql STABLE RETURN format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s %s',
    shape[1], shape[2], shape[3], start, CASE shape[4] WHEN 1 THEN 'CYCLE' ELSE 'NO CYCLE' END);

CREATE OR REPLACE FUNCTION tine.create_sequence(owner int8, name name, shape int8[], start int8) RETURNS tine.sequences
LANGUAGE plpgsql AS $$
DECLARE
    local text := format('%I.%I', tine.create_annex(owner), tine.hidden(name));
    made tine.sequences;
BEGIN
    EXECUTE format('CREATE SEQUENCE %s %s', local, tine.sequence_clauses(shape, start));
    INSERT INTO tine.sequences VALUES (tine.new_oid(), local::regclass, owner) RETURNING * INTO made;
    RETURN made;
END $$;

-- Gives a branch a new position, in a way that rolls back with the transaction.
CREATE OR REPLACE FUNCTION tine.put_position(owner int8, sequence oid, name name, shape int8[], value int8, is_called bool) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    start int8 := least(greatest(value, shape[2]), shape[3]); -- setval says what is wrong with the rest
    made tine.sequences;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('tine position ' || owner, sequence::int8));
    SELECT s.* INTO made FROM tine.positions p JOIN tine.sequences s ON s.sequence = p.real
    WHERE (p.sequence, p.branch, p.to_xid, p.from_xid) = (sequence, owner, '9223372036854775807', pg_current_xact_id());
    IF FOUND THEN
        EXECUTE format('ALTER SEQUENCE %s %s RESTART', made.local, tine.sequence_clauses(shape, start));
    ELSE
        made := tine.create_sequence(owner, name, shape, start);
        UPDATE tine.positions p SET to_xid = pg_current_xact_id() WHERE (p.sequence, p.branch, p.to_xid) = (sequence, owner, '9223372036854775807');
        -- An older snapshot makes this a serialization failure.
        INSERT INTO tine.positions VALUES (sequence, owner, DEFAULT, DEFAULT, made.sequence) ON CONFLICT DO NOTHING;
    END IF;
    PERFORM setval(made.local, value, is_called);
    PERFORM tine.note_use(owner, made.sequence, -pg_backend_pid(), value, is_called, tine.next_order());
END $$;

-- Whether only this branch draws from a sequence, as far as the caller's snapshot shows.
CREATE OR REPLACE FUNCTION tine.is_unshared(branch int8, sequence oid) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (
    SELECT FROM tine.sequences s WHERE s.sequence = $2 AND owner = $1
      AND NOT EXISTS (SELECT FROM tine.markers m WHERE m.branch = $1 AND m.branch > 1 AND pg_visible_in_snapshot(created, snapshot)));

-- Whether that is sure, so that the sequence can be set where it is.
CREATE OR REPLACE FUNCTION tine.is_alone(branch int8, sequence oid) RETURNS bool
LANGUAGE sql RETURN tine.is_unshared(branch, sequence)
    AND (tine.read_committed() OR EXISTS (SELECT FROM tine.sequences s WHERE s.sequence = $2 AND created = pg_current_xact_id_if_assigned()));

-- tine.put_position for one of the branch's transactions, which waits meanwhile and holds off its fence. So this must not wait for any.
CREATE OR REPLACE FUNCTION tine.try_position(owner int8, asked jsonb) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT pg_try_advisory_xact_lock(hashtextextended('tine position ' || owner, (asked ->> 'sequence')::int8)) THEN
        RETURN false;
    END IF;
    PERFORM pg_try_advisory_xact_lock_shared(tine.lock_key(owner)); -- in case that transaction has ended
    PERFORM tine.put_position(owner, sequence, name, shape, value, is_called)
    FROM jsonb_to_record(asked) AS a (sequence oid, name name, shape int8[], value int8, is_called bool)
    WHERE NOT EXISTS (SELECT FROM tine.fences WHERE span @> owner);
    RETURN FOUND;
END $$;

-- Moves the sequence of a merge's target up to the source's. A branch also takes a new shape that way.
CREATE OR REPLACE FUNCTION tine.catch_up(branches int8[], snapshots pg_snapshot[], sequence oid, name name, shape int8[], source oid, reshaped bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    ours record := tine.sequence_state(source);
    target oid := tine.position(sequence, branches, snapshots);
    theirs record := tine.sequence_state(target);
    lag numeric := CASE WHEN source <> target THEN (ours.last_value::numeric - theirs.last_value) / shape[1] + ours.is_called::int - theirs.is_called::int END;
BEGIN
    IF branches[1] = 1 AND lag > 100000 THEN
        PERFORM setval(sequence, ours.last_value, ours.is_called);
    ELSIF branches[1] = 1 THEN -- others are drawing, and setval would take the sequence back if they got there first
        PERFORM nextval(sequence) FROM generate_series(1, ceil(greatest(lag, 0))::int);
    ELSIF lag > 0 THEN
        PERFORM tine.put_position(branches[1], sequence, name, shape, ours.last_value, ours.is_called);
    ELSIF reshaped THEN
        PERFORM tine.put_position(branches[1], sequence, name, shape, theirs.last_value, theirs.is_called);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.drop_annex(annex name) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    DELETE FROM tine.sequences WHERE local IN (SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace(annex));
    EXECUTE format('DROP SCHEMA IF EXISTS %I CASCADE', annex);
    DELETE FROM tine.annexes WHERE name = annex;
END $$;
