-- The tables that pulls leave out for now, and the snapshot as of which the host has each. See behind.go.
CREATE TABLE IF NOT EXISTS tine.behind (id int8 PRIMARY KEY, since pg_snapshot NOT NULL);

-- The last pulled at which no table lacked its copy or an index. It is ahead of served only while some table is behind.
ALTER TABLE tine.following ADD IF NOT EXISTS opened pg_snapshot;

-- Changes with all that a copy or a haul of a table relies on: its layout, whether it needs a copy, and the types of its values.
CREATE OR REPLACE FUNCTION tine.types_stamp() RETURNS text
LANGUAGE plpgsql STABLE AS $$ BEGIN
    RETURN (SELECT md5(concat(tine.era(), string_agg(concat(identity, marks), '' ORDER BY identity))) FROM tine.furniture WHERE kind = 'type');
END $$;

-- The order of its locks is that of a change to tine.copies.
CREATE OR REPLACE FUNCTION tine.require_stamp(id int8, stamp text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM tine.copies c WHERE c.id = $1 FOR UPDATE;
    PERFORM FROM tine.following FOR UPDATE;
    IF NOT EXISTS (SELECT FROM tine.copies c WHERE c.id = $1 AND concat(xmin, ' ', tine.types_stamp()) = stamp) THEN
        RAISE 'side tables % have changed meanwhile', id USING ERRCODE = 'TH001';
    END IF;
END $$;

-- These two begin a copy beside the pulls. See recopy.go.
CREATE OR REPLACE FUNCTION tine.claim_copy(id int8, lapse text) RETURNS bool
LANGUAGE sql RETURN CASE WHEN pg_try_advisory_lock(tine.lock_key(-1000 - 2 * id)) THEN set_config('idle_session_timeout', lapse, false) <> '' ELSE false END;

CREATE OR REPLACE FUNCTION tine.begin_copy(id int8, stamp text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    key CONSTANT int8 := tine.lock_key(-1001 - 2 * id);
BEGIN
    PERFORM tine.signal(pid, true) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 1 AND classid::int8 << 32 | objid::int8 = key
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
    PERFORM pg_advisory_lock(key), set_config('application_name', 'tine indexer', false);
    PERFORM tine.clear_stages(id), tine.require_stamp(id, stamp);
END $$;

-- What two hosts' layouts of a table must agree in, for one to be copied from the other.
CREATE OR REPLACE FUNCTION tine.fields_copied(layout jsonb) RETURNS text
LANGUAGE sql IMMUTABLE RETURN (
    SELECT concat(layout #> '{entry,created}', layout -> 'lost',
        string_agg(concat(jsonb_path_query_array(layout -> side, '$[*].name'), jsonb_path_query_array(layout -> side, '$[*].type')), '' ORDER BY side))
    FROM unnest('{live,history,origins}'::text[]) side);
