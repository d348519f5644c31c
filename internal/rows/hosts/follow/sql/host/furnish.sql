-- Giving a host the objects that furniture.sql lists.

-- Fires when an object goes, and others with it.
CREATE OR REPLACE FUNCTION tine.after_removal() RETURNS event_trigger
LANGUAGE plpgsql AS $$
DECLARE
    needed text;
BEGIN
    IF current_setting('tine.furnishing', true) IS DISTINCT FROM 'on' THEN
        RETURN;
    END IF;
    SELECT object_identity INTO needed FROM pg_event_trigger_dropped_objects()
    WHERE object_type = 'table column' AND schema_name IN ('tine_rows', 'tine_main') OR schema_name ^@ 'tine_a_';
    IF FOUND THEN
        RAISE 'it has changed on main, and % still uses it', needed USING ERRCODE = 'dependent_objects_still_exist';
    END IF;
    DELETE FROM tine.furniture USING pg_event_trigger_dropped_objects() WHERE (kind, identity) = (object_type, object_identity);
    -- A value that names an object holds its OID, which one that is made anew will not have.
    UPDATE tine.copies SET snapshot = NULL WHERE layout @? '$.live[*].type ? (@ starts with "reg")'
        AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type NOT IN ('index', 'domain constraint', 'cast'));
    UPDATE tine.copies SET indexed = false WHERE EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index');
END $$;
DROP EVENT TRIGGER IF EXISTS tine_after_removal;
CREATE EVENT TRIGGER tine_after_removal ON sql_drop EXECUTE FUNCTION tine.after_removal();

CREATE OR REPLACE FUNCTION tine.add_attributes(composite regtype, attributes text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    attribute text;
BEGIN
    FOREACH attribute IN ARRAY attributes[(SELECT relnatts + 1 FROM pg_class WHERE reltype = composite):] LOOP
        EXECUTE format('ALTER TYPE %s ADD ATTRIBUTE %s', composite, attribute);
    END LOOP;
END $$;

-- Installs main's version of an extension if this server has it, or else the default.
CREATE OR REPLACE FUNCTION tine.create_extension(creation text, extension name, wanted text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE concat(creation, (SELECT format(' VERSION %L', version) FROM pg_available_extension_versions WHERE (name, version) = (extension, wanted)));
END $$;

-- Brings an extension up to main's version, if there is a way from the one that it has.
CREATE OR REPLACE FUNCTION tine.update_extension(extension name, wanted text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    installed CONSTANT text := (SELECT extversion FROM pg_extension WHERE extname = extension);
BEGIN
    IF installed <> wanted AND EXISTS (SELECT FROM pg_extension_update_paths(extension) WHERE (source, target) = (installed, wanted) AND path IS NOT NULL) THEN
        EXECUTE format('ALTER EXTENSION %I UPDATE TO %L', extension, wanted);
    END IF;
END $$;

-- Keeps one of an extension's functions from the public, as main does. Under another version it may have other arguments.
CREATE OR REPLACE FUNCTION tine.withhold(signature text, schema regnamespace, name name) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    routine regprocedure;
BEGIN
    FOR routine IN SELECT oid FROM pg_proc WHERE (pronamespace, proname) = (schema, name) AND coalesce(oid = to_regprocedure(signature), true) LOOP
        EXECUTE format('REVOKE ALL ON ROUTINE %s FROM PUBLIC', routine);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.alter_routine(routine regprocedure, change text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was CONSTANT text := (pg_identify_object('pg_proc'::regclass, routine, 0)).identity;
BEGIN
    EXECUTE format('ALTER FUNCTION %s %s', was, change);
    UPDATE tine.furniture f SET identity = now.identity, removal = format('DROP function %s CASCADE', now.identity)
    FROM pg_identify_object('pg_proc'::regclass, routine, 0) now WHERE (kind, f.identity) = ('function', was);
END $$;

-- Renames the functions that main's changed descriptions name otherwise. Rows hold their OIDs, which must not pass to a namesake.
CREATE OR REPLACE FUNCTION tine.follow_renames(changed jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    renames CONSTANT jsonb := (
        SELECT jsonb_object_agg(p.oid, now.description)
        FROM jsonb_populate_recordset(NULL::tine.objects, changed) now JOIN tine.objects was USING (kind, to_xid)
        JOIN pg_namespace n ON nspname = was.description ->> 'schema' JOIN pg_proc p ON pronamespace = n.oid AND proname = was.description ->> 'name'
        WHERE (kind, to_xid) = ('function', '9223372036854775807') AND now.description -> 'oid' = was.description -> 'oid' AND prokind = 'f'
          AND (now.description ->> 'schema', now.description ->> 'name') <> (nspname, proname) AND pg_get_function_identity_arguments(p.oid) = was.description ->> 'arguments');
BEGIN
    IF renames IS NOT NULL AND EXISTS (SELECT FROM tine.copies WHERE layout @? '$.live[*].type ? (@ starts with "regproc")') THEN -- tine.furnish comes too late for these
        EXECUTE (SELECT string_agg(DISTINCT format('CREATE SCHEMA IF NOT EXISTS %I', value ->> 'schema'), '; ') FROM jsonb_each(renames));
    END IF;
    PERFORM tine.alter_routine(key::oid, format('RENAME TO tine_renamed_%s', key)) FROM jsonb_each(renames);
    PERFORM tine.alter_routine(key::oid, format('SET SCHEMA %I', value ->> 'schema')) FROM jsonb_each(renames);
    PERFORM tine.alter_routine(key::oid, format('RENAME TO %I', value ->> 'name')) FROM jsonb_each(renames);
EXCEPTION WHEN duplicate_function OR invalid_schema_name OR unique_violation THEN
    NULL; -- tine.furnish drops the ones whose names are gone, and the rows are then copied again
END $$;

-- Makes what it can, and says whether that was anything, and what stopped the rest. Objects
-- need each other, and a new label of an enum needs a commit, so the caller comes again.
CREATE OR REPLACE FUNCTION tine.furnish(wanted jsonb, OUT progress bool, OUT problem text)
LANGUAGE plpgsql SET check_function_bodies = off SET client_min_messages = warning AS $$
DECLARE
    item record;
    was tine.furniture;
BEGIN
    progress := false;
    PERFORM set_config('tine.furnishing', 'on', true);
    FOR item IN
        SELECT kind, identity, w.marks, definition, w.amendment, w.removal, w.seed
        FROM ROWS FROM (jsonb_to_recordset(wanted) AS (kind text, identity text, marks text[], definition text, amendment text, removal text, seed text))
             WITH ORDINALITY w FULL JOIN tine.furniture f USING (kind, identity)
        WHERE (w.marks, w.amendment) IS DISTINCT FROM (f.marks, f.amendment) ORDER BY ordinality NULLS FIRST
    LOOP
        SELECT * INTO was FROM tine.furniture WHERE (kind, identity) = (item.kind, item.identity);
        BEGIN
            IF item.marks @> was.marks THEN
                BEGIN
                    EXECUTE coalesce(item.amendment, '');
                EXCEPTION WHEN invalid_function_definition THEN
                    was.marks := '{anew}';
                END;
            END IF;
            IF (item.marks @> was.marks) IS NOT TRUE THEN
                EXECUTE coalesce(was.removal, '');
                IF item.marks IS NOT NULL AND item.definition IS NULL THEN
                    RAISE 'only an extension can give it to another server';
                END IF;
                PERFORM set_config('tine.type_seed', coalesce(item.seed, ''), true); -- see type_oids.sql
                EXECUTE concat_ws('; ', item.definition, item.amendment);
            END IF;
            DELETE FROM tine.furniture WHERE (kind, identity) = (item.kind, item.identity);
            INSERT INTO tine.furniture SELECT item.kind, item.identity, item.marks, item.amendment, item.removal WHERE item.marks IS NOT NULL;
            progress := true;
        EXCEPTION WHEN OTHERS THEN
            CONTINUE WHEN item.marks IS NULL; -- what main has dropped may stay while a branch's table uses it
            -- Main's copy of a branch's type may hold another of that branch's, which only the servers that it has been on have.
            CONTINUE WHEN strpos(item.identity, 'tine_was_') > 0 AND SQLSTATE IN ('3F000', '42704'); -- no such schema, or no such type
            problem := coalesce(problem, format('%s %s: %s', item.kind, item.identity, SQLERRM));
        END;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.unfurnish() RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    statement text;
BEGIN
    PERFORM tine.take_settings('{}');
    FOR statement IN DELETE FROM tine.furniture WHERE identity <> 'public' RETURNING removal LOOP
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN undefined_object OR undefined_function OR invalid_schema_name THEN
            NULL; -- it went with another
        END;
    END LOOP;
END $$;

-- Makes these the database's defaults, in place of the last ones taken.
CREATE OR REPLACE FUNCTION tine.take_settings(wanted jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    setting record;
    own text;
BEGIN
    PERFORM pg_advisory_xact_lock(tine.lock_key(-13));
    FOR setting IN SELECT key AS name, w.value FROM jsonb_each_text(wanted) w
        FULL JOIN jsonb_each_text((SELECT settings FROM tine.following)) had USING (key) WHERE w.value IS DISTINCT FROM had.value
    LOOP
        own := current_setting(setting.name, true);
        PERFORM set_config(setting.name, setting.value, true); -- which spells a list as ALTER DATABASE could not
        EXECUTE pg_catalog.format('ALTER DATABASE %I SET %I %s', pg_catalog.current_database(), setting.name,
            CASE WHEN setting.value IS NULL THEN 'TO DEFAULT' ELSE 'FROM CURRENT' END);
        PERFORM pg_catalog.set_config(setting.name, own, true);
    END LOOP;
    UPDATE tine.following SET settings = wanted WHERE settings <> wanted;
END $$;
