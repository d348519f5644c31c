-- The settings that a branch inherits, as a new session of main's gets them. They are an object of kind 'default',
-- so that a fork keeps those of its cut. No trigger announces a change, so each cut of main looks for one.

CREATE OR REPLACE FUNCTION tine.defaults_stamp() RETURNS text
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT s::text FROM pg_db_role_setting s
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user)) ORDER BY 1)::text;

CREATE OR REPLACE FUNCTION tine.defaults_noted() RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT stamp = tine.defaults_stamp() AND noted >= pg_conf_load_time() FROM tine.defaults);
END $$;

-- stamp and noted are from before the session that showed these settings began. One that only a superuser may set is left out.
CREATE OR REPLACE FUNCTION tine.note_defaults(settings jsonb, stamp text, noted timestamptz) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- A slower node's reading must not replace a later one. A time in the future is from a clock that has been set back.
    UPDATE tine.defaults d SET (stamp, noted) = ($2, $3) WHERE (d.noted > $3 AND d.noted <= clock_timestamp()) IS NOT TRUE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM tine.put_object('default', 0, (
        SELECT jsonb_object_agg(lower(key), value) FROM jsonb_each_text(settings)
        WHERE lower(key) NOT IN (SELECT lower(name) FROM pg_settings WHERE context <> 'user')));
END $$;
