-- AFTER triggers, cascades, and constraints that do not hold yet.

-- SET CONSTRAINTS keeps its choices in a JSON object, with ALL under "".
CREATE OR REPLACE FUNCTION tine_run.deferred(rule text, by_default bool) RETURNS bool
LANGUAGE sql STABLE RETURN coalesce(
    (nullif(tine_run.recall('tine.constraints'), '')::jsonb -> rule)::bool,
    (nullif(tine_run.recall('tine.constraints'), '')::jsonb -> '')::bool, by_default);

CREATE OR REPLACE FUNCTION tine_run.next_position() RETURNS int8
LANGUAGE sql RETURN set_config('tine.events', (('0' || tine_run.recall('tine.events'))::int8 + 1)::text, true)::int8;

-- by_default is NULL for what cannot be deferred.
CREATE OR REPLACE FUNCTION tine_run.put_off(level int, handler text, name text, rule text, by_default bool, old_row text, new_row text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine_run.events (depth, position, handler, name, rule, old_row, new_row) VALUES (
        CASE WHEN by_default IS NOT NULL AND tine_run.deferred(rule, by_default) THEN 0 ELSE level END,
        tine_run.next_position(), handler, name, rule, old_row, new_row);
    RETURN true;
END $$;

-- Handles the events from one depth to another that follow a position, and those that they cause.
CREATE OR REPLACE FUNCTION tine_run.drain(shallowest int, deepest int, rules text[], floor int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    event tine_run.events;
BEGIN
    LOOP
        FOR event IN
            WITH due AS (
                DELETE FROM tine_run.events
                WHERE xact = pg_current_xact_id() AND depth BETWEEN shallowest AND deepest AND position > floor
                  AND (rules IS NULL OR depth > 0 OR rule = ANY (rules))
                RETURNING *)
            SELECT * FROM due ORDER BY position
        LOOP
            EXECUTE 'SELECT ' || event.handler || '($1, $2, $3)' USING event.name, event.old_row, event.new_row;
        END LOOP;
        EXIT WHEN NOT FOUND;
    END LOOP;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.end_transaction() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.recall('tine.drained') <> 'after ' || tine_run.recall('tine.events') THEN
        PERFORM tine_run.drain(0, 1000000, NULL, 0);
        PERFORM set_config('tine.drained', 'after ' || tine_run.recall('tine.events'), true),
            set_config('synchronous_commit', 'on', true); -- a deferred trigger may have undone the door's
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'tine_run.events'::regclass) THEN
        CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON tine_run.events DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.depth = 0) EXECUTE FUNCTION tine_run.end_transaction();
    END IF;
END $$;

-- NULL rules means ALL.
CREATE OR REPLACE PROCEDURE tine_run.set_constraints(rules text[], deferred bool)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('tine.constraints', (jsonb_object_agg(rule, deferred) || coalesce(
        CASE WHEN rules IS NOT NULL THEN nullif(tine_run.recall('tine.constraints'), '')::jsonb - rules END, '{}'))::text, true)
    FROM unnest(coalesce(rules, '{""}')) rule;
    IF NOT deferred AND pg_current_xact_id_if_assigned() IS NOT NULL AND current_setting('transaction_read_only') = 'off' THEN
        PERFORM tine_run.drain(0, CASE pg_trigger_depth() WHEN 0 THEN 1000000 ELSE 0 END, rules, 0), tine_run.forget_pending(rules);
    END IF;
END $$;

-- The real session_replication_role would silence Tine's triggers too, so a branch sets this in its place. See rewrite.ReplicationRole.
CREATE OR REPLACE FUNCTION tine_run.replication_role() RETURNS text
LANGUAGE sql STABLE RETURN coalesce(nullif(lower(current_setting('tine_session.replication_role', true)), ''), 'origin');

CREATE OR REPLACE FUNCTION tine_run.replica() RETURNS bool
LANGUAGE sql STABLE RETURN tine_run.replication_role() = 'replica';

CREATE OR REPLACE FUNCTION tine_run.set_replication_role(role text, is_local bool) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF lower(role) NOT IN ('origin', 'replica', 'local') THEN
        RAISE 'invalid value for parameter "session_replication_role": "%"', role USING ERRCODE = 'invalid_parameter_value';
    END IF;
    RETURN lower(coalesce(nullif(set_config('tine_session.replication_role', role, is_local), ''), 'origin'));
END $$;

-- Hands a row to whoever inserted it, and keeps nothing. See stock.sql.
CREATE OR REPLACE FUNCTION tine_run.catch() RETURNS trigger
LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('tine.caught', tine_run.pack(NEW), true); RETURN NULL; END $$;

-- Accepts a row and keeps nothing, to give a rewritten statement its count and its RETURNING.
CREATE OR REPLACE FUNCTION tine_run.echo() RETURNS trigger
LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;

CREATE OR REPLACE VIEW tine_run.tally AS SELECT 1 AS one WHERE false;
CREATE OR REPLACE TRIGGER echo INSTEAD OF INSERT ON tine_run.tally FOR EACH ROW EXECUTE FUNCTION tine_run.echo();

-- A value as PostgreSQL shows it in the detail of a broken constraint.
CREATE OR REPLACE FUNCTION tine_run.shown(value anyelement, room int DEFAULT 2147483647) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN num_nulls(value) = 1 THEN 'null' WHEN length(shown) > room THEN left(shown, room) || '...' ELSE shown END
    FROM format('%s', value) shown
$$;

-- Stands for a part of a function that a branch cannot run.
CREATE OR REPLACE FUNCTION tine_run.refuse(code text, message text) RETURNS bool
LANGUAGE plpgsql AS $$ BEGIN RAISE USING ERRCODE = code, MESSAGE = message; END $$;
