-- What the door needs in order to run a statement again, beyond a rollback. See lasting.go in package session.

-- Precedes code that moves or closes a cursor. Nothing can undo that to one which is older than the statement.
CREATE OR REPLACE FUNCTION tine_run.note_cursor(cursor text) RETURNS bool
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = $1 COLLATE "C" AND creation_time <> statement_timestamp()) THEN
        RAISE INFO 'cursor' USING ERRCODE = 'TN013';
        PERFORM set_config('tine.awaits', 'on', true);
    END IF;
    RETURN false;
END $$;

-- The session's lastval, and where its temporary sequences stand.
CREATE OR REPLACE FUNCTION tine_run.temporary_draws() RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    states jsonb := '[]';
    state jsonb;
    sequence regclass;
BEGIN
    FOR sequence IN SELECT seqrelid FROM ONLY pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE (refclassid, refobjid, classid) = ('pg_namespace'::regclass, pg_my_temp_schema(), 'pg_class'::regclass)
    LOOP
        EXECUTE format('SELECT jsonb_build_array(tableoid, last_value, is_called) FROM %s', sequence) INTO state;
        states := states || jsonb_build_array(state);
    END LOOP;
    RETURN jsonb_build_object('last', tine_run.lastval(), 'states', states);
EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
    RETURN jsonb_build_object('states', states);
END $$;

-- The value that a sequence gives so many draws after another. One that does not cycle is taken to have no end.
CREATE OR REPLACE FUNCTION tine_run.value_after(sequence regclass, value numeric, draws int8) RETURNS numeric
LANGUAGE sql STABLE RETURN (
    SELECT CASE WHEN cycle_option AND draws > rest THEN first + (draws - rest - 1) % (div(last - first, increment) + 1) * increment ELSE value + draws::numeric * increment END
    FROM pg_sequence_parameters(sequence), LATERAL (SELECT
        CASE WHEN increment > 0 THEN minimum_value ELSE maximum_value END::numeric, CASE WHEN increment > 0 THEN maximum_value ELSE minimum_value END::numeric) ends (first, last),
        div(last - value, increment) rest);

-- Puts a sequence back where it was before some steps, as far as nobody else has used it since. Returns the new state, if that undoes a setval.
-- undone counts those.
DROP FUNCTION IF EXISTS tine_run.step_back, tine_run.take_back_uses, tine_run.take_back;
CREATE FUNCTION tine_run.step_back(source oid, steps jsonb, OUT value numeric, OUT called bool, OUT undone int)
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
    local CONSTANT regclass := tine.local_sequence(source);
    options record := pg_sequence_parameters(local);
    step record;
    reached bool := false; -- a rollback has undone later steps, on a position that the attempt had made
    moved bool := false;
BEGIN
    undone := 0;
    BEGIN
        EXECUTE format('ALTER SEQUENCE %s OWNED BY NONE', local); -- for its lock, which no draw passes
        SELECT last_value, is_called INTO value, called FROM tine.sequence_state(source);
        FOR step IN SELECT * FROM ROWS FROM (jsonb_to_recordset(steps) AS (source oid, value numeric, called bool, draws int8, was numeric, was_called bool))
            WITH ORDINALITY ORDER BY ordinality DESC
        LOOP
            reached := reached OR step.source = source;
            CONTINUE WHEN NOT reached;
            EXIT WHEN tine_run.value_after(local, value, called::int) <> tine_run.value_after(local, step.value, coalesce(step.draws, step.called::int));
            IF step.was IS NULL THEN
                called := step.value <> options.start_value AND step.value - options.increment BETWEEN options.minimum_value AND options.maximum_value;
                value := step.value - called::int * options.increment;
            ELSE
                SELECT step.was, step.was_called, undone + 1 INTO value, called, undone;
            END IF;
            moved := true;
        END LOOP;
        PERFORM setval(local, value::int8, called) WHERE moved;
        RAISE SQLSTATE 'TN001'; -- frees the lock
    EXCEPTION
        WHEN SQLSTATE 'TN001' THEN
        WHEN lock_not_available OR serialization_failure OR numeric_value_out_of_range THEN undone := 0;
    END;
    value := CASE WHEN undone > 0 THEN value END;
END $$;

-- Takes back the uses of the branch's sequences that an attempt has made: its steps, by sequence, and its part in currval and lastval,
-- which the door then supplies. It commits if it is a transaction of its own. It returns whether another's use has kept a setval in force.
CREATE FUNCTION tine_run.take_back_uses(token text, used jsonb, last int8, commits bool) RETURNS bool
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence oid;
    steps jsonb;
    source oid;
    state record;
    sets int8;
    stays bool := false;
BEGIN
    PERFORM set_config('tine.context', split_part(token, E'\n', 1), true);
    FOR sequence, steps IN SELECT * FROM jsonb_each(used) WHERE tine_run.may_write() LOOP
        source := tine_run.position(sequence);
        sets := (SELECT count(*) FROM jsonb_array_elements(steps) s WHERE s ? 'was' AND (s ->> 'source')::oid = source);
        IF NOT tine_run.is_alone(tine_run.verified_branch(), source) THEN -- a fork that was made meanwhile shares it, or it went with the rollback
            stays := stays OR sets > 0 AND tine.annexed(source) IS NOT NULL;
            CONTINUE;
        END IF;
        state := tine_run.step_back(source, steps);
        stays := stays OR state.undone < sets;
        IF state.value IS NOT NULL THEN
            PERFORM tine_run.note_use(sequence, source, state.value::int8, state.called, true) WHERE tine.begin_write(tine_run.branch());
        END IF;
    END LOOP;
    PERFORM tine.lock_commit() WHERE commits AND tine_run.recall('tine.uses') <> '';
    DISCARD SEQUENCES;
    PERFORM set_config('tine.drawn', '', true), tine_run.set_lastval(last);
    RETURN stays;
END $$;

-- The same, and of temporary ones. temporary is what tine_run.temporary_draws gave before the attempt, or empty.
CREATE FUNCTION tine_run.take_back(token text, used jsonb, temporary text, commits bool, OUT stays bool)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    kept CONSTANT jsonb := coalesce(nullif(temporary, '')::jsonb, tine_run.temporary_draws() - 'last');
BEGIN
    stays := tine_run.take_back_uses(token, used, (kept ->> 'last')::int8, commits);
    PERFORM setval(c.oid, (s ->> 1)::int8, (s ->> 2)::bool) FROM jsonb_array_elements(kept -> 'states') s
    JOIN pg_class c ON (c.oid, relnamespace, relkind) = ((s ->> 0)::oid, pg_my_temp_schema(), 'S');
END $$;

DROP FUNCTION IF EXISTS tine_run.count_random, tine_run.replay_random; -- of release 0.6
