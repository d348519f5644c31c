-- What PostgreSQL knows of main's code, and no description says. Each is an object of kind 'subject', which subjects.sql keeps up to date.

-- The rights on tables and views that the owners of views and of SECURITY DEFINER functions lack. See schema.Limited.
--
-- A cut waits for this, so it must not grow as owners times relations. A view uses only the relations that it depends on.
-- A function may use any, so those owners are left out if there are many questions to ask, or many answers to keep.
CREATE OR REPLACE FUNCTION tine.limited_owners() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH described AS MATERIALIZED (
        SELECT kind, object::oid, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function') AND object > 0
    ), owners AS MATERIALIZED (
        SELECT r.oid AS owner, rolname, jsonb_agg(DISTINCT serial) AS owns,
            array_agg(object) FILTER (WHERE kind = 'view') AS views, bool_or(kind = 'function') AS defines FROM described, LATERAL (
            SELECT relowner FROM pg_class WHERE kind = 'view' AND oid = object AND relkind = 'v'
            UNION ALL SELECT proowner FROM pg_proc WHERE kind = 'function' AND oid = object AND prosecdef OFFSET 0) o (owner)
        JOIN pg_roles r ON r.oid = o.owner AND NOT rolsuper GROUP BY 1, 2
    ), of_definers AS MATERIALIZED (
        SELECT owner, object, serial FROM owners, described
        WHERE (SELECT count(*) - 1 FROM owners WHERE defines) * (SELECT count(*) FROM described WHERE kind <> 'function') <= 20000
          AND defines AND kind <> 'function'
          AND EXISTS (SELECT FROM unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) privilege WHERE NOT has_table_privilege(owner, object, privilege))
        LIMIT 501
    ), used AS MATERIALIZED (
        SELECT * FROM of_definers WHERE (SELECT count(*) FROM of_definers) <= 500
        UNION SELECT owner, refobjid, serial FROM owners, unnest(views) v,
            LATERAL (SELECT oid FROM pg_rewrite WHERE ev_class = v OFFSET 0) r,
            LATERAL (SELECT DISTINCT refobjid FROM ONLY pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass) d,
            LATERAL (SELECT coalesce(description #> '{origin,oid}', description -> 'oid') AS serial FROM tine.objects
                WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view') AND object = refobjid::int8 OFFSET 0) o)
    SELECT (1::int8 << 32) + owner::int8, jsonb_build_object('limited', jsonb_build_object('role', rolname, 'owns', owns, 'lacks', jsonb_agg(
        jsonb_strip_nulls(jsonb_build_object('relation', serial, 'privilege', privilege, 'column', number)) ORDER BY serial, privilege, number)))
    FROM owners JOIN used USING (owner), unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) privilege, unnest(CASE
        WHEN has_table_privilege(owner, object, privilege) IS NOT FALSE THEN '{}'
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
        SELECT coalesce(pg_partition_root(part)::oid, part) AS caller, rival, bool_or(refobjid = rival) AS knows, bool_or(older) AS older, bool_or(changed_since) AS changed_since
        FROM calls GROUP BY part, rival, classid, objid
    ), bypasses AS (
        -- The overload's last change may have given it its name. If the caller used it before that, the change is taken for a GRANT or a new body.
        SELECT caller, rival, bool_or(knows) AS partly FROM expressions GROUP BY caller, rival
        HAVING bool_or(older AND NOT knows) OR bool_or(changed_since) AND NOT bool_or(changed_since AND knows))
    SELECT 2::int8 << 32, jsonb_build_object('bypasses', jsonb_agg(jsonb_build_object('caller', c.serial, 'function', f.serial, 'partly', partly) ORDER BY c.serial, f.serial))
    FROM bypasses JOIN described c ON c.object = caller JOIN described f ON (f.kind, f.object) = ('function', rival) HAVING count(*) > 0
$$;
