-- What branches use of main's own, with no copy: text search, extensions' functions, casts, operators and aggregates.
-- Each has an object of kind 'shared', whose description maps the names under which statements use it to digests.
-- No branch reads them as a schema. They let tine_run.unaltered refuse a statement once main has changed one.
-- The user's own also say how they are made, for exports.

-- One of tine.unversioned's, as package ddl builds it: its kind, schema, name, arguments and statement.
CREATE OR REPLACE FUNCTION tine.how_made(catalog oid, object oid, home oid, name name, definition text) RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_build_array(
    CASE WHEN catalog = 'pg_proc'::regclass THEN 'aggregate' WHEN catalog IN ('pg_operator'::regclass, 'pg_cast'::regclass) THEN 'implicit' ELSE 'named' END,
    tine.name(home, name) -> 'schema', name, CASE WHEN catalog = 'pg_proc'::regclass THEN pg_get_function_identity_arguments(object) ELSE '' END, definition);

-- What statements use by name, and no description defines. Only the names of the user's are noted, so that a branch is refused later ones.
CREATE OR REPLACE VIEW tine.named (kind, catalog, object, name, users) AS
    SELECT kind, catalog, object, name, tine.is_users(nspname) FROM (
        SELECT 'collation', tableoid, oid, collname, collnamespace FROM pg_collation
        UNION ALL SELECT 'text search configuration', tableoid, oid, cfgname, cfgnamespace FROM pg_ts_config
        UNION ALL SELECT 'text search dictionary', tableoid, oid, dictname, dictnamespace FROM pg_ts_dict
        UNION ALL SELECT 'range type', t.tableoid, t.oid, typname, typnamespace FROM pg_range JOIN pg_type t ON t.oid IN (rngtypid, rngmultitypid)
    ) every (kind, catalog, object, name, namespace) JOIN pg_namespace n ON n.oid = namespace
    WHERE tine.is_users(nspname) OR nspname = 'pg_catalog';

-- The operators and functions of a family, each with the class that it is part of, if any.
CREATE OR REPLACE FUNCTION tine.family_members(family oid) RETURNS TABLE (member text, holder oid, place int8)
LANGUAGE sql STABLE AS $$
    SELECT member, (SELECT refobjid FROM ONLY pg_depend WHERE (classid, objid, refclassid) = (catalog, object, 'pg_opclass'::regclass)), row_number() OVER (ORDER BY catalog, object)
    FROM (
        SELECT tableoid, oid, format('OPERATOR %s %s%s', amopstrategy, amopopr::regoperator,
            (SELECT format(' FOR ORDER BY %s.%I', s.opfnamespace::regnamespace, s.opfname) FROM pg_opfamily s WHERE s.oid = amopsortfamily))
        FROM pg_amop WHERE amopfamily = family
        UNION ALL
        SELECT tableoid, oid, format('FUNCTION %s (%s, %s) %s', amprocnum, amproclefttype::regtype, amprocrighttype::regtype, amproc::regprocedure)
        FROM pg_amproc WHERE amprocfamily = family) members (catalog, object, member)
$$;

-- Makes an operator class with its family, or warns why it cannot. Classes that share one each make what is common, unless another has.
-- It makes its operators too: objects are put in order by the names that they mention, and an operator's is not read as one.
CREATE OR REPLACE FUNCTION tine.define_class(c pg_opclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    class CONSTANT text := format('%s.%I', c.opcnamespace::regnamespace, c.opcname);
    alone CONSTANT bool := NOT EXISTS (SELECT FROM pg_opclass other WHERE other.opcfamily = c.opcfamily AND other.oid <> c.oid);
    common CONSTANT text := CASE WHEN alone THEN '%s' ELSE 'BEGIN %s; EXCEPTION WHEN duplicate_object THEN END' END;
BEGIN
    RETURN (SELECT 'DO ' || quote_literal(concat('BEGIN ',
        (SELECT string_agg(format('BEGIN %s; EXCEPTION WHEN duplicate_function THEN END; ', definition), '' ORDER BY object) FROM tine.unversioned()
         WHERE catalog = 'pg_operator'::regclass AND object IN (SELECT amopopr FROM pg_amop WHERE amopfamily = f.oid)),
        format(common, format('CREATE OPERATOR FAMILY %s USING %I', family, amname)),
        format('; CREATE OPERATOR CLASS %s %s FOR TYPE %s USING %I FAMILY %s AS ', class, CASE WHEN c.opcdefault THEN 'DEFAULT' END, c.opcintype::regtype, amname, family),
        (SELECT string_agg(member || ', ', '' ORDER BY place) FROM tine.family_members(f.oid) WHERE alone OR holder = c.oid),
        'STORAGE ' || coalesce(nullif(c.opckeytype, 0), c.opcintype)::regtype,
        (SELECT string_agg('; ' || format(common, format('ALTER OPERATOR FAMILY %s USING %I ADD %s', family, amname, member)), '' ORDER BY place)
         FROM tine.family_members(f.oid) WHERE NOT alone AND holder IS NULL),
        format('; EXCEPTION WHEN syntax_error_or_access_rule_violation THEN RAISE WARNING %L, %L, SQLERRM; END', 'operator class % is left out: %', class)))
    FROM pg_opfamily f JOIN pg_am m ON m.oid = opfmethod, format('%s.%I', opfnamespace::regnamespace, opfname) family
    WHERE f.oid = c.opcfamily);
END $$;

CREATE OR REPLACE FUNCTION tine.shared_now() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
    WITH uses (object, name, definition) AS (
        SELECT oid, 'dictionary ' || dictname, concat_ws(' ', dictnamespace::regnamespace, dictinitoption) FROM pg_ts_dict WHERE NOT dictname ^@ 'tine__'
        UNION ALL
        SELECT c.oid, 'configuration ' || cfgname, concat_ws(' ', cfgnamespace::regnamespace, maptokentype, mapseqno, mapdict::regdictionary, dictinitoption)
        FROM pg_ts_config c LEFT JOIN pg_ts_config_map ON mapcfg = c.oid LEFT JOIN pg_ts_dict d ON d.oid = mapdict
        UNION ALL
        SELECT refobjid, concat_ws(' ', 'extension', extname, proname), concat_ws(' ', p.oid::regprocedure, prorettype::regtype, proisstrict, probin, prosrc,
            pg_get_function_sqlbody(p.oid), pg_get_function_arguments(p.oid))
        FROM ONLY pg_depend JOIN pg_proc p ON p.oid = objid JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_proc'::regclass AND deptype = 'e' AND objid >= 16384
        UNION ALL
        SELECT c.oid, 'caller ' || proname, concat_ws(' ', castsource::regtype, casttarget::regtype, castcontext)
        FROM pg_cast c JOIN pg_proc p ON p.oid = castfunc WHERE c.oid >= 16384 AND NOT tine.in_extension('pg_proc', p.oid)
        UNION ALL
        SELECT o.oid, 'caller ' || proname, o.oid::regoperator::text
        FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode WHERE o.oid >= 16384 AND NOT tine.in_extension('pg_proc', p.oid)
        UNION ALL
        SELECT object, 'caller ' || name, definition FROM tine.unversioned() WHERE catalog = 'pg_proc'::regclass AND NOT tine.in_extension(catalog, object)
    )
    SELECT object::int8, jsonb_object_agg(name, digest) FROM (
        SELECT object, name, to_jsonb(left(encode(sha256(textsend(string_agg(definition, ';' ORDER BY definition))), 'hex'), 16)) FROM uses GROUP BY 1, 2
        UNION ALL
        SELECT object, 'made', tine.how_made(catalog, object, home, name, definition) FROM tine.unversioned() JOIN pg_namespace n ON n.oid = home
        WHERE catalog <> 'pg_type'::regclass AND (tine.is_users(nspname) OR nspname = 'pg_catalog') AND NOT EXISTS (
            SELECT FROM ONLY pg_depend WHERE (classid, objid) = (catalog, object) AND deptype IN ('e', 'i'))
        UNION ALL
        SELECT c.oid, 'made', made FROM pg_opclass c JOIN pg_namespace n ON n.oid = opcnamespace, LATERAL (
            SELECT tine.how_made(c.tableoid, c.oid, n.oid, opcname, tine.define_class(c)) WHERE NOT tine.in_extension(c.tableoid, c.oid) OFFSET 0) m (made)
        WHERE c.oid >= 16384 AND tine.is_users(nspname) AND made ->> 4 IS NOT NULL
        UNION ALL
        SELECT e.oid, 'installed', tine.name(extnamespace, extname) FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace WHERE tine.is_users(nspname)
        UNION ALL
        SELECT object, 'named', to_jsonb(kind || ' ' || name) FROM tine.named WHERE users
        UNION ALL
        SELECT 0, 'named', '""' -- a cut that lacks this is from before names were noted
    ) named (object, name, digest) GROUP BY object
$$;

-- Raises a sequence, which every snapshot sees at once, to the id of this transaction. See tine_run.sees_writers.
CREATE OR REPLACE FUNCTION tine.note_writer(noted regclass) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    writer CONSTANT int8 := pg_current_xact_id()::text;
BEGIN
    PERFORM pg_advisory_xact_lock(noted::int4, 0);
    PERFORM setval(noted, greatest(writer, pg_sequence_last_value(noted)));
    RAISE SQLSTATE 'TN0RB'; -- The block's rollback frees the lock, and leaves the sequence set.
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    RETURN writer;
END $$;

CREATE OR REPLACE FUNCTION tine.note_redefinition() RETURNS int8
LANGUAGE sql RETURN tine.note_writer('tine.last_redefined');

CREATE OR REPLACE FUNCTION tine.note_shared() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.put_object('shared', object, now.description)
    FROM tine.shared_now() now FULL JOIN (SELECT * FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'shared')) was USING (object)
    WHERE now.description IS DISTINCT FROM was.description;
END $$;

-- Whether the finished command can have changed any of that. What is dropped or renamed with another object counts.
CREATE OR REPLACE FUNCTION tine.may_alter_shared(tag text) RETURNS bool
LANGUAGE sql STABLE RETURN CASE
    WHEN tag = 'CREATE FUNCTION' THEN EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension AND tine.in_extension('pg_proc', objid))
    WHEN tag = 'CREATE TYPE' THEN EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_range ON rngtypid = objid WHERE NOT in_extension)
    WHEN tag ~ 'COLLATION|TEXT SEARCH|EXTENSION|CAST|OPERATOR|AGGREGATE|^(DROP|ALTER) (SCHEMA|OWNED|FUNCTION|ROUTINE|TYPE|DOMAIN)' -- an extension's script is noted at its end
    THEN (SELECT tag ~ 'EXTENSION' OR bool_and(in_extension) IS NOT TRUE FROM pg_event_trigger_ddl_commands())
    ELSE false END;
