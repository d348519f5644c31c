-- The user's code that PostgreSQL runs for whoever plans a query, as Tine does as a superuser.
--
-- The planner simplifies a table's index expressions, predicates, statistics and partition key, and a domain's checks. It calls any
-- immutable function whose arguments are constant, and looks into the body of an SQL function for more. A table's checks are spared
-- only because Tine turns constraint_exclusion off.
--
-- A cast to or from text, or to JSON, takes the place of its type's own spelling wherever Tine writes a value down or reads one back.
--
-- What must hold: in those expressions, each call of a suspect function has an argument that varies from row to row, and no such
-- function's body is looked into. No such cast calls an ordinary role's code. This file needs only managed.sql: see Store.Check.

-- Whether a role that is no superuser can change what a role owns. A merge's stand-in holds a superuser's. On a managed main, Tine's login counts as one.
CREATE OR REPLACE FUNCTION tine.is_ordinary(owner oid, stand_in name) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_roles WHERE oid = owner AND NOT rolsuper AND rolname IS DISTINCT FROM stand_in)
    AND NOT (tine.managed() AND tine.has_tines_rights(owner));

-- A function, and the user's functions that it may come to call. In a body of text, any of the right name counts.
CREATE OR REPLACE FUNCTION tine.reached(function oid) RETURNS SETOF pg_proc
LANGUAGE plpgsql STABLE ROWS 1 SET plan_cache_mode = force_generic_plan SET standard_conforming_strings = on AS $$
DECLARE
    known oid[] := ARRAY[function];
    p pg_proc;
    done int := 0;
BEGIN
    WHILE done < cardinality(known) LOOP
        done := done + 1;
        SELECT * INTO p FROM pg_proc WHERE oid = known[done] AND oid >= 16384;
        CONTINUE WHEN NOT FOUND;
        RETURN NEXT p;
        known := known || ARRAY(
            SELECT coalesce((SELECT oprcode::oid FROM pg_operator o WHERE (o.tableoid, o.oid) = (refclassid, refobjid)), refobjid) FROM ONLY pg_depend
            WHERE (classid, objid) = ('pg_proc'::regclass, p.oid) AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
            UNION
            SELECT f.oid FROM pg_proc f WHERE f.oid >= 16384 AND proname = ANY (ARRAY(
                SELECT DISTINCT CASE WHEN name ^@ '"' THEN replace(left(substr(name, 2), -1), '""', '"') ELSE lower(name) END::name
                FROM regexp_matches(p.prosrc COLLATE "C", '(?:"(?:[^"]|"")+"|(?:[\w$]|[^[:ascii:]])+)\s*\(', 'g') called, rtrim(called[1], E'( \t\r\n\f') name))
              AND (SELECT nspname !~ '^(tine(_|$)|pg_temp_)' FROM pg_namespace WHERE oid = pronamespace)
            EXCEPT SELECT unnest(known));
    END LOOP;
END $$;

-- REASSIGN OWNED and ALTER ROLE fire no event trigger, so of the superusers only the one that initdb made, whom they spare, is trusted with code
-- that is not compiled or an extension's. On a managed main so is Tine's login, whose objects cannot be reassigned without Tine's own.
CREATE OR REPLACE FUNCTION tine.trusted_owner() RETURNS oid
LANGUAGE sql STABLE RETURN CASE WHEN tine.managed() THEN (SELECT nspowner FROM pg_namespace WHERE nspname = 'tine') ELSE 10 END;

-- Whether a function may run code that an ordinary role can change, now or later.
CREATE OR REPLACE FUNCTION tine.is_suspect(function oid, stand_in name) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN function >= 16384 AND EXISTS (
        SELECT FROM tine.reached(function) p WHERE tine.is_ordinary(proowner, stand_in)
           OR proowner NOT IN (10, tine.trusted_owner()) AND pg_get_userbyid(proowner) IS DISTINCT FROM stand_in AND (SELECT lanispl OR lanname = 'sql' FROM pg_language WHERE oid = prolang)
              AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e')));
END $$;

-- Whether a cast is one of those. It may be reached through an array's, or by an implicit step to another type of string.
CREATE OR REPLACE FUNCTION tine.respells(c pg_cast) RETURNS bool
LANGUAGE sql STABLE RETURN c.casttarget IN ('json'::regtype, 'jsonb'::regtype) OR EXISTS (
    SELECT FROM pg_type WHERE typcategory = 'S' AND oid < 16384 AND (oid IN (c.castsource, c.casttarget) OR typarray IN (c.castsource, c.casttarget)));

-- The expressions and casts that use the user's functions or operators, once for each.
CREATE OR REPLACE FUNCTION tine.planned_calls()
RETURNS TABLE (classid oid, objid oid, refclassid oid, refobjid oid, expressions text, predicate text, writer xid)
LANGUAGE sql STABLE AS $$
    SELECT classid, objid, refclassid, refobjid, expressions, predicate, writer FROM ONLY pg_depend, LATERAL (
        SELECT indexprs::text, indpred::text, indrelid, NULL::oid, xmin FROM pg_index WHERE classid = 'pg_class'::regclass AND indexrelid = objid
        UNION ALL
        SELECT partexprs::text, NULL, partrelid, NULL, xmin FROM pg_partitioned_table WHERE classid = 'pg_class'::regclass AND partrelid = objid
        UNION ALL
        SELECT stxexprs::text, NULL, stxrelid, NULL, xmin FROM pg_statistic_ext WHERE classid = tableoid AND oid = objid
        UNION ALL
        SELECT conbin::text, NULL, NULL, connamespace, xmin FROM pg_constraint WHERE classid = tableoid AND oid = objid AND contypid <> 0
    ) planned (expressions, predicate, relation, home, writer)
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
      AND classid IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass, 'pg_constraint'::regclass) AND EXISTS (SELECT FROM pg_namespace WHERE nspname !~ '^tine(_|$)'
        AND oid = coalesce(home, (SELECT relnamespace FROM pg_class WHERE oid = relation AND relpersistence <> 't')))
    UNION ALL
    SELECT c.tableoid, c.oid, 'pg_proc'::regclass, castfunc, NULL, NULL, xmin FROM pg_cast c WHERE c.oid >= 16384 AND castfunc >= 16384 AND tine.respells(c)
$$;

-- The expressions that use a suspect function or operator, once for each of the user's that they use. The operator is given if it is suspect.
-- The writers are of the expression's row, the operator's, and those of all the functions that are reached.
CREATE OR REPLACE FUNCTION tine.planned_uses(stand_in name)
RETURNS TABLE (catalog oid, object oid, expressions text, predicate text, function oid, operator oid, writers xid[])
LANGUAGE sql STABLE AS $$
    WITH uses AS MATERIALIZED (SELECT * FROM tine.planned_calls()
    ), code AS MATERIALIZED (
        SELECT refclassid, refobjid, function, o.oid AS operator, tine.is_suspect(function, stand_in) OR tine.is_ordinary(oprowner, stand_in) AS suspect, o.xmin
        FROM (SELECT DISTINCT refclassid, refobjid FROM uses) used LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid),
            coalesce(oprcode::oid, refobjid) function)
    SELECT classid, objid, expressions, predicate, function, CASE WHEN suspect THEN operator END,
        array_remove(ARRAY(SELECT (SELECT xmin FROM pg_proc WHERE oid = r.oid) FROM tine.reached(function) r) || xmin || writer, NULL)
    FROM (SELECT *, bool_or(suspect) OVER (PARTITION BY classid, objid) AS wanted FROM uses JOIN code USING (refclassid, refobjid)) every WHERE wanted
$$;

-- Whether the planner would look into a function, and could find more than built-in ones there. Text is resolved only then.
CREATE OR REPLACE FUNCTION tine.hides_calls(p pg_proc) RETURNS bool
LANGUAGE sql STABLE RETURN p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') AND NOT p.prosecdef AND p.proconfig IS NULL AND (
    p.prosqlbody IS NULL OR EXISTS (
        SELECT FROM ONLY pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, p.oid) AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)));

-- A suspect function that the planner may call as it simplifies a stored expression, if there is one. It calls stable ones too
-- when it estimates. Each node of the text, from the leaves up, is replaced by what can come of it: \V surely varies, \K is constant
-- and not NULL, and \U is anything. A NULL makes a constant of a strict call, whatever its other arguments. \W is a WHEN that may be decided early, but whose result varies.
-- Given the body of a function whose arguments all vary, it returns 0 if the result surely does.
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
            IF tine.is_suspect(p.oid, stand_in) THEN
                IF parts !~ 'V' AND (p.provolatile = 'i' OR estimated) THEN
                    RETURN p.oid;
                ELSIF p.proargdefaults::text ~ ' :(op)?funcid \d{5}' THEN -- which the planner adds to the call
                    folded := (SELECT f.oid FROM regexp_matches(p.proargdefaults::text, ' :(?:op)?funcid (\d+)', 'g') called JOIN pg_proc f ON f.oid = called[1]::oid
                        WHERE tine.is_suspect(f.oid, stand_in) LIMIT 1);
                    IF folded IS NOT NULL THEN
                        RETURN folded;
                    END IF;
                END IF;
            END IF;
            CASE
            WHEN kind IN ('VAR', 'COERCETODOMAINVALUE', 'PARAM') THEN
                varies := true;
            WHEN kind = 'TARGETENTRY' AND varies THEN -- a body with any other is not looked into
                RETURN 0;
            WHEN kind = 'CONST' THEN
                known := node ~ ' :constisnull false ';
            WHEN kind IN ('FUNCEXPR', 'OPEXPR') THEN -- a body that is looked into may ignore its arguments, and a default may be NULL
                varies := varies AND (p.oid < 16384 OR NOT (p.proisstrict AND length(parts) < p.pronargs
                    AND p.proargdefaults::text !~ '^\((\{CONST [^{}]* :constisnull false [^{}]*\} ?)+\)$') AND (
                    p.prolang <> (SELECT oid FROM pg_language WHERE lanname = 'sql') OR p.prosecdef OR p.proconfig IS NOT NULL
                    OR CASE WHEN tine.hides_calls(p) THEN tine.is_suspect(p.oid, stand_in)
                        WHEN parts = repeat('V', p.pronargs) THEN tine.folded_call(p.prosqlbody::text, estimated, stand_in) IS NOT DISTINCT FROM 0 ELSE false END));
                known := parts ~ '^K+$' AND p.oid < 16384 AND (p.proname = 'chr' OR node ~ ' :funcformat [12] ' AND p.proargtypes[0] <> 'jsonb'::regtype OR EXISTS ( -- a cast, or arithmetic
                    SELECT FROM pg_operator o JOIN pg_type t ON t.oid = oprresult WHERE o.oid = substring(node FROM ' :opno (\d+)')::oid
                      AND o.oid < 16384 AND oprname IN ('+', '-', '*', '/', '||') AND typcategory IN ('N', 'S', 'D', 'T')));
            WHEN kind IN ('RELABELTYPE', 'COLLATEEXPR', 'NAMEDARGEXPR', 'ARRAYEXPR') THEN
                known := parts ~ '^K*$';
            WHEN kind IN ('COERCEVIAIO', 'COERCETODOMAIN', 'FIELDSELECT', 'SUBSCRIPTINGREF', 'NULLIFEXPR', 'MINMAXEXPR',
                'NULLTEST', 'BOOLEANTEST', 'DISTINCTEXPR', 'SCALARARRAYOPEXPR') THEN
                NULL;
            WHEN kind = 'BOOLEXPR' THEN
                varies := parts ~ '^V+$';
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
LANGUAGE sql STABLE RETURN pg_describe_object(catalog, object, 0) || ' ' || CASE WHEN catalog = 'pg_cast'::regclass THEN (
    SELECT format('calls %s whenever a value is written down or read back', oid::regprocedure) FROM tine.reached(function) WHERE tine.is_ordinary(proowner, stand_in) LIMIT 1) ELSE coalesce(
    'may call ' || coalesce(tine.folded_call(expressions, false, stand_in), tine.folded_call(predicate, true, stand_in))::regprocedure || ' with constant arguments',
    CASE WHEN strpos(predicate, ' :opno ' || operator || ' ') > 0 THEN 'has the operator ' || operator::regoperator || ' in its predicate' END,
    (SELECT 'calls the temporary function ' || oid::regprocedure FROM pg_proc WHERE oid = function AND pronamespace::regnamespace::text ^@ 'pg_temp' AND tine.is_suspect(oid, stand_in)),
    (SELECT format('calls %s, whose body the planner would read unless it has a SET clause', oid::regprocedure) FROM pg_proc p -- see tine.close_bodies
     WHERE tine.managed() AND oid = function AND tine.hides_calls(p) AND tine.is_suspect(oid, stand_in))) END;

CREATE OR REPLACE FUNCTION tine.planned_remedy() RETURNS text
LANGUAGE sql STABLE RETURN format(
    'Write the value instead, make a cast WITH INOUT, or have %I own that code and all that it calls. Do not give a SECURITY DEFINER function to a superuser: it would run as one.', pg_get_userbyid(tine.trusted_owner()));

CREATE OR REPLACE FUNCTION tine.planned_faults() RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT DISTINCT format('The %s, so an ordinary role''s code could run with Tine''s rights. %s', fault, tine.planned_remedy())
    FROM tine.planned_uses(NULL), tine.planned_fault(catalog, object, expressions, predicate, function, operator, NULL) fault WHERE fault IS NOT NULL ORDER BY 1
$$;
