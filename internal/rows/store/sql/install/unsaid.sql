-- What PostgreSQL knows of main's code, and no description says. Each is an object of kind 'subject', which subjects.sql keeps up to date.

-- The rights of the owners of views and of SECURITY DEFINER functions: each one's roles, and who holds each right that not all of them
-- have by one role. See schema.Limited and schema.Reserved. A cut waits for this, so it must not grow as owners times objects.
CREATE OR REPLACE FUNCTION tine.limited_owners() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE described AS MATERIALIZED (
        SELECT kind, object::oid, coalesce(description #>> '{origin,oid}', description ->> 'oid')::int8 AS serial, description -> 'partitions' AS partitions
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function', 'sequence', 'schema') AND object > 0
    ), owners AS MATERIALIZED (
        SELECT r.oid AS owner, rolname, jsonb_agg(DISTINCT serial) AS owns,
            array_agg(object) FILTER (WHERE kind = 'view') AS views, bool_or(kind = 'function') AS defines FROM described, LATERAL (
            SELECT relowner FROM pg_class WHERE kind = 'view' AND oid = object AND relkind = 'v'
            UNION ALL SELECT proowner FROM pg_proc WHERE kind = 'function' AND oid = object AND prosecdef OFFSET 0) o (owner)
        JOIN pg_roles r ON r.oid = o.owner AND NOT rolsuper GROUP BY 1, 2
    ), has (owner, role) AS (
        SELECT owner, role FROM owners, unnest(ARRAY[owner, 0, 'pg_database_owner'::regrole::oid]) role WHERE role = 0 OR pg_has_role(owner, role, 'USAGE')
        UNION SELECT owner, roleid FROM has, LATERAL (SELECT roleid FROM pg_auth_members WHERE member = role OFFSET 0) m WHERE pg_has_role(owner, roleid, 'USAGE')
    ), usable AS ( -- a function may use anything, and a view only what it depends on
        SELECT * FROM (
            SELECT kind, object, serial FROM described
            UNION ALL SELECT kind, part::int8::oid, part::int8 FROM described, jsonb_path_query(partitions, '$[*].oid') part) o
        WHERE EXISTS (TABLE owners) AND (EXISTS (SELECT FROM owners WHERE defines) OR kind IN ('table', 'view') AND object IN (
            SELECT refobjid FROM owners, unnest(views) v, LATERAL (SELECT oid FROM pg_rewrite WHERE ev_class = v OFFSET 0) r,
                LATERAL (SELECT refobjid FROM ONLY pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid AND refobjid <> v OFFSET 0) d))
    ), lists AS ( -- most objects have one of a few
        SELECT kind, number, acl::text::aclitem[] AS acl, array_agg(serial) AS serials FROM usable, LATERAL (
            SELECT 0, coalesce(relacl, acldefault(CASE kind WHEN 'sequence' THEN 's' ELSE 'r' END::"char", relowner))
            FROM pg_class WHERE kind IN ('table', 'view', 'sequence') AND oid = object
            UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE kind IN ('table', 'view') AND attrelid = object AND attnum > 0 AND NOT attisdropped AND attacl IS NOT NULL
            UNION ALL SELECT 0, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE kind = 'function' AND oid = object
            UNION ALL SELECT 0, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace WHERE kind = 'schema' AND oid = object OFFSET 0) l (number, acl)
        GROUP BY kind, number, acl::text
    ), rights AS (
        SELECT privilege, number, holders, serials FROM lists, unnest(CASE kind
                WHEN 'function' THEN '{EXECUTE}' WHEN 'schema' THEN '{USAGE}' WHEN 'sequence' THEN '{SELECT,UPDATE,USAGE}'
                ELSE '{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}' END::text[]) privilege, LATERAL (SELECT ARRAY(
            SELECT grantee FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
            UNION SELECT 'pg_read_all_data'::regrole::oid WHERE number = 0 AND (privilege = 'SELECT' OR kind = 'schema')
            UNION SELECT 'pg_write_all_data'::regrole::oid WHERE number = 0 AND (privilege IN ('INSERT', 'UPDATE', 'DELETE') OR kind = 'schema')
            ORDER BY 1) OFFSET 0) h (holders)
        WHERE CASE number WHEN 0 THEN NOT holders && ARRAY(SELECT role FROM has GROUP BY role HAVING count(*) = (SELECT count(*) FROM owners)) ELSE holders <> '{}' END
    ), reserved AS MATERIALIZED (
        SELECT privilege, number AS "column", holders::int8[], array_agg(serial ORDER BY serial) AS objects FROM rights, unnest(serials) serial GROUP BY 1, 2, 3)
    SELECT (1::int8 << 32) + owner::int8, jsonb_build_object('limited', jsonb_build_object('role', rolname, 'owns', owns, 'has', roles))
    FROM owners JOIN (SELECT owner, array_agg(role::int8 ORDER BY role) AS roles FROM has GROUP BY owner) h USING (owner) WHERE EXISTS (SELECT FROM reserved WHERE "column" = 0)
    UNION ALL
    SELECT (2::int8 << 32) - 1, jsonb_build_object('reserved', jsonb_agg(r ORDER BY privilege, "column", holders)) FROM reserved r HAVING min("column") = 0
$$;

-- Whether a stored expression calls a function that its name and arguments would no longer choose. Only then does PostgreSQL
-- print a schema that is on the path. That locks the expression's tables, for which a cut does not wait: it assumes the worst.
CREATE OR REPLACE FUNCTION tine.hides_call(catalog oid, object oid, function oid) RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' AS $$
DECLARE
    home CONSTANT text := (SELECT pronamespace::regnamespace FROM pg_proc WHERE oid = function);
    call CONSTANT text := (SELECT format('%s.%I(', home, proname) FROM pg_proc WHERE oid = function);
    view CONSTANT oid := (SELECT ev_class FROM pg_rewrite WHERE (tableoid, oid) = (catalog, object));
    d CONSTANT pg_attrdef := (SELECT a FROM pg_attrdef a WHERE (tableoid, oid) = (catalog, object));
    kind CONSTANT bool[] := ARRAY(SELECT catalog = c FROM unnest('{pg_attrdef, pg_rewrite, pg_constraint, pg_trigger, pg_class, pg_proc}'::regclass[]) c);
    printed text;
BEGIN
    PERFORM set_config('search_path', 'pg_catalog, ' || home, true); -- so nothing may be left to the path until it is set back
    printed := CASE WHEN kind[1] THEN pg_catalog.pg_get_expr(d.adbin, d.adrelid) WHEN kind[2] THEN pg_catalog.pg_get_viewdef(view)
        WHEN kind[3] THEN pg_catalog.pg_get_constraintdef(object) WHEN kind[4] THEN pg_catalog.pg_get_triggerdef(object)
        WHEN kind[5] THEN pg_catalog.pg_get_indexdef(object) WHEN kind[6] THEN pg_catalog.pg_get_function_sqlbody(object) END;
    PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
    RETURN strpos(printed, call) > 0;
EXCEPTION WHEN lock_not_available THEN
    RETURN true;
END $$;

-- The overloads that may be newer than a stored expression which calls a polymorphic function. See schema.Bypass.
CREATE OR REPLACE FUNCTION tine.bypassed_overloads() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH described AS MATERIALIZED (
        SELECT kind, object::oid, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function', 'type') AND object > 0
    ), rivals AS MATERIALIZED (
        SELECT g.oid AS general, f.oid AS rival, f.xmin::text::int8 AS made FROM described,
            LATERAL (SELECT * FROM pg_proc WHERE kind = 'function' AND oid = object AND proargtypes::oid[]::regtype[]::text ~ '[{,]any' OFFSET 0) g,
            LATERAL (SELECT xmin, * FROM pg_proc WHERE proname = g.proname AND pronamespace = g.pronamespace AND oid <> g.oid
                AND pronargs >= g.pronargs - g.pronargdefaults AND pronargs - pronargdefaults <= g.pronargs OFFSET 0) f
        WHERE NOT EXISTS ( -- an argument that every call gives, and that the overload cannot take
            SELECT FROM generate_series(0, g.pronargs - g.pronargdefaults - 1) i, pg_type t
            WHERE g.provariadic = 0 AND f.provariadic = 0 AND g.proargtypes[i]::regtype::text ~ '^any(compatible)?(array|enum|range|multirange)$'
              AND (g.proargnames IS NULL OR f.proargnames IS NULL
                   OR g.proargmodes IS NULL AND f.proargmodes IS NULL AND coalesce(array_position(f.proargnames, g.proargnames[i + 1]), i + 1) = i + 1)
              AND t.oid = f.proargtypes[i] AND t.typtype IN ('b', 'c') AND t.typcategory <> 'A'
              AND NOT EXISTS (SELECT FROM pg_cast JOIN pg_type s ON s.oid = castsource WHERE casttarget = t.oid AND castcontext = 'i' AND s.typcategory IN ('A', 'E', 'R')))
    ), calls AS MATERIALIZED (
        SELECT general, rival, refobjid, objid < rival AS older, d.xmin::text::int8 < made AS changed_since, classid, objid, CASE classid
            WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT greatest(conrelid, contypid) FROM pg_constraint WHERE oid = objid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid)
            ELSE coalesce((SELECT indrelid FROM pg_index WHERE classid = 'pg_class'::regclass AND indexrelid = objid), objid) END AS part
        FROM rivals, LATERAL (SELECT xmin, * FROM ONLY pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid IN (general, rival) OFFSET 0) d
    ), expressions AS (
        SELECT coalesce(pg_partition_root(part)::oid, part) AS caller, rival, bool_or(refobjid = rival) AS knows, bool_or(older) AS older, bool_or(changed_since) AS changed_since,
            CASE WHEN bool_or(changed_since AND refobjid = general) THEN tine.hides_call(classid, objid, rival) END AS hides
        FROM calls GROUP BY part, rival, classid, objid
    ), bypasses AS (
        -- The overload's last change may have given it its name. If the caller used it before that, the change is taken for a GRANT or a new body,
        -- unless a call is seen to be hidden.
        SELECT caller, rival, bool_or(knows) AS partly FROM expressions GROUP BY caller, rival
        HAVING bool_or(hides) OR bool_or(older AND NOT knows) OR bool_or(changed_since) AND NOT bool_or(changed_since AND knows))
    SELECT 2::int8 << 32, jsonb_build_object('bypasses', jsonb_agg(jsonb_build_object('caller', c.serial, 'function', f.serial, 'partly', partly) ORDER BY c.serial, f.serial))
    FROM bypasses JOIN described c ON c.object = caller JOIN described f ON (f.kind, f.object) = ('function', rival) HAVING count(*) > 0
$$;
