-- Drivers keep a type's OID for as long as their process lives, and a branch may move meanwhile. So each of main's types has the same on every host.
--
-- Nothing chooses a new type's OID. It is changed in the catalogs as soon as the type has been made, even inside an extension's
-- script, when no value and no expression can hold it yet. See journal/type-oids-on-hosts.md.

-- For a type that has just been made, with at most its array, its relation, its checks and the functions that came with it.
CREATE OR REPLACE FUNCTION tine.renumber_type(was oid, seed text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- Main's OIDs would meet the host's own, and those from 2 ^ 30 are for the copies of catalogs.
    becomes CONSTANT oid := (1 << 29) + ('x' || encode(sha256(convert_to(seed, getdatabaseencoding())), 'hex'))::bit(29)::int;
BEGIN
    IF EXISTS (SELECT FROM pg_type WHERE oid = becomes) THEN
        RETURN;
    END IF;
    UPDATE pg_proc SET prorettype = CASE prorettype WHEN was THEN becomes ELSE prorettype END, provariadic = CASE provariadic WHEN was THEN becomes ELSE provariadic END,
        proargtypes = array_to_string(array_replace(proargtypes::oid[], was, becomes), ' ')::oidvector, proallargtypes = array_replace(proallargtypes, was, becomes)
    WHERE oid = ANY (ARRAY(SELECT objid FROM pg_depend WHERE (classid, refclassid) = ('pg_proc'::regclass, 'pg_type'::regclass)
        AND refobjid = ANY (ARRAY[was, (SELECT typarray FROM pg_type WHERE oid = was)]))); -- a multirange's constructor is variadic
    UPDATE pg_class SET reltype = becomes WHERE oid = (SELECT typrelid FROM pg_type WHERE oid = was);
    UPDATE pg_type SET typelem = becomes WHERE oid = (SELECT typarray FROM pg_type WHERE oid = was);
    UPDATE pg_type SET typarray = becomes WHERE oid = (SELECT typelem FROM pg_type WHERE oid = was) AND typarray = was;
    UPDATE pg_enum SET enumtypid = becomes WHERE enumtypid = was;
    UPDATE pg_constraint SET contypid = becomes WHERE contypid = was;
    UPDATE pg_range SET rngtypid = becomes WHERE rngtypid = was;
    UPDATE pg_range SET rngmultitypid = becomes WHERE rngmultitypid = was;
    UPDATE pg_cast SET castsource = becomes WHERE castsource = was;
    UPDATE pg_cast SET casttarget = becomes WHERE casttarget = was;
    UPDATE pg_depend SET objid = becomes WHERE (classid, objid) = ('pg_type'::regclass, was);
    UPDATE pg_depend SET refobjid = becomes WHERE (refclassid, refobjid) = ('pg_type'::regclass, was);
    UPDATE pg_shdepend SET objid = becomes WHERE (dbid, classid, objid) = ((SELECT oid FROM pg_database WHERE datname = current_database()), 'pg_type'::regclass, was);
    UPDATE pg_type SET oid = becomes WHERE oid = was;
END $$;

-- A type's number follows from the seed that furniture.sql gives, which outlasts a rename. One of an extension's goes by its name too.
CREATE OR REPLACE FUNCTION tine.number_types() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    made record;
BEGIN
    IF current_setting('tine.furnishing', true) IS DISTINCT FROM 'on' THEN
        RETURN;
    END IF;
    FOR made IN
        SELECT t.oid, typarray, concat_ws(' ', current_setting('tine.type_seed', true), CASE WHEN in_extension THEN typname::text ELSE typtype::text END) AS seed
        FROM pg_event_trigger_ddl_commands() c LEFT JOIN pg_range ON rngtypid = objid
        JOIN pg_type t ON t.oid IN (objid, rngmultitypid)
        WHERE classid = 'pg_type'::regclass AND command_tag IN ('CREATE TYPE', 'CREATE DOMAIN')
    LOOP
        PERFORM tine.renumber_type(made.oid, made.seed);
        PERFORM tine.renumber_type(made.typarray, made.seed || '[]') WHERE made.typarray <> 0; -- a shell has none
    END LOOP;
END $$;
DROP EVENT TRIGGER IF EXISTS tine_type_numbers; -- which sorts after the others, whose lists have the old OID
CREATE EVENT TRIGGER tine_type_numbers ON ddl_command_end WHEN TAG IN ('CREATE TYPE', 'CREATE DOMAIN') EXECUTE FUNCTION tine.number_types();
