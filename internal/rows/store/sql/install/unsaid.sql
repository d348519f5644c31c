-- What PostgreSQL knows of main's code, and no description says. Each is an object of kind 'subject', which subjects.sql keeps up to date.

-- The rights on tables and views that the owners of views and of SECURITY DEFINER functions lack. See schema.Limited.
CREATE OR REPLACE FUNCTION tine.limited_owners() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH described AS MATERIALIZED (
        SELECT kind, object::oid, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function') AND object > 0
    ), owners AS MATERIALIZED (
        SELECT r.oid AS owner, rolname, jsonb_agg(DISTINCT serial) AS owns FROM described, LATERAL (
            SELECT relowner FROM pg_class WHERE kind = 'view' AND oid = object AND relkind = 'v'
            UNION ALL SELECT proowner FROM pg_proc WHERE kind = 'function' AND oid = object AND prosecdef OFFSET 0) o (owner)
        JOIN pg_roles r ON r.oid = o.owner AND NOT rolsuper GROUP BY 1, 2)
    SELECT (1::int8 << 32) + owner::int8, jsonb_build_object('limited', jsonb_build_object('role', rolname, 'owns', owns, 'lacks', jsonb_agg(
        jsonb_strip_nulls(jsonb_build_object('relation', serial, 'privilege', privilege, 'column', number)) ORDER BY serial, privilege, number)))
    FROM owners, described, unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) privilege, unnest(CASE
        WHEN kind = 'function' OR has_table_privilege(owner, object, privilege) IS NOT FALSE THEN '{}'
        WHEN privilege IN ('DELETE', 'TRUNCATE') THEN '{NULL}'
        WHEN NOT has_any_column_privilege(owner, object, privilege) THEN '{NULL}'
        ELSE ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = object AND attnum > 0 AND NOT has_column_privilege(owner, object, attnum, privilege)) END) number
    GROUP BY owner, rolname, owns
$$;

-- The overloads that may be newer than a stored expression which calls a polymorphic function. See schema.Bypass.
CREATE OR REPLACE FUNCTION tine.bypassed_overloads() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH described AS MATERIALIZED (
        SELECT kind, object::oid, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function', 'type') AND object > 0
    ), rivals AS MATERIALIZED (
        SELECT g.oid AS general, f.oid AS rival, f.xmin::text::int8 AS made FROM described,
            LATERAL (SELECT * FROM pg_proc WHERE kind = 'function' AND oid = object AND proargtypes::oid[]::regtype[]::text ~ '[{,]any' OFFSET 0) g,
            LATERAL (SELECT oid, xmin FROM pg_proc WHERE proname = g.proname AND pronamespace = g.pronamespace AND oid <> g.oid
                AND pronargs >= g.pronargs - g.pronargdefaults AND pronargs - pronargdefaults <= g.pronargs OFFSET 0) f
    ), calls AS MATERIALIZED (
        SELECT general, rival, refobjid, objid < rival OR d.xmin::text::int8 < made AS older, classid, objid, CASE classid
            WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT greatest(conrelid, contypid) FROM pg_constraint WHERE oid = objid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid)
            ELSE coalesce((SELECT indrelid FROM pg_index WHERE classid = 'pg_class'::regclass AND indexrelid = objid), objid) END AS part
        FROM rivals, LATERAL (SELECT xmin, * FROM ONLY pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid IN (general, rival) OFFSET 0) d
    ), expressions AS (
        SELECT coalesce(pg_partition_root(part)::oid, part) AS caller, rival, bool_or(refobjid = rival) AS knows, bool_or(older) AS older
        FROM calls GROUP BY part, rival, classid, objid
    ), bypasses AS (
        SELECT caller, rival, bool_or(knows) AS partly FROM expressions GROUP BY caller, rival HAVING bool_or(older AND NOT knows))
    SELECT 2::int8 << 32, jsonb_build_object('bypasses', jsonb_agg(jsonb_build_object('caller', c.serial, 'function', f.serial, 'partly', partly) ORDER BY c.serial, f.serial))
    FROM bypasses JOIN described c ON c.object = caller JOIN described f ON (f.kind, f.object) = ('function', rival) HAVING count(*) > 0
$$;
