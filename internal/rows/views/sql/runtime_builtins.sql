-- Stand-ins for the built-in functions that would reach beyond the branch.

-- Branches draw from main's sequences, so that their keys differ from main's
-- and from each other's. Together they get half of what a sequence had left
-- when the first of them came to it.
CREATE OR REPLACE FUNCTION tine_run.ceiling(sequence oid) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
#variable_conflict use_variable
DECLARE
    s pg_sequence;
    last numeric := pg_sequence_last_value(sequence);
BEGIN
    SELECT * INTO s FROM pg_sequence WHERE seqrelid = sequence;
    IF NOT FOUND OR s.seqcycle THEN
        RETURN NULL;
    ELSIF s.seqincrement < 0 THEN
        s.seqmax := s.seqmin;
    END IF;
    INSERT INTO tine_run.ceilings VALUES (sequence, s.seqmax, (coalesce(last, s.seqstart) + s.seqmax) / 2) ON CONFLICT DO NOTHING;
    RETURN (SELECT ceiling FROM tine_run.ceilings c WHERE c.sequence = sequence AND maximum = s.seqmax);
END $$;

CREATE OR REPLACE FUNCTION tine_run.nextval(sequence oid, ceiling int8, descending bool) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    last int8 := pg_sequence_last_value(sequence);
BEGIN
    IF tine_run.field(7) = '0' THEN
        RETURN tine_run.begin_write();
    ELSIF (CASE WHEN descending THEN last <= ceiling ELSE last >= ceiling END) THEN
        RAISE 'nextval: branches have used their share of sequence "%"', (SELECT relname FROM pg_class WHERE oid = sequence)
        USING ERRCODE = 'sequence_generator_limit_exceeded', HINT = 'Widen the sequence on main, with ALTER SEQUENCE ... AS bigint, and fork again.';
    END IF;
    last := nextval(sequence);
    RETURN CASE WHEN set_config('tine.drawn', (tine_run.drawn() || jsonb_build_object(sequence, last::text, 'last', last::text))::text, true) <> '' THEN last END;
END $$;

-- What the session has drawn, by sequence. The door carries it from one connection to the next.
CREATE OR REPLACE FUNCTION tine_run.drawn() RETURNS jsonb
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('tine.drawn', true), ''), '{}')::jsonb;

-- setval, for one of main's sequences. Its callers want later keys to lie beyond
-- a value, and drawing gets there as well. Nothing can go back, so a value that
-- is behind is refused if the statement spelled it out or computed it with no max().
CREATE OR REPLACE FUNCTION tine_run.draw_past(sequence oid, ceiling int8[], spelled bool, value int8, is_called bool DEFAULT true) RETURNS int8
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s pg_sequence := (SELECT p FROM pg_sequence p WHERE seqrelid = sequence);
    last numeric := coalesce(pg_sequence_last_value(sequence)::numeric, s.seqstart::numeric - s.seqincrement);
    draws numeric := ceil((value - last) / s.seqincrement) - (NOT is_called)::int;
BEGIN
    IF draws > 1000000 OR (draws < 0 AND spelled) THEN
        RAISE 'setting main''s sequence back, or more than a million values ahead, is not supported in a branch'
        USING ERRCODE = 'TN004', HINT = 'Branches share the sequence with main and each other.';
    END IF;
    PERFORM tine_run.nextval(sequence, ceiling[1], s.seqincrement < 0) FROM generate_series(1, greatest(draws, 0)::int);
    RETURN value;
END $$;

CREATE OR REPLACE FUNCTION tine_run.sequence_state(sequence oid, OUT last_value int8, OUT log_cnt int8, OUT is_called bool)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('SELECT last_value, log_cnt, is_called FROM %s', sequence::regclass) INTO last_value, log_cnt, is_called;
END $$;

CREATE OR REPLACE FUNCTION tine_run.currval(sequence oid) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN sequence = 0 THEN lastval() ELSE currval(sequence) END;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    IF NOT tine_run.drawn() ? coalesce(nullif(sequence, 0)::text, 'last') THEN
        RAISE;
    END IF;
    RETURN tine_run.drawn() ->> coalesce(nullif(sequence, 0)::text, 'last');
END $$;

CREATE OR REPLACE FUNCTION tine_run.lastval() RETURNS int8
LANGUAGE sql RETURN tine_run.currval(0);

CREATE OR REPLACE FUNCTION tine_run.set_config(name text, value text, is_local bool) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF lower(name) ~ '^(tine\.|role$|session_authorization$|standard_conforming_strings$|client_encoding$)' THEN
        RAISE 'permission denied to set parameter "%" in a branch', name USING ERRCODE = 'insufficient_privilege';
    ELSIF lower(name) = 'restrict_nonsystem_relation_kind' THEN
        RETURN value; -- pg_dump sets it, and it would shut out the views that stand for tables
    END IF;
    RETURN pg_catalog.set_config(name, value, is_local);
END $$;

-- Agrees with rewrite.Channel.
CREATE OR REPLACE FUNCTION tine_run.pg_notify(channel text, payload text) RETURNS void
LANGUAGE sql RETURN pg_notify(CASE WHEN octet_length(channel) BETWEEN 1 AND 63
    THEN tine_run.field(2) || '_' || left(encode(sha256(convert_to(channel, 'UTF8')), 'hex'), 32) ELSE channel END, payload);

-- Main shares the server's lock table, so a session may take only so much of it. Counting is slow, and is
-- done now and then. space tells the two forms of key apart, and is negative if the lock is being taken.
CREATE OR REPLACE FUNCTION tine_run.advisory_key(key int8, space int8) RETURNS int8
LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF timestamp_hash(clock_timestamp()::timestamp) & 63 = 0 AND space < 0
       AND (SELECT count(*) FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()) > 3000 THEN
        RAISE 'a session of a branch may hold at most 3000 advisory locks' USING ERRCODE = 'configuration_limit_exceeded';
    END IF;
    RETURN key # hashint8extended(tine_run.branch(), abs(space));
END $$;

DO $$
DECLARE
    builtin record;
BEGIN
    FOR builtin IN SELECT proname, prorettype::regtype FROM pg_proc
        WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^pg_(try_)?advisory_' AND pronargs = 1
    LOOP
        EXECUTE format($sql$
            CREATE OR REPLACE FUNCTION tine_run.%1$I(key int8) RETURNS %2$s
            LANGUAGE sql RETURN pg_catalog.%1$I(tine_run.advisory_key(key, %3$s));
            CREATE OR REPLACE FUNCTION tine_run.%1$I(high int4, low int4) RETURNS %2$s
            LANGUAGE sql RETURN pg_catalog.%1$I(tine_run.advisory_key((high::int8 << 32) | (low::int8 & 4294967295), %3$s * 2))
        $sql$, builtin.proname, builtin.prorettype, CASE WHEN builtin.proname ~ 'unlock' THEN 1 ELSE -1 END);
    END LOOP;
END $$;

-- The translation of the text of an EXECUTE. See dynamic.go in package rewrite.
CREATE OR REPLACE FUNCTION tine_run.translated(path jsonb, text text) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    source text := jsonb_build_object('path', path, 'text', text);
    translation text := nullif(tine_run.recall('tine.translations'), '')::jsonb ->> source;
BEGIN
    IF translation IS NULL THEN
        RAISE 'EXECUTE of this text is not supported in a branch' USING ERRCODE = 'TN005', DETAIL = source,
            HINT = 'A statement may execute up to 256 texts, the same ones each time it is run. Pass changing values with USING.';
    END IF;
    RETURN translation;
END $$;
