-- Following main's moves of types: see moves.sql in package rowstore.
--
-- Main makes a copy, since its tables keep the original. Here the type itself takes the copy's name, with all that holds
-- its values. tine.furnish then adds what it lacks, and makes main's present type afresh.

CREATE OR REPLACE FUNCTION tine.follow_moves(moves jsonb) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    sides int8[];
    statement text;
    m record;
BEGIN
    SELECT coalesce(jsonb_agg(move || jsonb_build_object('object', here)), '[]') INTO moves FROM jsonb_array_elements(moves) move, LATERAL (
        SELECT CASE move ->> 'kind' WHEN 'type' THEN to_regtype(tine.spell(move -> 'from'))::oid ELSE to_regcollation(tine.spell(move -> 'from'))::oid END) o (here)
    WHERE here IS NOT NULL;
    sides := ARRAY(SELECT id FROM tine.moved_columns(moves));
    PERFORM tine.convert_columns(jsonb_path_query_array(moves, '$[*] ? (@.lost == true)')), set_config('tine.furnishing', 'on', true);
    FOR statement IN SELECT removal FROM tine.furniture f WHERE kind NOT IN ('type', 'collation', 'schema', 'extension')
        AND EXISTS (SELECT FROM tine.moves_in(moves) WHERE strpos(concat(identity, ' ', amendment), tine.spell("from")) > 0)
    LOOP
        DELETE FROM tine.furniture WHERE removal = statement;
        EXECUTE CASE WHEN FOUND THEN statement ELSE '' END; -- it may have gone with another
    END LOOP;
    FOR m IN SELECT *, "to" ->> 'schema' AS home, tine.spell("from") AS was, tine.spell("to") AS now FROM tine.moves_in(moves) WHERE NOT lost LOOP
        IF m."from" ->> 'schema' <> m.home THEN
            EXECUTE format('CREATE SCHEMA IF NOT EXISTS %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', m.home);
            EXECUTE coalesce((SELECT string_agg(format('ALTER FUNCTION %s SET SCHEMA %I', objid::regprocedure, m.home), '; ') FROM ONLY pg_depend
                WHERE (classid, refclassid, refobjid, deptype) = ('pg_proc'::regclass, 'pg_type'::regclass, m.object, 'i')), ''); -- a range's constructors
        END IF;
        EXECUTE tine.moving(m.kind, m."from", m."to");
        UPDATE tine.furniture SET identity = m.now, removal = format('DROP %s %s CASCADE', m.kind, m.now), amendment = NULL,
            marks = CASE WHEN m.home ^@ 'tine_was_' THEN '{}' ELSE marks END WHERE (kind, identity) = (m.kind, m.was);
        IF NOT FOUND AND m.home ^@ 'tine_was_' THEN -- a branch's type, which both servers had. It now stands for main's copy, and gets its checks.
            INSERT INTO tine.furniture VALUES (m.kind, m.now, '{}', NULL, format('DROP %s %s CASCADE', m.kind, m.now)) ON CONFLICT DO NOTHING;
            EXECUTE coalesce((SELECT string_agg(format('ALTER DOMAIN %s DROP CONSTRAINT %I', m.now, conname), '; ') FROM pg_constraint
                WHERE m.kind = 'type' AND contypid = m.object AND contype = 'c'), '');
        END IF;
        UPDATE tine.furniture SET marks = ARRAY(SELECT mark FROM unnest(marks) mark WHERE strpos(mark, ' ' || m.was) = 0)
        WHERE kind = 'type' AND strpos(array_to_string(marks, ','), ' ' || m.was) > 0;
    END LOOP;
    PERFORM tine.respell_fields(sides);
END $$;

CREATE OR REPLACE FUNCTION tine.follow_eras() RETURNS void
LANGUAGE plpgsql SET deadlock_timeout = '10s' AS $$
DECLARE
    latest CONSTANT int8 := tine.recorded_era();
    temporaries CONSTANT jsonb := tine.temporaries();
BEGIN
    IF latest <> tine.era() THEN
        PERFORM tine.end_era();
        PERFORM tine.follow_moves(description -> 'moves') FROM (SELECT * FROM tine.objects WHERE kind = 'move' AND object > tine.era() ORDER BY object) eras;
        PERFORM tine.evict(temporaries), tine.set_era(latest);
    END IF;
END $$;
