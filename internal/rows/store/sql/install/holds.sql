-- What Tine's objects hold of the user's, and which of the user's types a statement changes.
--
-- Side tables have columns of main's own types, and generated views call main's own operators. PostgreSQL would refuse
-- main's DDL for their sake, or let a cascade maim them. So a rehearsal ignores these holds, and reports what it changed.

CREATE OR REPLACE FUNCTION tine.is_mains(namespace oid) RETURNS bool
LANGUAGE sql STABLE RETURN (SELECT tine.is_users(nspname) OR nspname = 'pg_catalog' FROM pg_namespace WHERE oid = namespace);

-- The rows of pg_depend by which an object of Tine's, or a fork's temporary one, needs another. The holder is the relation, function or type that the dependant is part of.
CREATE OR REPLACE FUNCTION tine.holds_on(catalog oid, object oid)
RETURNS TABLE (class oid, dependant oid, part int, holder_class oid, holder oid, schema name)
LANGUAGE sql STABLE AS $$
    SELECT classid, objid, objsubid, whole.class, whole.id, nspname FROM ONLY pg_depend, LATERAL (
        SELECT tableoid, oid, relnamespace, relowner FROM pg_class WHERE oid = CASE classid
            WHEN 'pg_class'::regclass THEN objid
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
            WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = objid) END
        UNION ALL
        SELECT tableoid, oid, pronamespace, proowner FROM pg_proc WHERE classid = 'pg_proc'::regclass AND oid = objid
        UNION ALL
        SELECT tableoid, oid, typnamespace, typowner FROM pg_type WHERE oid = CASE classid
            WHEN 'pg_type'::regclass THEN objid
            WHEN 'pg_constraint'::regclass THEN (SELECT contypid FROM pg_constraint WHERE oid = objid) END
        OFFSET 0) whole (class, id, namespace, owner)
    JOIN pg_namespace n ON n.oid = namespace
    WHERE (refclassid, refobjid, deptype) = (catalog, object, 'n') AND (nspname ^@ 'tine_' OR nspname ^@ 'pg_temp_' AND pg_get_userbyid(owner) ^@ 'tine_branch')
$$;

-- The objects of main's that can be held.
CREATE OR REPLACE VIEW tine.holdable (catalog, object) AS
    SELECT catalog, object FROM (
        SELECT tableoid, oid, typnamespace FROM pg_type UNION ALL SELECT tableoid, oid, collnamespace FROM pg_collation
        UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
        UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass
        UNION ALL SELECT tableoid, oid, cfgnamespace FROM pg_ts_config UNION ALL SELECT tableoid, oid, dictnamespace FROM pg_ts_dict
    ) every (catalog, object, namespace)
    WHERE object >= 16384 AND namespace = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE tine.is_users(nspname) OR nspname = 'pg_catalog'));

-- Whether a type is one that forks use by name. A relation's row type is not, unless some column or type is made of it.
CREATE OR REPLACE FUNCTION tine.is_named_type(t pg_type) RETURNS bool
LANGUAGE sql STABLE RETURN t.typrelid = 0 OR (SELECT relkind = 'c' FROM pg_class WHERE oid = t.typrelid) OR EXISTS (
    SELECT FROM ONLY pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, t.typarray) AND deptype = 'n'
    AND (classid = 'pg_type'::regclass OR objsubid > 0));

-- What a fork relies on in one of main's objects, or NULL if that is gone. The name counts only for
-- what has no description: tine.follow_rename deals with the rest, which then need no copy.
CREATE OR REPLACE FUNCTION tine.meaning(catalog oid, object oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF catalog = 'pg_collation'::regclass THEN
        RETURN (SELECT tine.name(collnamespace, collname)::text FROM pg_collation WHERE oid = object);
    ELSIF catalog <> 'pg_type'::regclass THEN
        RETURN left(pg_describe_object(catalog, object, 0), 0);
    END IF;
    RETURN (SELECT CASE
        WHEN tine.in_extension(catalog, object) OR typtype IN ('b', 'r', 'm', 'p') THEN tine.name(typnamespace, typname)::text
        WHEN typtype = 'e' THEN ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = object ORDER BY enumsortorder)::text
        WHEN typtype = 'd' THEN typnotnull || ARRAY(SELECT (oid, conname, convalidated) FROM pg_constraint WHERE contypid = object ORDER BY oid)::text
        ELSE ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, xmin) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)::text END
    FROM pg_type WHERE oid = object);
END $$;

DROP FUNCTION IF EXISTS tine.loosen_holds();
-- Returns every hold's row of pg_depend, for a rehearsal to ignore, and notes what tine.changed_objects will compare.
CREATE OR REPLACE FUNCTION tine.note_holds() RETURNS tid[]
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    PERFORM set_config('tine.meanings', coalesce(jsonb_agg(jsonb_build_object('catalog', catalog, 'object', object, 'meaning', tine.meaning(catalog, object))), '[]')::text, true)
    FROM tine.holdable WHERE CASE catalog
        WHEN 'pg_type'::regclass THEN (SELECT tine.is_named_type(t) FROM pg_type t WHERE oid = object AND typsubscript <> 'array_subscript_handler'::regproc)
        WHEN 'pg_collation'::regclass THEN true
        ELSE EXISTS (SELECT FROM tine.holds_on(catalog, object)) END;
    RETURN ARRAY(
        SELECT d.ctid FROM (
            TABLE tine.holdable
            UNION ALL -- selecting an attribute holds a column of the type's relation
            SELECT 'pg_class'::regclass, typrelid FROM jsonb_to_recordset(current_setting('tine.meanings')::jsonb) AS (catalog oid, object oid)
            JOIN pg_type t ON (t.tableoid, t.oid) = (catalog, object) WHERE typrelid <> 0) held, tine.holds_on(catalog, object) h, LATERAL (
            SELECT ctid FROM ONLY pg_depend WHERE (classid, objid, objsubid, refclassid, refobjid) = (class, dependant, part, catalog, object) OFFSET 0) d);
END $$;

-- The objects that have another meaning since tine.note_holds, as a list of catalogs and OIDs.
CREATE OR REPLACE FUNCTION tine.changed_objects() RETURNS jsonb
LANGUAGE sql STABLE AS $$
    SELECT jsonb_agg(jsonb_build_object('catalog', catalog, 'object', object))
    FROM jsonb_to_recordset(nullif(current_setting('tine.meanings', true), '')::jsonb) AS (catalog oid, object oid, meaning text)
    WHERE meaning IS DISTINCT FROM tine.meaning(catalog, object)
$$;

-- The same list, of the extensions' functions and operators that generated views use.
CREATE OR REPLACE FUNCTION tine.held_members() RETURNS jsonb
LANGUAGE sql STABLE AS $$
    SELECT jsonb_agg(jsonb_build_object('catalog', catalog, 'object', object)) FROM tine.holdable
    WHERE catalog IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND tine.in_extension(catalog, object)
      AND (SELECT bool_and(schema ^@ 'tine_g_') FROM tine.holds_on(catalog, object))
$$;

-- Some types and collations, with their arrays and every type that contains them.
CREATE OR REPLACE FUNCTION tine.with_containers(types oid[], collations oid[]) RETURNS oid[]
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE found (catalog, object) AS (
        SELECT 'pg_type'::regclass::oid, unnest(types) UNION SELECT 'pg_collation'::regclass, unnest(collations)
        UNION SELECT 'pg_type'::regclass, rngtypid FROM pg_range WHERE rngmultitypid = ANY (types)
        UNION
        SELECT t.tableoid, t.oid FROM found JOIN ONLY pg_depend ON (refclassid, refobjid) = (catalog, object), LATERAL (
            SELECT t.tableoid, t.oid FROM pg_type t WHERE t.oid = CASE classid
                WHEN 'pg_type'::regclass THEN objid
                WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid AND objsubid > 0)
                WHEN 'pg_constraint'::regclass THEN (SELECT contypid FROM pg_constraint WHERE oid = objid) END
            AND (tine.is_mains(typnamespace) OR typnamespace::regnamespace::text ~ '^tine_(a|was)_') AND tine.is_named_type(t) OFFSET 0) t (tableoid, oid)
    )
    SELECT ARRAY(SELECT object FROM found WHERE catalog = 'pg_type'::regclass ORDER BY 1)
$$;

-- The domains with checks that values of some types contain.
CREATE OR REPLACE FUNCTION tine.checked_parts(types oid[]) RETURNS oid[]
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE parts (type) AS (
        SELECT unnest(types)
        UNION
        SELECT refobjid FROM parts JOIN pg_type t ON t.oid = type JOIN ONLY pg_depend
        ON refclassid = t.tableoid AND ((classid, objid) = (t.tableoid, t.oid) OR (classid, objid) = ('pg_class'::regclass, typrelid) AND objsubid > 0)
    )
    SELECT ARRAY(SELECT type FROM parts WHERE NOT tine.is_extensions_code('pg_type', type) AND EXISTS (SELECT FROM pg_constraint WHERE contypid = type AND contype = 'c'))
$$;

-- Drops the generated and temporary objects, and the side tables' lesser indexes and functions, that need an object.
-- A check of a domain that needs it refuses from then on.
CREATE OR REPLACE FUNCTION tine.release(catalog oid, object oid) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    h record;
BEGIN
    FOR h IN SELECT DISTINCT class, CASE WHEN class = 'pg_constraint'::regclass THEN dependant END AS rule, holder_class, holder, schema, relkind, relname
        FROM tine.holds_on(catalog, object) LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (holder_class, holder) ORDER BY holder DESC
    LOOP
        IF h.schema ~ '^tine_(a|was)_' AND h.holder_class = 'pg_type'::regclass THEN
            PERFORM tine.void_check(contypid, conname) FROM pg_constraint WHERE oid = h.rule AND catalog NOT IN ('pg_type'::regclass, 'pg_class'::regclass, 'pg_collation'::regclass);
        ELSIF h.schema ~ '^(tine_g_|pg_temp_)' OR h.holder_class = 'pg_proc'::regclass AND h.schema = 'tine_rows' AND catalog <> 'pg_class'::regclass
              OR h.relkind = 'i' AND h.relname !~ '_p?key$' THEN
            EXECUTE coalesce((SELECT format('DROP %s %s CASCADE', CASE WHEN h.holder_class = 'pg_proc'::regclass THEN 'ROUTINE' WHEN h.relkind = 'c' THEN 'TYPE' ELSE type END, identity)
                FROM pg_identify_object(h.holder_class, h.holder, 0) WHERE identity IS NOT NULL), '');
            INSERT INTO tine.changes (side) SELECT substring(h.relname FROM '\d+')::int8 WHERE h.relkind = 'i' AND h.schema = 'tine_rows'; -- row hosts have it too
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.note_tenant() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF starts_with(session_user, 'tine_branch') AND pg_my_temp_schema() <> 0 THEN
        INSERT INTO tine.tenants AS t VALUES (pg_my_temp_schema(), pg_backend_pid()) ON CONFLICT (schema) DO UPDATE SET pid = excluded.pid WHERE t.pid <> excluded.pid;
    END IF;
END $$;

-- The temporary objects of forks, by OID, with their schemas.
CREATE OR REPLACE FUNCTION tine.temporaries() RETURNS jsonb
LANGUAGE sql STABLE AS $$
    SELECT jsonb_object_agg(objid, refobjid) FROM tine.tenants JOIN ONLY pg_depend ON (refclassid, refobjid) = ('pg_namespace'::regclass, schema)
$$;

-- Ends the sessions whose temporary objects this transaction has dropped or maimed, lest they go on without. The argument is tine.temporaries from before.
CREATE OR REPLACE FUNCTION tine.evict(temporaries jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant int;
BEGIN
    FOR tenant IN SELECT DISTINCT t.pid FROM pg_locks l JOIN tine.tenants t ON schema = (temporaries ->> coalesce(relation, objid)::text)::oid
        WHERE l.pid = pg_backend_pid() AND locktype IN ('relation', 'object') AND mode = 'AccessExclusiveLock'
    LOOP
        LOOP
            PERFORM pg_stat_clear_snapshot();
            EXIT WHEN NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = tenant AND starts_with(usename, 'tine_branch'));
            EXIT WHEN tine.signal(tenant, true);
            PERFORM pg_sleep(0.01);
        END LOOP;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine_rows.unchecked(domain text) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_catalog.starts_with(session_user, 'tine_branch') THEN
        RAISE 'main has changed type % since this branch was forked, and this use of it cannot be as it was', domain
        USING ERRCODE = 'feature_not_supported', HINT = 'Fork main again.';
    END IF;
    RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.unchecked TO PUBLIC;

CREATE OR REPLACE FUNCTION tine.void_check(domain regtype, rule name) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    EXECUTE format('ALTER DOMAIN %1$s DROP CONSTRAINT IF EXISTS %2$I; ALTER DOMAIN %1$s ADD CONSTRAINT %2$I CHECK (VALUE IS NULL OR tine_rows.unchecked(%3$L)) NOT VALID',
        domain, rule, (SELECT regexp_replace(typname, '^tine__', '') FROM pg_type WHERE oid = domain)); -- see tine.hidden
END $$;
