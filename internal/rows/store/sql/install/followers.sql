-- What main's server does for row hosts. See package follow.

CREATE OR REPLACE FUNCTION tine.note_change() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    IF TG_TABLE_NAME = 'objects' THEN
        INSERT INTO tine.changes (side) VALUES ((coalesce(NEW.description, OLD.description) ->> 'id')::int8);
    ELSIF coalesce(NEW.branch, OLD.branch) = 1 THEN
        INSERT INTO tine.changes (side) VALUES (coalesce(NEW.id, OLD.id));
    END IF;
    RETURN NULL;
END $$;

-- Notes a change to what has no description, such as an extension or an operator.
CREATE OR REPLACE FUNCTION tine.note_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF TG_TAG !~ 'TABLE|INDEX|VIEW|SEQUENCE|TRIGGER|COMMENT|SELECT' AND NOT starts_with(session_user, 'tine_branch') AND NOT tine.own_ddl() THEN
        INSERT INTO tine.changes DEFAULT VALUES;
    END IF;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_note_ddl') THEN
        CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON tine.objects FOR EACH ROW EXECUTE FUNCTION tine.note_change();
        CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON tine.tables FOR EACH ROW EXECUTE FUNCTION tine.note_change();
        PERFORM tine.add_event_trigger('tine_note_ddl', 'ddl_command_end', 'tine.note_ddl');
        ALTER TABLE tine.objects ENABLE ALWAYS TRIGGER note;
        ALTER TABLE tine.tables ENABLE ALWAYS TRIGGER note;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.note_write() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine.writes (side) VALUES (TG_ARGV[0]::pg_catalog.int8);
    RETURN NULL;
END $$;

-- Each pull would search every table's history, and a large schema has thousands that are seldom written. So those
-- announce their writes, which costs each of them an insert. The busiest few do not, nor does one that cannot be locked just now.
CREATE OR REPLACE FUNCTION tine.announce_writes(id int8) RETURNS bool
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    history CONSTANT regclass := 'tine_rows.h' || id;
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (history, 'announce')) THEN
        RETURN true;
    ELSIF NOT EXISTS (SELECT FROM tine.followers) OR id IN (
        SELECT t.id FROM tine.tables t WHERE branch = 1 ORDER BY (
            SELECT sum(pg_stat_get_tuples_inserted(l) + pg_stat_get_tuples_updated(l) + pg_stat_get_tuples_deleted(l)) FROM unnest(leaves) l
        ) DESC NULLS LAST, t.id LIMIT 16) THEN
        RETURN false;
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER announce BEFORE INSERT ON %1$s EXECUTE FUNCTION tine.note_write(%2$s); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER announce', history, id);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Once no host is left, stops one table from announcing its writes, and says whether there was one.
CREATE OR REPLACE FUNCTION tine.hush() RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    history regclass;
BEGIN
    LOCK tine.followers IN SHARE MODE;
    SELECT tgrelid INTO history FROM pg_trigger WHERE tgfoid = 'tine.note_write'::regproc AND NOT EXISTS (SELECT FROM tine.followers);
    IF FOUND THEN
        EXECUTE format('DROP TRIGGER announce ON %s', history);
    END IF;
    RETURN history IS NOT NULL;
END $$;

-- The settings of extensions and applications that the database has defaults for.
CREATE OR REPLACE FUNCTION tine.custom_settings() RETURNS text[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT name FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
    WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND name ~ '\.' AND name !~ '^tine\.');

-- One sequence that a failover has left corrupt, as it can an unlogged one, must not stop a host.
CREATE OR REPLACE FUNCTION tine.readable_state(sequence oid, OUT last_value int8, OUT is_called bool) RETURNS SETOF record
LANGUAGE plpgsql ROWS 1 AS $$
BEGIN
    RETURN QUERY SELECT s.last_value, s.is_called FROM tine.sequence_state(sequence) s;
EXCEPTION WHEN internal_error THEN
    RETURN;
END $$;

-- The horizon to which main may prune: this one, or the floor of a host that is behind it.
CREATE OR REPLACE FUNCTION tine.hold_back(horizon pg_snapshot) RETURNS pg_snapshot
LANGUAGE plpgsql AS $$
DECLARE
    behind pg_snapshot;
BEGIN
    UPDATE tine.followers SET floor = NULL WHERE floor IS NOT NULL AND heard < now() - interval '1 hour';
    IF pg_try_advisory_lock(tine.keeping_lock()) THEN
        PERFORM pg_advisory_unlock(tine.keeping_lock());
    ELSE -- a column is being copied
        horizon := coalesce((SELECT snapshot FROM tine.markers m JOIN tine.state s ON m.id = s.horizon WHERE tine.covers($1, snapshot)), '1:1:');
    END IF;
    FOR behind IN SELECT floor FROM tine.followers WHERE floor IS NOT NULL LOOP
        horizon := CASE WHEN tine.covers(behind, horizon) THEN horizon ELSE behind END;
    END LOOP;
    DELETE FROM tine.changes WHERE pg_visible_in_snapshot(xid, horizon);
    DELETE FROM tine.writes WHERE tine_to < pg_snapshot_xmin(horizon);
    RETURN horizon;
END $$;

-- Whether one snapshot sees every transaction that another does.
CREATE OR REPLACE FUNCTION tine.covers(later pg_snapshot, earlier pg_snapshot) RETURNS bool
LANGUAGE sql IMMUTABLE STRICT RETURN pg_snapshot_xmax(later) >= pg_snapshot_xmax(earlier)
    AND NOT EXISTS (SELECT FROM pg_snapshot_xip(later) running WHERE pg_visible_in_snapshot(running, earlier));

-- Whether what a host has pulled is in this database's past. If main has been restored, it has used those
-- transaction ids again, and the host would take its own copy to cover cuts that it does not.
CREATE OR REPLACE FUNCTION tine.vouches(host int, pulled pg_snapshot) RETURNS bool
LANGUAGE sql STABLE RETURN pulled IS NULL
    OR EXISTS (SELECT FROM tine.pulls p WHERE p.host = $1 AND (snapshot::text = pulled::text) IS NOT FALSE)
    OR EXISTS (SELECT FROM tine.followers f WHERE f.host = $1 AND tine.covers(floor, pulled));

CREATE OR REPLACE FUNCTION tine.raise_floor(host int, pulled pg_snapshot, well bool) RETURNS void
LANGUAGE sql AS $$
    UPDATE tine.followers f SET floor = CASE WHEN tine.covers(pulled, floor) THEN pulled ELSE floor END, heard = now()
    WHERE f.host = $1 AND (well OR NOT tine.covers(floor, pulled)) AND tine.vouches($1, pulled);
    DELETE FROM tine.pulls p WHERE p.host = $1 AND (snapshot IS NULL OR NOT tine.covers(snapshot, pulled))
       AND EXISTS (SELECT FROM tine.pulls later WHERE later.host = $1 AND later.snapshot::text = pulled::text)
       AND EXISTS (SELECT FROM tine.followers f WHERE f.host = $1 AND tine.covers(floor, pulled))
$$;

-- Whether a table whose key takes its values from a sequence has one in a range. One that is locked may have.
CREATE OR REPLACE FUNCTION tine.has_keys(sequence oid, one_end int8, other_end int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    fed record;
BEGIN
    FOR fed IN SELECT t.id, t.key[1] AS field FROM (
            SELECT refobjid, refobjsubid FROM ONLY pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, sequence, 'pg_class'::regclass)
            UNION SELECT adrelid, adnum FROM ONLY pg_depend JOIN pg_attrdef d ON (classid, objid) = (d.tableoid, d.oid) WHERE (refclassid, refobjid) = ('pg_class'::regclass, sequence)
        ) users (holder, place) JOIN pg_attribute ON (attrelid, attnum) = (holder, place) JOIN tine.tables t ON t.relation = holder, tine.columns(t.columns) c
        WHERE (c.field, c.name) = (t.key[1], attname::text) AND c.stored IN ('smallint', 'integer', 'bigint')
    LOOP
        IF tine.glance(format('SELECT true FROM tine_rows.l%s WHERE %s BETWEEN %L::int8 AND %L::int8 LIMIT 1',
            fed.id, fed.field, least(one_end, other_end), greatest(one_end, other_end)))::bool THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN
    RETURN true;
END $$;

-- Draws up to size keys in a row for a host, and no more than branches' share. Sequence 0 gives OIDs.
-- It needs none if the sequence still stands at its last unused key, unless that has been set back and
-- has come there again, so that rows have the keys after the last that the host has drawn. See keys.sql for since and until.
DROP FUNCTION IF EXISTS tine.lend_keys(oid, int8, int8, int8);
CREATE OR REPLACE FUNCTION tine.lend_keys(sequence oid, increment int8, drawn int8, unused int8, size int8, OUT first int8, OUT last int8, OUT since int8, OUT until int8)
LANGUAGE plpgsql AS $$
DECLARE
    ceiling int8;
    key int8;
    bounds CONSTANT pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = sequence);
BEGIN
    since := pg_snapshot_xmax(pg_current_snapshot())::text;
    IF sequence <> 0 AND NOT EXISTS (SELECT FROM tine.readable_state(sequence) WHERE last_value IS NOT NULL) THEN
        IF NOT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = sequence) AND tine.was_mains(sequence) THEN
            since := 1; -- main has dropped it, which the host may have yet to pull
        END IF;
        RETURN;
    ELSIF sequence <> 0 AND (CASE WHEN tine.last_drawn(sequence) = unused THEN NOT tine.has_keys(sequence, drawn + increment, unused) END) THEN
        last := unused;
        RETURN;
    ELSIF to_regproc('tine_run.ceiling') IS NOT NULL AND EXISTS (SELECT FROM tine.objects WHERE (to_xid, kind, object) = ('9223372036854775807', 'sequence', sequence::int8)) THEN
        ceiling := tine_run.ceiling(sequence);
    END IF;
    DISCARD SEQUENCES;
    size := least(size, CASE WHEN ceiling IS NOT NULL THEN (ceiling - tine.last_drawn(sequence)::numeric) / increment END);
    BEGIN
        FOR n IN 1 .. size LOOP
            key := CASE sequence WHEN 0 THEN tine.new_oid()::int8 ELSE tine.draw(sequence) END;
            EXIT WHEN key::numeric - last <> increment; -- somebody else has drawn
            first := coalesce(first, key);
            last := key;
            EXIT WHEN key::numeric + increment NOT BETWEEN bounds.seqmin AND bounds.seqmax; -- or one that cycles would lose its first value
        END LOOP;
    EXCEPTION WHEN sequence_generator_limit_exceeded THEN
        NULL;
    END;
    SELECT pg_snapshot_xmax(pg_current_snapshot())::text INTO until FROM tine.state;
END $$;

-- The sequences that branches have made. One of format 1 has no row in tine.sequences.
CREATE OR REPLACE VIEW tine.annexed_sequences AS
    SELECT coalesce(s.sequence, objid) AS sequence, name AS annex, branch FROM tine.annexes
    JOIN pg_depend ON refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace(name) AND classid = 'pg_class'::regclass
    JOIN pg_sequence ON seqrelid = objid LEFT JOIN tine.sequences s ON local = objid;

-- Keeps a sequence that a branch made on a host, for as long as that branch or its heir.
CREATE OR REPLACE FUNCTION tine.lodge_sequence(sequence oid, annex name, owner int8, name name, shape int8[], start int8, value int8, is_called bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    local text := format('%I.%I', annex, tine.hidden(name));
BEGIN
    INSERT INTO tine.annexes VALUES (annex, owner) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        EXECUTE format('CREATE SCHEMA %I', annex);
    END IF;
    IF NOT EXISTS (SELECT FROM tine.sequences s WHERE s.sequence = lodge_sequence.sequence) THEN
        IF to_regclass(local) IS NOT NULL THEN -- the annex's heir has made one of that name
            local := format('%I.%I', annex, tine.hidden('sequence ' || sequence));
        END IF;
        EXECUTE format('CREATE SEQUENCE %s %s', local, tine.sequence_clauses(shape, start));
        INSERT INTO tine.sequences VALUES (sequence, local::regclass);
        PERFORM setval(local, value, is_called);
    END IF;
END $$;

-- Setting the sequence could take it back, while others draw.
CREATE OR REPLACE FUNCTION tine.draw_up_to(sequence oid, key int8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := tine.sequence_options(sequence);
    state record := tine.sequence_state(sequence);
BEGIN
    PERFORM nextval(s.seqrelid) FROM generate_series(state.is_called::int, (key::numeric - state.last_value) / s.seqincrement);
EXCEPTION WHEN sequence_generator_limit_exceeded THEN
    NULL;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tine FROM PUBLIC;
