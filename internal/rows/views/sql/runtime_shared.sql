-- Checks on what a branch shares with main. See shared.go in package recheck.

-- PostgreSQL uses the latest definitions whatever the snapshot, so a check passes only if its snapshot shows them.
CREATE OR REPLACE FUNCTION tine_run.sees_definitions() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$ BEGIN RETURN tine_run.sees_writers('tine.last_redefined'); END $$;

-- Fails if a transaction that tine.note_writer has noted may have committed since a snapshot that lasts was taken.
CREATE OR REPLACE FUNCTION tine_run.sees_writers(noted regclass) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
DECLARE
    last CONSTANT int8 := CASE WHEN NOT tine.read_committed() THEN pg_sequence_last_value(noted) END;
    seen pg_snapshot;
BEGIN
    IF last IS NULL THEN
        RETURN true;
    END IF;
    seen := pg_current_snapshot();
    IF EXISTS (SELECT FROM (SELECT pg_snapshot_xip(seen) UNION ALL SELECT generate_series(pg_snapshot_xmax(seen)::text::int8, last)::text::xid8) unseen (writer)
               WHERE writer <= last::text::xid8 AND pg_xact_status(writer) = 'committed') THEN
        RAISE 'could not serialize access due to a concurrent change of a definition on main' USING ERRCODE = 'serialization_failure';
    END IF;
    RETURN true;
END $$;

-- Fails if main has redefined or dropped a function or a domain since the branch's cut.
CREATE OR REPLACE FUNCTION tine_run.unchanged(kind text, schema text, name text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    cut CONSTANT pg_snapshot := tine_run.field(5);
BEGIN
    IF EXISTS (
        SELECT FROM tine.objects was
        WHERE to_xid >= pg_snapshot_xmin(cut) AND to_xid < '9223372036854775807' AND was.kind = $1 AND tine.current_in(cut, from_xid, to_xid)
          AND description ->> 'schema' = $2 AND description ->> 'name' = $3 AND NOT EXISTS (
            SELECT FROM tine.objects now WHERE (now.to_xid, now.kind, now.object) = ('9223372036854775807', $1, was.object)
              AND coalesce(CASE WHEN was.description ? 'domain' -- 0.1.0 gave only the definition
                  THEN nullif(now.description -> 'domain', 'null') - 'default' END, now.description -> 'definition')
                = coalesce(nullif(was.description -> 'domain', 'null') - 'default', was.description -> 'definition'))) THEN
        RAISE 'main has changed % %.% since this branch was forked, and this use of it cannot be as it was', kind, schema, name
        USING ERRCODE = 'feature_not_supported', HINT = 'Fork main again.';
    END IF;
    RETURN tine_run.sees_definitions();
END $$;

-- The same for a function, but made while planning. The planner may inline the function, and drop an argument that holds the other check.
-- A change to the function discards the plan.
CREATE OR REPLACE FUNCTION tine_run.planned_unchanged(schema text, name text) RETURNS bool
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN tine_run.unchanged('function', schema, name);
END $$;

-- Fails if main has changed one of tine.shared_now's, or with no name any of that kind. A new cast or operator
-- counts too, since it can take the place of another. A cut from before format 3 has no such objects, and passes.
CREATE OR REPLACE FUNCTION tine_run.unaltered(kind text, name text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    cut CONSTANT pg_snapshot := tine_run.field(5);
    sought CONSTANT text := concat(kind, ' ', name);
    altered text;
BEGIN
    SELECT key INTO altered FROM tine.objects was, jsonb_each(description)
    WHERE to_xid >= pg_snapshot_xmin(cut) AND to_xid < '9223372036854775807' AND was.kind = 'shared' AND tine.current_in(cut, from_xid, to_xid)
      AND (key = sought OR $2 IS NULL AND key ^@ sought) AND NOT EXISTS (
        SELECT FROM tine.objects now WHERE (now.to_xid, now.kind) = ('9223372036854775807', 'shared') AND now.description -> key = value);
    IF altered IS NULL AND kind = 'caller' THEN
        SELECT sought INTO altered FROM tine.objects now
        WHERE (to_xid, now.kind) = ('9223372036854775807', 'shared') AND description ? sought AND NOT pg_visible_in_snapshot(from_xid, cut) AND (
            SELECT NOT bool_or(was.description @> now.description) FROM tine.objects was WHERE was.kind = 'shared' AND tine.current_in(cut, from_xid, to_xid));
    END IF;
    IF altered IS NOT NULL THEN
        RAISE 'main has changed % "%" since this branch was forked, and this use of it cannot be as it was',
            CASE WHEN kind = 'caller' THEN 'the cast, operator or aggregate of function' WHEN kind ^@ 'extension' THEN kind || '''s function' ELSE 'text search ' || kind END,
            substr(altered, length(kind) + 2)
        USING ERRCODE = 'feature_not_supported', HINT = 'Fork main again.';
    END IF;
    RETURN tine_run.sees_definitions();
END $$;

-- Both checks of the function of a cast or operator, for a temporary table's generated column, index or partition key. PostgreSQL makes
-- them when it prepares the expression. A statement with no context writes nothing, and only loads an index's expression to plan with it.
CREATE OR REPLACE FUNCTION tine_run.prepared_unchanged(schema text, name text) RETURNS bool
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('tine.context', true) <> '' THEN
        RETURN tine_run.unaltered('caller', name) AND tine_run.unchanged('function', schema, name);
    END IF;
    RETURN true;
END $$;

-- The places, from 1, of a row type's fields that have a type, or with NULL of all.
CREATE OR REPLACE FUNCTION tine_run.fields_of(whole regtype, part regtype) RETURNS int[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT place FROM (
        SELECT atttypid, row_number() OVER (ORDER BY attnum)::int AS place FROM pg_attribute
        WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = whole) AND attnum > 0 AND NOT attisdropped) fields
        WHERE (atttypid = part) IS NOT FALSE);
END $$;

-- Returns a value of an enum, or an array of them, unless main has added one of its labels since the branch's cut.
CREATE OR REPLACE FUNCTION tine_run.known_labels(value anyelement, enum text, labels text[], many bool) RETURNS anyelement
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    label text;
BEGIN
    FOREACH label IN ARRAY CASE WHEN many THEN value::text::text[] ELSE ARRAY[value::text] END LOOP
        IF label <> ALL (labels) THEN
            RAISE 'invalid input value for enum %: "%"', enum, label USING ERRCODE = 'invalid_text_representation';
        END IF;
    END LOOP;
    RETURN value;
END $$;
