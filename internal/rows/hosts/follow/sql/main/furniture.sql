-- The user's objects that branches use by name, and not through a copy: types, operators, and so on.
--
-- An object whose marks have only grown is the same object, and its amendment brings it up to date.
-- Any other change makes it anew. An object with no definition cannot be made elsewhere.
WITH RECURSIVE users AS (
    SELECT oid FROM pg_namespace WHERE tine.is_users(nspname) OR nspname = 'pg_catalog' OR nspname ^@ 'tine_was_'
), reads_tables (oid) AS ( -- branches use copies of these functions
    SELECT objid FROM ONLY pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_class'::regclass
      AND refobjid NOT IN (SELECT oid FROM pg_class WHERE relkind = 'c') -- selecting an attribute holds the type's relation
    UNION
    SELECT objid FROM reads_tables JOIN ONLY pg_depend ON classid = 'pg_proc'::regclass AND refclassid = classid AND refobjid = oid
), copyings (era, original) AS MATERIALIZED (
    SELECT object, (move ->> 'object')::oid FROM tine.objects, jsonb_array_elements(description -> 'moves') move
    WHERE (to_xid, kind) = ('9223372036854775807', 'move') AND move -> 'to' ->> 'schema' ^@ format('tine_was_%s_', object)
), objects (catalog, object, home, marks, definition, amendment) AS (
    SELECT tableoid, oid, oid, NULL::text[], format('CREATE SCHEMA IF NOT EXISTS %I', nspname),
        CASE WHEN nspname ^@ 'tine_was_' THEN format('GRANT USAGE ON SCHEMA %I TO PUBLIC', nspname) END FROM pg_namespace
    UNION ALL
    SELECT tableoid, oid, extnamespace, ARRAY[creation], format('SELECT tine.create_extension(%L, %L, %L)', creation, extname, extversion),
        -- A host that cannot have main's version keeps another, and takes the functions that a version defines in SQL from main.
        concat_ws('; ', format('SELECT tine.update_extension(%L, %L)', extname, extversion), (SELECT string_agg(nullif(concat_ws('; ', CASE WHEN lanname IN ('sql', 'plpgsql') THEN pg_get_functiondef(objid) END,
            CASE WHEN NOT has_function_privilege('public', objid, 'EXECUTE') THEN format('SELECT tine.withhold(%L, %L, %L)', objid::regprocedure, pronamespace::regnamespace, proname) END), ''), '; ' ORDER BY objid)
         FROM ONLY pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid) JOIN pg_language l ON l.oid = prolang
         WHERE refclassid = e.tableoid AND refobjid = e.oid))
    FROM pg_extension e, format('CREATE SCHEMA IF NOT EXISTS %2$s; CREATE EXTENSION IF NOT EXISTS %1$I SCHEMA %3$s',
        extname, CASE WHEN extnamespace = 11 THEN 'tine' ELSE extnamespace::regnamespace::text END, extnamespace::regnamespace) creation
    UNION ALL
    SELECT c.tableoid, oid, collnamespace, NULL, tine.define_collation(c), NULL FROM pg_collation c WHERE oid >= 16384
    UNION ALL
    SELECT 'pg_type'::regclass, enumtypid, typnamespace, array_agg(format('%s %s', oid, enumlabel)),
        format('CREATE TYPE %s AS ENUM (%s)', enumtypid::regtype, string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)),
        string_agg(format('ALTER TYPE %s ADD VALUE IF NOT EXISTS ', enumtypid::regtype) || quote_literal(enumlabel) || coalesce(' BEFORE ' || quote_literal(next), ''), '; ' ORDER BY enumsortorder DESC)
    FROM (SELECT t.oid AS enumtypid, typnamespace, e.oid, enumlabel, enumsortorder, lead(enumlabel) OVER (PARTITION BY t.oid ORDER BY enumsortorder) AS next
          FROM pg_type t LEFT JOIN pg_enum e ON e.enumtypid = t.oid WHERE typtype = 'e') labels
    GROUP BY enumtypid, typnamespace
    UNION ALL
    -- Composite types, and the row types of tables that something else uses.
    SELECT t.tableoid, t.oid, typnamespace, t.oid::text || attributes, format('CREATE TYPE %s AS (%s)', t.oid::regtype, array_to_string(attributes, ', ')),
        format('SELECT tine.add_attributes(%L, %L)', t.oid::regtype, attributes)
    FROM pg_type t JOIN pg_class c ON c.oid = typrelid, LATERAL (SELECT ARRAY(
        SELECT format('%I %s%s', attname, format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation)
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)) a (attributes)
    WHERE t.oid >= 16384 AND typnamespace IN (TABLE users) AND CASE
        WHEN relkind = 'c' OR EXISTS (SELECT FROM ONLY pg_depend WHERE refclassid = t.tableoid AND refobjid IN (t.oid, typarray) AND deptype = 'n')
        THEN NOT tine.in_extension(c.tableoid, c.oid) END -- last, or it is asked of every relation
    UNION ALL
    SELECT tableoid, oid, typnamespace, ARRAY[oid::text],
        format('CREATE DOMAIN %s %s%s', oid::regtype, format_type(typbasetype, typtypmod), ' COLLATE ' || nullif(typcollation, 0)::regcollation),
        format('ALTER DOMAIN %s %s NOT NULL', oid::regtype, CASE WHEN typnotnull THEN 'SET' ELSE 'DROP' END)
    FROM pg_type WHERE typtype = 'd'
    UNION ALL
    -- Main's rows have passed their checks, and no code of the user's may run in Tine's own sessions.
    SELECT tableoid, oid, connamespace, NULL, format(
        $$ALTER DOMAIN %s ADD CONSTRAINT %I CHECK (CASE WHEN starts_with(session_user, 'tine_branch') THEN (%s) END) NOT VALID$$,
        contypid::regtype, conname, pg_get_expr(conbin, 0)), NULL
    FROM pg_constraint WHERE contypid <> 0 AND contype = 'c' AND NOT tine.in_extension('pg_type', contypid)
    UNION ALL
    -- An immutable function could be called while a superuser's statement is planned.
    SELECT tableoid, oid, pronamespace, ARRAY[prorettype::regtype::text], '', format('%s; ALTER ROUTINE %s SECURITY INVOKER %s; %s',
        pg_get_functiondef(oid), oid::regprocedure, CASE WHEN provolatile = 'i' THEN 'STABLE' END,
        format(CASE WHEN has_function_privilege('public', oid, 'EXECUTE') THEN 'GRANT ALL ON ROUTINE %s TO PUBLIC' ELSE 'REVOKE ALL ON ROUTINE %s FROM PUBLIC' END, oid::regprocedure))
    FROM pg_proc p WHERE oid >= 16384 AND prokind IN ('f', 'w') AND pronamespace IN (TABLE users) AND NOT tine.in_extension(tableoid, oid)
      AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype) AND oid NOT IN (TABLE reads_tables)
    UNION ALL
    -- One that reads a table, and that another object here cannot be made without, refuses to run.
    SELECT tableoid, oid, pronamespace, ARRAY[prorettype::regtype::text], '', format('CREATE OR REPLACE FUNCTION %s.%I(%s) RETURNS %s LANGUAGE plpgsql STABLE %s AS %L',
        pronamespace::regnamespace, proname, pg_get_function_identity_arguments(oid), pg_get_function_result(oid), CASE WHEN proisstrict THEN 'STRICT' END,
        format('BEGIN RAISE feature_not_supported USING MESSAGE = %L; END',
            format('on a row host, no domain, cast, operator or aggregate can call function %s, which reads a table', oid::regprocedure)))
    FROM pg_proc p WHERE oid IN (TABLE reads_tables) AND prokind = 'f' AND NOT tine.in_extension(tableoid, oid) AND EXISTS (
        SELECT FROM ONLY pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid) AND CASE classid
            WHEN 'pg_constraint'::regclass THEN objid IN (SELECT oid FROM pg_constraint WHERE contypid <> 0)
            WHEN 'pg_proc'::regclass THEN objid IN (SELECT aggfnoid::oid FROM pg_aggregate)
            ELSE classid IN ('pg_cast'::regclass, 'pg_operator'::regclass) END)
    UNION ALL
    SELECT catalog, object, home, CASE WHEN catalog = 'pg_type'::regclass THEN ARRAY[object::text] END, definition, NULL FROM tine.unversioned()
    WHERE catalog NOT IN ('pg_ts_dict'::regclass, 'pg_ts_config'::regclass)
    UNION ALL
    -- Rows name these by OID, so they are amended in place.
    SELECT catalog, object, home, ARRAY[tmplname::text], definition,
        format('UPDATE pg_ts_dict SET dictinitoption = %L WHERE oid = %L::regdictionary', dictinitoption, object::regdictionary)
    FROM tine.unversioned() JOIN pg_ts_dict d ON (d.tableoid, d.oid) = (catalog, object) JOIN pg_ts_template t ON t.oid = dicttemplate
    UNION ALL
    SELECT catalog, object, home, ARRAY[prsname::text], definition,
        format('DELETE FROM pg_ts_config_map WHERE mapcfg = %L::regconfig', object::regconfig) || coalesce(substring(definition FROM '; ALTER TEXT SEARCH CONFIGURATION .*'), '')
    FROM tine.unversioned() JOIN pg_ts_config c ON (c.tableoid, c.oid) = (catalog, object) JOIN pg_ts_parser p ON p.oid = cfgparser
    UNION ALL
    SELECT c.tableoid, c.oid, typnamespace, NULL, tine.define_cast(c), NULL FROM pg_cast c JOIN pg_type t ON t.oid IN (castsource, casttarget)
    WHERE typnamespace::regnamespace::text ^@ 'tine_was_'
    UNION ALL
    SELECT tableoid, oid, opcnamespace, NULL, NULL, NULL FROM pg_opclass
    UNION ALL
    SELECT tableoid, oid, typnamespace, NULL, NULL, NULL FROM pg_type WHERE typtype = 'b'
)
SELECT coalesce(jsonb_agg(jsonb_build_object(
    'kind', type, 'identity', identity, 'marks', coalesce(marks, ARRAY[definition]), 'definition', definition, 'amendment', amendment,
    -- See type_oids.sql. When main copies a type, a host gives the copy's name to its own, and makes the type afresh.
    'seed', CASE type WHEN 'extension' THEN identity WHEN 'type' THEN (
        SELECT concat(coalesce(copy[2], object::text), ' ', (
            SELECT max(era) FROM copyings WHERE original = coalesce(copy[2]::oid, object) AND (era < copy[1]::int8) IS NOT FALSE))
        FROM regexp_match(schema, '^tine_was_(\d+)_(\d+)$') copy) END,
    'removal', CASE type
        WHEN 'domain constraint' THEN (SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname) FROM pg_constraint WHERE oid = object)
        WHEN 'aggregate' THEN format('DROP ROUTINE %s CASCADE', identity)
        ELSE format('DROP %s %s CASCADE', type, identity) END) ORDER BY object), '[]')
FROM (SELECT * FROM objects WHERE object >= 16384 AND home IN (TABLE users)
      AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = catalog AND objid = object AND deptype IN ('e', 'i') AND refclassid <> 'pg_class'::regclass) OFFSET 0) own,
     pg_identify_object(catalog, object, 0)
WHERE identity IS NOT NULL
