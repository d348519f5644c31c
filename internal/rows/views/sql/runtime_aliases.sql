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
