-- One session at a time changes what a host has of main.

-- Waits a while for the turn. If its holder showed no life meanwhile, ends that session, and with it anything that it could still write.
CREATE OR REPLACE FUNCTION tine.take_turn() RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
    key CONSTANT int8 := tine.lock_key(-10);
    beat int8 := pg_sequence_last_value('tine.pulse');
BEGIN
    PERFORM pg_advisory_lock(key);
    RETURN nextval('tine.pulse') > 0;
EXCEPTION WHEN lock_not_available THEN
    PERFORM tine.signal(pid, true) FROM pg_locks
    WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND classid::int8 << 32 | objid::int8 = key
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND beat IS NOT DISTINCT FROM pg_sequence_last_value('tine.pulse');
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine.end_turn() RETURNS bool
LANGUAGE sql RETURN pg_advisory_unlock(tine.lock_key(-10));

CREATE OR REPLACE FUNCTION tine.note_revision() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tine.following SET revision = DEFAULT;
    RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON tine.copies EXECUTE FUNCTION tine.note_revision();

CREATE OR REPLACE FUNCTION tine.main_shown() RETURNS pg_snapshot
LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT served FROM tine.following); END $$;
