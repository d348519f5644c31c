-- The user's code that PostgreSQL runs for whoever plans a query, as Tine does as a superuser.
--
-- The planner simplifies a table's index expressions, predicates, statistics and partition key, and a domain's checks. It calls any
-- immutable function whose arguments are constant, and looks into the body of an SQL function for more. A table's checks are spared
-- only because Tine turns constraint_exclusion off.
--
-- What must hold: in those expressions, each call of a function that an ordinary role can change has an argument that varies
-- from row to row, and no such function's body is looked into. This file needs nothing else of Tine's: see Store.Check.

-- Whether a role that is no superuser can change what a role owns. A merge's stand-in holds a superuser's.
CREATE OR REPLACE FUNCTION tine.is_ordinary(owner oid, stand_in name) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_roles WHERE oid = owner AND NOT rolsuper AND rolname IS DISTINCT FROM stand_in);

-- The expressions that use an ordinary role's function or operator, once for each. The writers are of its row, the function's and the operator's.
CREATE OR REPLACE FUNCTION tine.planned_uses(stand_in name)
RETURNS TABLE (catalog oid, object oid, expressions text, predicate text, function oid, operator oid, writers xid[])
LANGUAGE sql STABLE AS $$
    WITH ordinary AS MATERIALIZED (SELECT ARRAY(SELECT oid FROM pg_roles WHERE tine.is_ordinary(oid, stand_in)) AS roles
    ), code (class, id, function, operator, writers) AS MATERIALIZED (
        SELECT p.tableoid, oid, oid, NULL::oid, ARRAY[p.xmin] FROM ordinary, pg_proc p WHERE oid >= 16384 AND proowner = ANY (roles)
        UNION ALL
        SELECT o.tableoid, o.oid, p.oid, o.oid, ARRAY[p.xmin, o.xmin] FROM ordinary, pg_operator o JOIN pg_proc p ON p.oid = oprcode
        WHERE o.oid >= 16384 AND ARRAY[proowner, oprowner] && roles)
    SELECT classid, objid, expressions, predicate, function, operator, writers || writer
    FROM code JOIN ONLY pg_depend ON (refclassid, refobjid) = (class, id), LATERAL (
        SELECT indexprs::text, indpred::text, indrelid, NULL::oid, xmin FROM pg_index WHERE classid = 'pg_class'::regclass AND indexrelid = objid
        UNION ALL
        SELECT partexprs::text, NULL, partrelid, NULL, xmin FROM pg_partitioned_table WHERE classid = 'pg_class'::regclass AND partrelid = objid
        UNION ALL
        SELECT stxexprs::text, NULL, stxrelid, NULL, xmin FROM pg_statistic_ext WHERE classid = tableoid AND oid = objid
        UNION ALL
        SELECT conbin::text, NULL, NULL, connamespace, xmin FROM pg_constraint WHERE classid = tableoid AND oid = objid AND contypid <> 0
    ) planned (expressions, predicate, relation, home, writer)
    WHERE EXISTS (SELECT FROM pg_namespace WHERE nspname !~ '^tine(_|$)'
        AND oid = coalesce(home, (SELECT relnamespace FROM pg_class WHERE oid = relation AND relpersistence <> 't')))
$$;

-- Whether the planner would look into a function, and could find more than built-in ones there. Text is resolved only then.
CREATE OR REPLACE FUNCTION tine.hides_calls(p pg_proc) RETURNS bool
LANGUAGE sql STABLE RETURN p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') AND NOT p.prosecdef AND p.proconfig IS NULL AND (
    p.prosqlbody IS NULL OR EXISTS (
        SELECT FROM ONLY pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, p.oid) AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)));

-- An ordinary role's function that the planner may call as it simplifies a stored expression, if there is one. It calls stable ones too
-- when it estimates. Each node of the text, from the leaves up, is replaced by what can come of it: \V surely varies, \K is constant
-- and not NULL, and \U is anything. A NULL makes a constant of a strict call, whatever its other arguments. \W is a WHEN that may be decided early, but whose result varies.
CREATE OR REPLACE FUNCTION tine.folded_call(tree text, estimated bool, stand_in name) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
DECLARE
    node text;
    kind text;
    parts text;
    p pg_proc;
    varies bool;
    known bool;
    folded oid;
BEGIN
    tree := regexp_replace(tree, '\\.', '_', 'g'); -- in names
    WHILE strpos(tree, '{') > 0 LOOP
        FOR node IN SELECT DISTINCT leaf[1] FROM regexp_matches(tree, '\{[^{}]*\}', 'g') leaf LOOP
            kind := substring(node FROM '\w+');
            parts := coalesce((SELECT string_agg(part[1], '' ORDER BY n) FROM regexp_matches(node, '\\(.)', 'g') WITH ORDINALITY m (part, n)), '');
            varies := parts ~ 'V' AND parts !~ 'U';
            known := false;
            SELECT * INTO p FROM pg_proc WHERE oid = substring(node FROM ' :(?:op)?funcid (\d+)')::oid;
            IF tine.is_ordinary(p.proowner, stand_in) THEN
                IF parts !~ 'V' AND (p.provolatile = 'i' OR estimated) THEN
                    RETURN p.oid;
                ELSIF p.proargdefaults::text ~ ' :(op)?funcid \d{5}' THEN -- which the planner adds to the call
                    folded := (SELECT f.oid FROM regexp_matches(p.proargdefaults::text, ' :(?:op)?funcid (\d+)', 'g') called JOIN pg_proc f ON f.oid = called[1]::oid
                        WHERE tine.is_ordinary(f.proowner, stand_in) LIMIT 1);
                    IF folded IS NOT NULL THEN
                        RETURN folded;
                    END IF;
                END IF;
            END IF;
            CASE
            WHEN kind IN ('VAR', 'COERCETODOMAINVALUE') THEN
                varies := true;
            WHEN kind = 'CONST' THEN
                known := node ~ ' :constisnull false ';
            WHEN kind IN ('FUNCEXPR', 'OPEXPR') THEN -- a body that is looked into may ignore its arguments, and a default may be NULL
                varies := varies AND (p.oid < 16384 OR NOT (p.proisstrict AND p.pronargdefaults > 0) AND (
                    p.prolang <> (SELECT oid FROM pg_language WHERE lanname = 'sql') OR p.prosecdef OR p.proconfig IS NOT NULL
                    OR tine.is_ordinary(p.proowner, stand_in) AND tine.hides_calls(p)));
                known := parts ~ '^K+$' AND p.oid < 16384 AND (p.proname = 'chr' OR node ~ ' :funcformat [12] ' AND p.proargtypes[0] <> 'jsonb'::regtype OR EXISTS ( -- a cast, or arithmetic
                    SELECT FROM pg_operator o JOIN pg_type t ON t.oid = oprresult WHERE o.oid = substring(node FROM ' :opno (\d+)')::oid
                      AND o.oid < 16384 AND oprname IN ('+', '-', '*', '/', '||') AND typcategory IN ('N', 'S', 'D', 'T')));
            WHEN kind IN ('RELABELTYPE', 'COLLATEEXPR', 'NAMEDARGEXPR', 'ARRAYEXPR') THEN
                known := parts ~ '^K*$';
            WHEN kind IN ('COERCEVIAIO', 'COERCETODOMAIN', 'FIELDSELECT', 'SUBSCRIPTINGREF', 'NULLIFEXPR', 'MINMAXEXPR') THEN
                NULL;
            WHEN kind IN ('COALESCEEXPR', 'ARRAYCOERCEEXPR', 'CASEWHEN') THEN
                varies := parts ^@ 'V';
            WHEN kind = 'CASEEXPR' THEN
                varies := parts ~ CASE WHEN node ~ ' :arg <> ' THEN '^W*V' ELSE '^.W*V$' END;
            ELSE
                varies := false;
            END CASE;
            tree := replace(tree, node, CASE WHEN varies THEN '\V' WHEN known THEN '\K' WHEN kind = 'CASEWHEN' AND parts ~ '^.V$' THEN '\W' ELSE '\U' END);
        END LOOP;
    END LOOP;
    RETURN NULL;
END $$;

-- What is wrong with one of tine.planned_uses, if anything. To estimate a predicate, the planner tries its operators on common values.
CREATE OR REPLACE FUNCTION tine.planned_fault(catalog oid, object oid, expressions text, predicate text, function oid, operator oid, stand_in name) RETURNS text
LANGUAGE sql STABLE RETURN pg_describe_object(catalog, object, 0) || ' ' || coalesce(
    'may call ' || coalesce(tine.folded_call(expressions, false, stand_in), tine.folded_call(predicate, true, stand_in))::regprocedure || ' with constant arguments',
    CASE WHEN strpos(predicate, ' :opno ' || operator || ' ') > 0 THEN 'has the operator ' || operator::regoperator || ' in its predicate' END,
    (SELECT 'calls the temporary function ' || oid::regprocedure FROM pg_proc WHERE oid = function AND pronamespace::regnamespace::text ^@ 'pg_temp'));

CREATE OR REPLACE FUNCTION tine.planned_faults() RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT DISTINCT format('The %s, so an ordinary role''s code would run as Tine''s superuser: write the value instead, or give that code to a superuser.', fault)
    FROM tine.planned_uses(NULL), tine.planned_fault(catalog, object, expressions, predicate, function, operator, NULL) fault WHERE fault IS NOT NULL ORDER BY 1
$$;
