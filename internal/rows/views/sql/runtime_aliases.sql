-- Checks on values whose types show only when a statement is planned. See unmixed.go in package alias.

-- Fails for a regclass or the like, however deep inside a domain, an array or a named row.
CREATE OR REPLACE FUNCTION tine_run.holds_no_alias(kind regtype) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    aliases CONSTANT regtype[] := '{regclass,regtype,regproc,regprocedure,regnamespace}';
BEGIN
    IF kind::oid < 16384 AND kind::text !~ '^(reg|pg_)' THEN
        RETURN true;
    END IF;
    IF EXISTS (
        WITH RECURSIVE parts (part) AS (
            SELECT kind::oid
            UNION SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
            FROM parts JOIN pg_type t ON t.oid = part)
        SELECT FROM parts WHERE part = ANY (aliases)) THEN
        RAISE 'this use of a regclass or the like, whose type shows only as the statement runs, is not supported in a branch'
        USING ERRCODE = 'TN004', HINT = 'Cast the value, or use an oid.';
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.is_no_alias(sample anyelement) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS 'BEGIN RETURN tine_run.holds_no_alias(pg_catalog.pg_typeof(sample)); END';

-- Returns a value that passes that check. Planning leaves only the value.
CREATE OR REPLACE FUNCTION tine_run.unmixed(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE PARALLEL SAFE AS
'SELECT CASE WHEN tine_run.is_no_alias(CASE WHEN false THEN $1 END) THEN $1 ELSE $1 END';

-- The same check for a record with no named type, or an array of those, in binary form. Only that tells the types of its fields.
CREATE OR REPLACE FUNCTION tine_run.sends_no_alias(kind oid, sent bytea) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    is_array CONSTANT bool := kind = 'record[]'::regtype;
    place int := CASE WHEN is_array THEN 12 + 8 * get_byte(sent, 3) ELSE 4 END; -- after the dimensions, or the count of fields
    part oid := 'record'::regtype;
    size int;
BEGIN
    WHILE place < length(sent) LOOP
        IF NOT is_array THEN
            part := ('x' || encode(substr(sent, place + 1, 4), 'hex'))::bit(32)::int8;
            place := place + 4;
        END IF;
        size := greatest(('x' || encode(substr(sent, place + 1, 4), 'hex'))::bit(32)::int4, 0);
        IF part IN ('record'::regtype, 'record[]'::regtype) AND size > 0 THEN
            PERFORM tine_run.sends_no_alias(part, substr(sent, place + 5, size));
        ELSE
            PERFORM tine_run.holds_no_alias(part);
        END IF;
        place := place + 4 + size;
    END LOOP;
    RETURN true;
END $$;

-- Returns a row that passes the check, which for such a record has to look at its value.
CREATE OR REPLACE FUNCTION tine_run.unmixed_row(sample anyelement) RETURNS anyelement
LANGUAGE plpgsql STABLE AS $$
DECLARE
    kind CONSTANT pg_catalog.regtype := pg_catalog.pg_typeof(sample);
    sent pg_catalog.bytea;
BEGIN
    IF kind OPERATOR(pg_catalog.<>) 'pg_catalog.record'::pg_catalog.regtype THEN
        PERFORM tine_run.holds_no_alias(kind);
        RETURN sample;
    END IF;
    BEGIN
        sent := pg_catalog.record_send(sample);
    EXCEPTION WHEN undefined_function THEN
        RAISE 'printing or filling a record that has a field with no binary form is not supported in a branch'
        USING ERRCODE = 'TN004', HINT = 'Cast the field to text.';
    END;
    PERFORM tine_run.sends_no_alias(kind, sent);
    RETURN sample;
END $$;
