-- Statement triggers fire once for a table and a command, however many of a statement's parts and cascades write it.
--
-- A statement is known by its level and its floor. The level is the trigger depth of its row triggers, which its cascades
-- share. The floor tells it from an unfinished statement at the same level, whose expressions have called it.
-- A subject is a relation's OID and a command. The setting tine.statements gives each subject of each statement a state:
-- 0 once its BEFORE triggers have fired, then the position of the event that will fire its AFTER triggers, then -1.

-- The last position that was queued at this level before the statement began. Its snapshot sees no later one,
-- so every function between the trigger and this one must be STABLE.
CREATE OR REPLACE FUNCTION tine_run.floor() RETURNS int8
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT max(position) FROM tine_run.events
                     WHERE xact = pg_current_xact_id_if_assigned() AND depth IN (pg_trigger_depth(), -pg_trigger_depth())), 0);
END $$;

CREATE OR REPLACE FUNCTION tine_run.statements() RETURNS jsonb
LANGUAGE sql STABLE RETURN coalesce(nullif(tine_run.recall('tine.statements'), ''), '{}')::jsonb;

CREATE OR REPLACE FUNCTION tine_run.state_of(level int, floor int8, subject text) RETURNS int8
LANGUAGE sql STABLE RETURN (tine_run.statements() ->> concat_ws(' ', level, floor, subject))::int8;

CREATE OR REPLACE FUNCTION tine_run.set_state(level int, floor int8, subject text, state int8) RETURNS text
LANGUAGE sql RETURN set_config('tine.statements', jsonb_strip_nulls(tine_run.statements() || jsonb_build_object(concat_ws(' ', level, floor, subject), state))::text, true);

-- Whether BEFORE triggers should fire. The event does nothing but raise the floor of statements inside this one.
CREATE OR REPLACE FUNCTION tine_run.open_statement(level int, floor int8, subject text, handler text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.state_of(level, floor, subject) IS NOT NULL THEN
        RETURN false;
    END IF;
    PERFORM tine_run.set_state(level, floor, subject, 0);
    RETURN tine_run.put_off(level, handler, subject, '', NULL, floor::text, NULL);
END $$;

-- A cascade moves the AFTER triggers behind its own rows' events, by outdating the event before.
CREATE OR REPLACE FUNCTION tine_run.queue_statement(level int, floor int8, subject text, handler text, cascades bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    due int8 := tine_run.next_position();
BEGIN
    IF cascades OR tine_run.state_of(level, floor, subject) = 0 THEN
        PERFORM tine_run.set_state(level, floor, subject, due), tine_run.put_off(level, handler, subject, '', NULL, floor::text, due::text);
    END IF;
END $$;

-- Whether an event is not outdated. If so, tine_run.transition reads its subject's rows from now on.
CREATE OR REPLACE FUNCTION tine_run.statement_due(floor int8, subject text, due int8) RETURNS bool
LANGUAGE sql RETURN CASE WHEN tine_run.state_of(pg_trigger_depth(), floor, subject) = due
    THEN set_config('tine.subject_' || pg_trigger_depth()::text, subject, true) IS NOT NULL END;

-- Once a trigger has been given the rows, a further cascade starts afresh.
CREATE OR REPLACE FUNCTION tine_run.close_statement(floor int8, subject text, given bool) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine_run.set_state(pg_trigger_depth(), floor, subject, CASE WHEN NOT given THEN -1 END);
    DELETE FROM tine_run.events WHERE xact = pg_current_xact_id() AND depth = -pg_trigger_depth() AND name = subject AND position > floor;
END $$;

-- A transition table of the running trigger. shape gives the type.
CREATE OR REPLACE FUNCTION tine_run.transition(newer bool, shape anyelement) RETURNS SETOF anyelement
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT tine_run.unpack(CASE WHEN newer THEN new_row ELSE old_row END, shape) FROM tine_run.events
    WHERE xact = pg_current_xact_id_if_assigned() AND depth = -pg_trigger_depth()
      AND name = current_setting('tine.subject_' || pg_trigger_depth()::text) AND position > current_setting('tine.floor_' || pg_trigger_depth()::text)::int8
    ORDER BY position
$$;

CREATE OR REPLACE FUNCTION tine_run.end_statement() RETURNS trigger
LANGUAGE plpgsql STABLE AS $$
DECLARE
    floor int8;
BEGIN
    IF tine_run.recall('tine.events') <> '' THEN
        floor := set_config('tine.floor_' || pg_trigger_depth()::text, tine_run.floor()::text, true);
        IF tine_run.drain(pg_trigger_depth(), 1000000, NULL, floor) AND tine_run.statements() <> '{}' THEN
            -- A subject that is still open belongs to another part of the statement.
            PERFORM set_config('tine.statements', coalesce(jsonb_object_agg(key, value), '{}')::text, true) FROM jsonb_each(tine_run.statements())
            WHERE value = '0' OR NOT key ^@ concat_ws(' ', pg_trigger_depth(), floor, '');
        END IF;
    END IF;
    RETURN NULL;
END $$;
