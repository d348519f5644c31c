-- What main may have created since a statement was translated. See later.go in package rewrite.

-- The error has the door translate the statement again, in a new space.
CREATE OR REPLACE FUNCTION tine_run.no_operator_after(last int8, space text) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_operator WHERE oid > last::oid) THEN
        RAISE 'main has created an operator since % was made', space USING ERRCODE = 'undefined_object';
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.no_function(field name) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
               WHERE proname = field AND p.oid >= 16384 AND pronargs > 0 AND pronargs - pronargdefaults <= 1 AND tine.is_users(nspname)
                 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))) THEN
        RAISE 'a field with the name of main''s later function % is not supported in a branch', field USING ERRCODE = 'TN004';
    END IF;
    RETURN true;
END $$;
