-- Who may read the views that show every branch's versions. See seal.go.

CREATE OR REPLACE FUNCTION tine_run.unsealed() RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    RAISE 'permission denied for the versions of other branches' USING ERRCODE = 'insufficient_privilege';
END $$;

-- Fails unless a function with this stack was called by the connection's own statement, and not by another function's.
CREATE OR REPLACE FUNCTION tine_run.outermost(stack text) RETURNS bool
LANGUAGE sql STABLE RETURN strpos(stack, E'\n') = 0 OR split_part(stack, E'\n', 2) ~ '^(unnamed )?portal ' OR tine_run.unsealed();

CREATE OR REPLACE FUNCTION tine_run.sealed() RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text := current_query();
    signature text := encode(sha256(textsend(left(statement, 26) || substr(statement, 94)) || tine_run.key()), 'hex');
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN tine_run.outermost(stack) AND ((substr(statement, 27, 67) = signature || '*/ ') IS TRUE OR tine_run.unsealed());
END $$;
