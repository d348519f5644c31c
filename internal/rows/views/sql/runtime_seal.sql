-- Who may read the views that show every branch's versions. See seal.go.

CREATE OR REPLACE FUNCTION tine_run.unsealed() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    RAISE 'permission denied for the versions of other branches' USING ERRCODE = 'insufficient_privilege';
END $$;

-- Fails unless a function with this stack was called by the connection's own statement, and not by another function's.
CREATE OR REPLACE FUNCTION tine_run.outermost(stack text) RETURNS bool
LANGUAGE sql STABLE RETURN strpos(stack, E'\n') = 0 OR split_part(stack, E'\n', 2) ~ '^(unnamed )?portal ' OR tine_run.unsealed();

-- Fails unless, besides, a node has sealed that statement.
CREATE OR REPLACE FUNCTION tine_run.signed(stack text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    statement text := current_query();
    signature text := encode(sha256(textsend(left(statement, 26) || substr(statement, 94)) || tine_run.key()), 'hex');
BEGIN
    RETURN tine_run.outermost(stack) AND ((substr(statement, 27, 67) = signature || '*/ ') IS TRUE OR tine_run.unsealed());
END $$;

CREATE OR REPLACE FUNCTION tine_run.sealed() RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN tine_run.signed(stack);
END $$;

-- Whether every live row of a table is in an index on an expression, given the name and field of each column in it.
-- It too is evaluated in planning, and a change of the table or its indexes has the statement planned again.
CREATE OR REPLACE FUNCTION tine_run.indexed(tbl int8, expression text, VARIADIC fields text[]) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM tine.tables t JOIN pg_index ON indrelid = t.relation, generate_series(1, indnkeyatts) n
        WHERE t.id = tbl AND indisvalid AND indpred IS NULL AND pg_get_indexdef(indexrelid, n, false) = expression AND NOT EXISTS (
            SELECT FROM generate_series(1, cardinality(fields), 2) i
            WHERE (pg_identify_object_as_address('pg_class'::regclass, indrelid, substr(fields[i + 1], 2)::int)).object_names[3] IS DISTINCT FROM fields[i]));
END $$;
