-- Who hears that a branch has used a sequence: its session, for currval and lastval, and tine.uses, for last_value.
-- A use is spelled as the real sequence, the value, whether that counts as called, whether it was set, and a tine.next_order.

-- What the session has drawn, by sequence, and under "last" from which. The door carries it from one connection to the next.
CREATE OR REPLACE FUNCTION tine_run.drawn() RETURNS jsonb
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('tine.drawn', true), ''), '{}')::jsonb;

-- Tells the door of a draw or a setval, which no rollback takes back, and sees to it that the commit records the last of them.
-- The first is recorded at once, which arms tine_run.record_last_use.
CREATE OR REPLACE FUNCTION tine_run.note_use(sequence oid, source oid, value int8, called bool, set bool) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    at CONSTANT int8 := tine.next_order();
    latest text;
    use CONSTANT text := concat_ws(' ', source, value, called, set, at);
BEGIN
    RAISE INFO '% %', sequence, use USING ERRCODE = 'TN011';
    IF called THEN
        latest := set_config('tine.drawn', (tine_run.drawn() || jsonb_build_object(sequence, value::text)
            || CASE WHEN set THEN '{}' ELSE jsonb_build_object('last', sequence::text) END)::text, true);
    END IF;
    latest := tine_run.recall('tine.uses');
    IF set OR strpos(latest, format('"%s":', source)) = 0 THEN
        PERFORM tine_run.record_use(use);
    END IF;
    latest := set_config('tine.uses', (coalesce(nullif(latest, ''), '{}')::jsonb || jsonb_build_object(source, use))::text, true);
    RETURN value;
END $$;

CREATE OR REPLACE FUNCTION tine_run.record_use(use text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    part CONSTANT text[] := string_to_array(use, ' ');
BEGIN
    PERFORM tine.note_use(tine_run.branch(), part[1]::oid, CASE WHEN part[4]::bool THEN -1 ELSE 1 END * pg_backend_pid(), part[2]::int8, part[3]::bool, part[5]::int8);
END $$;

-- Runs as a branch's transaction commits. What it does not report, the door records afterwards.
CREATE OR REPLACE FUNCTION tine_run.record_last_use() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    uses CONSTANT jsonb := nullif(tine_run.recall('tine.uses'), '');
    use CONSTANT text := uses ->> NEW.sequence::text;
BEGIN
    IF use IS NOT NULL THEN
        PERFORM set_config('tine.uses', (uses - NEW.sequence::text)::text, true);
        PERFORM tine_run.record_use(use) WHERE use <> concat_ws(' ', NEW.sequence, NEW.value, NEW.called, NEW.backend < 0, NEW.at);
        RAISE INFO '%', use USING ERRCODE = 'TN012';
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'tine.uses'::regclass) THEN
        CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT OR UPDATE ON tine.uses DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW WHEN (current_setting('tine.context', true) <> '') EXECUTE FUNCTION tine_run.record_last_use();
    END IF;
END $$;

-- Records uses that were rolled back, one to a line.
CREATE OR REPLACE FUNCTION tine_run.record_lost_uses(uses text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tine_run.field(7) <> '0' AND tine.begin_write(tine_run.verified_branch()) THEN
        PERFORM tine_run.record_use(use) FROM string_to_table(uses, E'\n') use
        WHERE (tine.sequence_options(split_part(use, ' ', 1)::oid)).seqrelid IS NOT NULL;
        PERFORM tine.lock_commit();
    END IF;
END $$;

-- The session's own lastval(), or NULL.
CREATE OR REPLACE FUNCTION tine_run.native_lastval() RETURNS int8
LANGUAGE plpgsql AS $$
BEGIN
    RETURN nullif(pg_catalog.lastval(), -9223372036854775808);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    RETURN NULL;
END $$;

-- lastval() gives the session's copy of the last sequence that it drew from, so drawing from a spare one can make it anything.
CREATE OR REPLACE FUNCTION tine_run.set_lastval(value int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.native_lastval() IS DISTINCT FROM value THEN
        PERFORM nextval('tine.last_drawn');
        PERFORM setval('tine.last_drawn', coalesce(value, -9223372036854775808));
    END IF;
END $$;

-- As tine.own_readings, with what this transaction has yet to record.
CREATE OR REPLACE FUNCTION tine_run.own_readings() RETURNS jsonb
LANGUAGE sql STABLE RETURN tine.own_readings(tine_run.verified_branch(), ARRAY(
    SELECT ROW(0, part[1], CASE WHEN part[4]::bool THEN -1 ELSE 1 END, part[2], part[3], part[5])::tine.uses
    FROM jsonb_each_text(nullif(tine_run.recall('tine.uses'), '')::jsonb), string_to_array(value, ' ') part));
