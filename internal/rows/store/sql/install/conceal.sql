-- Keeping Tine out of dumps and out of logical decoding, and in pg_upgrade's copy.
--
-- pg_dump leaves out an object that pg_depend gives to an extension, and the grants that pg_init_privs says it began with.
-- A real row of pg_depend would turn any cascade into a drop of that extension. So the rows are in a table that
-- inherits from pg_depend: queries see them, and the server, which reads its catalogs without the planner, does not.
-- A query of Tine's that must not take Tine's objects for an extension's reads ONLY pg_depend.
--
-- A managed main can do none of this: see seclusion.sql. It only keeps the user's roles and names apart from Tine's.

-- Whether pg_upgrade has started this server. That holds for as long as any plan. No setting says so, but one of its
-- own functions, here told to change nothing, fails on any other server. One that listens on a port need not be asked.
CREATE OR REPLACE FUNCTION tine.upgrading() RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.textne(pg_catalog.current_setting('listen_addresses'), '') THEN
        RETURN false;
    END IF;
    BEGIN
        PERFORM pg_catalog.binary_upgrade_set_record_init_privs(false);
    EXCEPTION WHEN cant_change_runtime_param THEN
        RETURN false;
    END;
    RETURN true;
END $$;

-- Has pg_dump take the grants on the objects that this transaction has concealed, or on all of Tine's, for their first.
DROP FUNCTION IF EXISTS tine.conceal_grants(), tine.conceal_grants(bool);
CREATE OR REPLACE FUNCTION tine.conceal_grants(everything bool DEFAULT false, among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    o record;
BEGIN
    IF tine.managed() THEN
        RETURN;
    END IF;
    FOR o IN SELECT classid, objid, acl FROM (
            SELECT * FROM information_schema.tine_concealed WHERE everything
            UNION ALL SELECT * FROM information_schema.tine_concealed WHERE made = pg_current_xact_id_if_assigned() AND NOT everything AND (objid = ANY (among)) IS NOT FALSE
        ) concealed, LATERAL (SELECT CASE classid
            WHEN 'pg_class'::regclass THEN (SELECT relacl FROM pg_class WHERE oid = objid)
            WHEN 'pg_proc'::regclass THEN (SELECT proacl FROM pg_proc WHERE oid = objid)
            WHEN 'pg_type'::regclass THEN (SELECT typacl FROM pg_type WHERE oid = objid)
            WHEN 'pg_namespace'::regclass THEN (SELECT nspacl FROM pg_namespace WHERE oid = objid) END OFFSET 0) a (acl)
        WHERE acl IS DISTINCT FROM (SELECT initprivs FROM pg_init_privs WHERE (objoid, classoid, objsubid) = (objid, classid, 0))
    LOOP
        PERFORM tine.put_first_grants(o.classid, o.objid, 'e', o.acl);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.put_first_grants(catalog oid, object oid, kind "char", acl aclitem[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pg_init_privs WHERE (objoid, classoid, objsubid) = (object, catalog, 0);
    INSERT INTO pg_init_privs SELECT object, catalog, 0, kind, acl WHERE acl IS NOT NULL;
    -- From PostgreSQL 17 on, REASSIGN OWNED and DROP OWNED keep these right if they are listed. Before it, the audit does.
    IF current_setting('server_version_num')::int >= 170000 THEN
        DELETE FROM pg_shdepend WHERE (dbid, classid, objid, objsubid, deptype) = ((SELECT oid FROM pg_database WHERE datname = current_database()), catalog, object, 0, 'i');
        INSERT INTO pg_shdepend SELECT DISTINCT d.oid, catalog, object, 0, 'pg_authid'::regclass::oid, role, 'i'::"char"
        FROM pg_database d, aclexplode(acl), unnest(ARRAY[grantor, grantee]) role WHERE datname = current_database() AND role >= 16384
          AND NOT starts_with(pg_get_userbyid(role), 'tine_branch');
    END IF;
END $$;

-- Takes back what the user's default privileges have granted on Tine's objects. Those roles could read every fork's rows, and may be dropped.
CREATE OR REPLACE FUNCTION tine.revoke_defaults(objects oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN SELECT DISTINCT format('REVOKE %s ON %s %s FROM %s CASCADE', privilege_type, kind, name, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')) FROM (
            SELECT 'TABLE', oid::regclass::text, relowner, relacl, relnamespace FROM pg_class WHERE oid = ANY (objects)
            UNION ALL SELECT 'ROUTINE', oid::regprocedure::text, proowner, proacl, pronamespace FROM pg_proc WHERE oid = ANY (objects)
            UNION ALL SELECT 'TYPE', oid::regtype::text, typowner, typacl, typnamespace FROM pg_type WHERE oid = ANY (objects)
            UNION ALL SELECT 'SCHEMA', oid::regnamespace::text, nspowner, nspacl, oid FROM pg_namespace WHERE oid = ANY (objects)
        ) o (kind, name, owner, acl, home), aclexplode(acl)
        WHERE grantee <> owner AND grantee IN (SELECT d.grantee FROM pg_default_acl, aclexplode(defaclacl) d WHERE defaclrole = owner)
          AND tine.is_own(home::regnamespace::text) AND home::regnamespace::text !~ '^tine_merge_' AND NOT starts_with(pg_get_userbyid(grantee), 'tine_branch')
          -- PUBLIC keeps what it has of any routine or type, and the use of the schemas that Tine opens to all.
          AND (grantee <> 0 OR kind = 'TABLE' OR kind = 'SCHEMA' AND (privilege_type = 'CREATE' OR name !~ '^tine_(a|was|lent)_'))
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Does the same for the branch role's use of the user's schemas, or undoes it.
CREATE OR REPLACE FUNCTION tine.conceal_usage(conceal bool) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF tine.managed() THEN
        RETURN;
    END IF;
    PERFORM tine.put_first_grants(catalog, object, coalesce(privtype, 'e'), wanted) FROM (
        SELECT n.tableoid AS catalog, n.oid AS object, privtype, initprivs, CASE
            WHEN privtype = 'i' OR privtype = 'e' AND tine.in_extension(n.tableoid, n.oid)
            THEN ARRAY(SELECT item FROM unnest(initprivs) item WHERE item::text !~ '^tine_branch') || ours
            WHEN ours <> '{}' THEN acldefault('n', nspowner) || ours END AS wanted
        FROM pg_namespace n LEFT JOIN pg_init_privs ON (objoid, classoid, objsubid) = (n.oid, n.tableoid, 0),
             LATERAL (SELECT ARRAY(SELECT item FROM unnest(nspacl) item WHERE conceal AND item::text ^@ 'tine_branch')) granted (ours)
        WHERE NOT nspname ^@ 'tine_' AND tine.is_users(nspname) OFFSET 0) schemas
    WHERE wanted IS DISTINCT FROM initprivs;
END $$;

CREATE OR REPLACE FUNCTION tine.conceal_objects(catalogs oid[], objects oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.revoke_defaults(objects) WHERE EXISTS (SELECT FROM pg_default_acl);
    PERFORM tine.spare_ranges(objects);
    IF tine.managed() THEN
        RETURN;
    END IF;
    INSERT INTO information_schema.tine_concealed AS c
    SELECT DISTINCT catalog, object, 0, e.tableoid, e.oid, 0, 'e'::"char" FROM unnest(catalogs, objects) o (catalog, object), pg_extension e WHERE extname = 'plpgsql'
    ON CONFLICT (classid, objid) DO UPDATE SET made = DEFAULT;
    -- Decoding skips the writes to what it takes for the scratch copy of a table's rewrite.
    UPDATE pg_class SET relrewrite = oid WHERE oid = ANY (objects) AND relkind = 'r' AND relrewrite = 0 AND tine.is_own(relnamespace::regnamespace::text);
    PERFORM tine.close_tables(objects);
    PERFORM tine.conceal_grants(among => objects);
END $$;

-- Gives dumps and logical decoding back the user's schemas that an earlier release took for Tine's.
CREATE OR REPLACE FUNCTION tine.reveal_strays() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    stray record;
BEGIN
    FOR stray IN DELETE FROM information_schema.tine_concealed c USING pg_namespace n
        WHERE NOT tine.is_own(nspname) AND (c.classid, c.objid) IN (
            SELECT n.tableoid, n.oid UNION ALL SELECT classid, objid FROM ONLY pg_depend WHERE (refclassid, refobjid) = (n.tableoid, n.oid))
        RETURNING c.classid, c.objid
    LOOP
        PERFORM tine.put_first_grants(stray.classid, stray.objid, 'e', NULL) WHERE NOT tine.in_extension(stray.classid, stray.objid);
        UPDATE pg_class SET relrewrite = 0 WHERE (tableoid, oid, relrewrite) = (stray.classid, stray.objid, stray.objid);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.conceal_own() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.conceal_objects(array_agg(catalog), array_agg(object)) FROM (
        SELECT tableoid, oid FROM pg_namespace WHERE tine.is_own(nspname)
        UNION ALL
        SELECT classid, objid FROM ONLY pg_depend JOIN pg_namespace n ON (refclassid, refobjid) = (n.tableoid, n.oid) WHERE tine.is_own(nspname)
        UNION ALL
        SELECT tableoid, oid FROM pg_event_trigger WHERE evtfoid IN (SELECT oid FROM pg_proc WHERE tine.is_own(pronamespace::regnamespace::text))
    ) own (catalog, object);
END $$;

-- Conceals all that exists. The table is where neither pg_dump nor pg_upgrade looks, so it is made again after an upgrade.
-- Its constraint then lets the planner leave it out, and so pg_upgrade does copy the rest.
CREATE OR REPLACE FUNCTION tine.conceal() RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning SET quote_all_identifiers = off AS $$
BEGIN
    IF tine.managed() THEN
        PERFORM tine.conceal_own();
        RETURN;
    END IF;
    GRANT EXECUTE ON FUNCTION tine.upgrading TO PUBLIC; -- whoever reads pg_depend calls it
    CREATE TABLE IF NOT EXISTS information_schema.tine_concealed (
        classid oid NOT NULL, objid oid NOT NULL, objsubid int NOT NULL,
        refclassid oid NOT NULL, refobjid oid NOT NULL, refobjsubid int NOT NULL, deptype "char" NOT NULL,
        made xid8 NOT NULL DEFAULT pg_current_xact_id(),
        PRIMARY KEY (classid, objid),
        CHECK (deptype <> 'e' OR NOT tine.upgrading())
    ) INHERITS (pg_catalog.pg_depend);
    IF to_regclass('information_schema.tine_concealed_made') IS NULL THEN
        CREATE INDEX tine_concealed_made ON information_schema.tine_concealed (made);
        UPDATE pg_class SET relrewrite = oid WHERE oid = 'information_schema.tine_concealed'::text::regclass;
    END IF;
    PERFORM tine.reveal_strays();
    PERFORM tine.conceal_own();
    UPDATE pg_trigger SET tgparentid = oid, tgargs = '' WHERE tgparentid = 0 AND tgname IN ('tine_history', 'tine_truncate')
      AND tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = 'tine_rows'::regnamespace); -- see tine.watch
    PERFORM tine.conceal_usage(true);
    UPDATE tine.publications SET publication = oid FROM pg_publication WHERE pubname = name AND publication <> oid;
END $$;

-- Event triggers cost ten times as much as the views and functions that Tine makes. So a transaction that makes
-- only its own objects turns them off, or before PostgreSQL 17 the one below, and conceals those all at once.
CREATE OR REPLACE FUNCTION tine.begin_making() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true), set_config('tine.making', pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')::text, true),
        CASE WHEN current_setting('event_triggers', true) IS NOT NULL AND current_setting('is_superuser')::bool THEN set_config('event_triggers', 'off', true) END;
END $$;

-- The range of OIDs in which those objects lie, among other transactions'.
CREATE OR REPLACE FUNCTION tine.made_oids(OUT since oid, OUT until oid)
LANGUAGE plpgsql AS $$
BEGIN
    since := current_setting('tine.making');
    until := pg_nextoid('pg_class', 'oid', 'pg_class_oid_index');
    IF until < since THEN -- the counter has wrapped around
        since := 16384;
        until := 4294967295;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.end_making() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    since oid;
    until oid;
    catalogs oid[];
    objects oid[];
BEGIN
    SELECT * INTO since, until FROM tine.made_oids();
    SELECT array_agg(tableoid), array_agg(oid) INTO catalogs, objects FROM (
        SELECT tableoid, oid, xmin, oid AS home FROM pg_namespace
        UNION ALL SELECT tableoid, oid, xmin, relnamespace FROM pg_class WHERE relkind NOT IN ('i', 'c', 't')
        UNION ALL SELECT tableoid, oid, xmin, pronamespace FROM pg_proc
        UNION ALL SELECT tableoid, oid, xmin, typnamespace FROM pg_type t
        WHERE typtype IN ('e', 'd') OR typtype = 'c' AND (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c'
    ) made WHERE oid BETWEEN since AND until AND CASE WHEN oid >= since THEN tine.is_own(home::regnamespace::text) AND tine.wrote(xmin) END;
    IF objects IS NOT NULL AND to_regclass('information_schema.tine_concealed_made') IS NOT NULL THEN
        PERFORM tine.open_functions(objects);
        PERFORM tine.conceal_objects(catalogs, objects);
        PERFORM tine.conceal_usage(true) WHERE 'pg_namespace'::regclass = ANY (catalogs);
    END IF;
END $$;

-- Generated functions are guarded by their schema, whatever default privileges the user has set.
CREATE OR REPLACE FUNCTION tine.open_functions(objects oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    closed regprocedure;
BEGIN
    FOR closed IN SELECT oid FROM pg_proc WHERE oid = ANY (objects) AND proacl IS NOT NULL AND pronamespace::regnamespace::text ~ '^tine_(g|lent)_' LOOP
        EXECUTE format('GRANT EXECUTE ON ROUTINE %s TO PUBLIC', closed);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.is_concealed(catalog oid, object oid) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF tine.managed() THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM information_schema.tine_concealed WHERE (classid, objid) = (catalog, object));
END $$;

-- Refuses the user a schema with a reserved name, or a table in one of Tine's, which no dump would have and detach would drop.
CREATE OR REPLACE FUNCTION tine.refuse_reserved() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    taken text;
BEGIN
    SELECT object_identity INTO taken FROM pg_event_trigger_ddl_commands() d
    WHERE CASE WHEN object_type = 'schema' THEN command_tag IN ('CREATE SCHEMA', 'ALTER SCHEMA') AND object_identity ~ '^"?tine(_|$)'
               ELSE object_type IN ('table', 'materialized view') AND tine.is_own(schema_name) AND schema_name !~ '^tine_(merge|a)_' END
      AND NOT tine.is_concealed(d.classid, d.objid);
    IF FOUND AND NOT starts_with(session_user, 'tine_branch') AND NOT tine.own_ddl() THEN
        RAISE 'the name % is reserved', taken USING ERRCODE = 'reserved_name',
            DETAIL = 'Schemas named tine or tine_* are Tine''s own.', HINT = 'Give the schema another name.';
    END IF;
END $$;

-- Follows Tine's DDL and the user's.
CREATE OR REPLACE FUNCTION tine.keep_concealed() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan
SET quote_all_identifiers = off SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    catalogs oid[];
    objects oid[];
BEGIN
    IF TG_EVENT <> 'sql_drop' AND current_setting('tine.making', true) <> '' AND tine.own_ddl() THEN
        RETURN;
    END IF;
    IF TG_EVENT = 'sql_drop' AND TG_TAG IN ('DROP PUBLICATION', 'DROP OWNED') THEN
        DELETE FROM tine.publications WHERE name NOT IN (SELECT pubname FROM pg_publication);
    ELSIF TG_TAG = 'ALTER PUBLICATION' THEN
        UPDATE tine.publications SET name = pubname FROM pg_publication WHERE oid = publication AND name <> pubname;
    ELSIF TG_TAG IN ('CREATE PUBLICATION', 'CREATE SCHEMA', 'CREATE EXTENSION') THEN
        PERFORM tine.narrow_publications() WHERE EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type <> 'schema' OR NOT tine.is_own(object_identity));
    END IF;

    IF tine.managed() AND TG_EVENT <> 'sql_drop' THEN
        PERFORM tine.refuse_reserved();
        PERFORM tine.conceal_objects(array_agg(classid), array_agg(objid)) FROM pg_event_trigger_ddl_commands()
        WHERE tine.is_own(coalesce(schema_name, object_identity)) HAVING count(*) > 0;
        RETURN;
    ELSIF to_regclass('information_schema.tine_concealed_made') IS NULL THEN
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        DELETE FROM information_schema.tine_concealed c USING pg_event_trigger_dropped_objects() d
        WHERE (c.classid, c.objid, 0) = (d.classid, d.objid, d.objsubid) AND NOT is_temporary;
        RETURN;
    END IF;
    PERFORM tine.refuse_reserved();
    SELECT array_agg(classid), array_agg(objid) INTO catalogs, objects FROM pg_event_trigger_ddl_commands()
    WHERE objsubid = 0 AND object_type NOT IN ('index', 'trigger') AND CASE object_type
        WHEN 'schema' THEN tine.is_own(object_identity)
        WHEN 'cast' THEN object_identity ~ '[( ]tine(_\w*)?\.'
        WHEN 'event trigger' THEN false
        WHEN 'sequence' THEN tine.is_own(schema_name) AND NOT (TG_TAG = 'ALTER SEQUENCE' AND session_user ^@ 'tine_branch') -- whose snapshot may lack its row
        ELSE tine.is_own(schema_name) END;
    IF objects IS NOT NULL THEN
        PERFORM tine.conceal_objects(catalogs, objects);
        PERFORM tine.open_functions(objects) WHERE TG_TAG ^@ 'CREATE';
    ELSIF TG_TAG ^@ 'CREATE' THEN -- a row left behind must not hide an object of the user's that gets its OID
        DELETE FROM information_schema.tine_concealed c USING pg_event_trigger_ddl_commands() d
        WHERE (c.classid, c.objid) = (d.classid, d.objid);
    ELSIF TG_TAG IN ('GRANT', 'REVOKE') THEN
        PERFORM tine.conceal_grants();
    END IF;
    IF objects IS NULL AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE lower(object_type) = 'schema') THEN
        PERFORM tine.conceal_usage(true);
    END IF;
END $$;

-- No dump has the triggers, pg_upgrade's included. Its new server gets them while it builds this index, before anyone can write.
CREATE OR REPLACE FUNCTION tine.watch_again() RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
BEGIN
    FOR t.id, t.relation IN SELECT DISTINCT substr(relname, 2)::int8, refobjid
        FROM pg_class l JOIN pg_rewrite r ON ev_class = l.oid JOIN ONLY pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, l.tableoid)
        WHERE relnamespace = 'tine_rows'::regnamespace AND relname ~ '^l\d+$' AND refobjid <> l.oid
          AND to_regproc('tine_rows.record' || substr(relname, 2)) IS NOT NULL
    LOOP
        PERFORM tine.watch(t, leaf) FROM unnest(tine.leaves(t.relation)) leaf;
    END LOOP;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine.when_upgraded() RETURNS bool
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF NOT tine.managed() AND tine.upgrading() THEN
        RETURN tine.watch_again();
    END IF;
    RETURN true;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tine FROM PUBLIC;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_conceal') THEN
        CREATE TABLE tine.upgrades (never bool);
        CREATE INDEX ON tine.upgrades (never) WHERE tine.when_upgraded();
        PERFORM tine.add_event_trigger('tine_conceal', 'ddl_command_end', 'tine.keep_concealed');
        PERFORM tine.add_event_trigger('tine_conceal_drop', 'sql_drop', 'tine.keep_concealed');
    END IF;
END $$;

SELECT tine.conceal();
