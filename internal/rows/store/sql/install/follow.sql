-- Following main's DDL, in the DDL's own transaction.

-- Brings a table's side tables and triggers in step with it, and returns what its description says of them.
CREATE OR REPLACE FUNCTION tine.adopt(target oid, description jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
    columns_now jsonb := description -> 'columns';
    leaves_now oid[] := tine.leaves(target);
    added text;
    gone text[];
    nameless bool;
    leaf oid;
BEGIN
    SELECT * INTO t FROM tine.tables WHERE relation = target;
    IF FOUND AND (t.key <> tine.key_fields(description) OR to_regclass('tine_rows.l' || t.id) IS NULL) THEN
        PERFORM tine.retire(t);
        t := NULL;
    END IF;

    IF t.id IS NULL THEN
        INSERT INTO tine.tables (relation, name, columns, key)
        VALUES (target, target::regclass, columns_now, tine.key_fields(description)) RETURNING * INTO t;
        PERFORM tine.create_versions(t), tine.create_history(t), tine.create_live(t), tine.create_recorder(t);
        t.family := tine.succeed(t);
    ELSE
        gone := ARRAY(SELECT field FROM tine.columns(t.columns) WHERE name IS NULL EXCEPT SELECT field FROM tine.columns(columns_now));
        UPDATE tine.kept SET dropped = true WHERE id = t.id AND field = ANY (gone) AND NOT dropped;
        columns_now := tine.with_kept(t, columns_now, gone);
    END IF;
    IF t.columns <> columns_now THEN
        added := tine.each((SELECT jsonb_agg(c) FROM jsonb_array_elements(columns_now) c
                            WHERE NOT t.columns @> jsonb_build_array(jsonb_build_object('field', c -> 'field'))),
                           'ADD COLUMN %1$s %3$s%4$s');
        nameless := t.columns @> '[{"name": null}]';
        t.columns := columns_now;
        IF added IS NOT NULL THEN
            EXECUTE format('ALTER TABLE tine_rows.h%1$s %2$s; ALTER TABLE tine_rows.v%1$s %2$s', t.id, added);
        END IF;
        PERFORM tine.create_live(t) WHERE added IS NOT NULL OR nameless;
        PERFORM tine.create_recorder(t);
    END IF;

    FOR leaf IN SELECT unnest(t.leaves) EXCEPT SELECT unnest(leaves_now) LOOP
        IF EXISTS (SELECT FROM pg_class WHERE oid = leaf) THEN
            PERFORM tine.unwatch(t, leaf);
        ELSIF t.created <> pg_current_xact_id() AND tine.must_preserve(t.name) THEN
            PERFORM tine.refuse_loss(t.name);
        END IF;
    END LOOP;
    FOREACH leaf IN ARRAY leaves_now LOOP
        IF (SELECT relkind FROM pg_class WHERE oid = leaf) = 'f' THEN
            RAISE 'Tine cannot version %, whose partition % is a foreign table', t.name, leaf::regclass
            USING ERRCODE = 'feature_not_supported', HINT = 'Detach the foreign partition.';
        END IF;
        IF leaf <> ALL (t.leaves) THEN
            PERFORM tine.record_leaf_added(t, leaf);
        END IF;
        PERFORM tine.watch(t, leaf);
    END LOOP;

    PERFORM tine.mirror_indexes(t);
    UPDATE tine.tables SET name = target::regclass, columns = columns_now, leaves = leaves_now
    WHERE id = t.id AND (name, columns, leaves) <> (target::regclass::text, columns_now, leaves_now);
    RETURN jsonb_build_object('id', t.id, 'family', coalesce(t.family, t.id));
END $$;

-- Makes description the current version of an object. NULL drops it.
CREATE OR REPLACE FUNCTION tine.put_object(kind text, object int8, description jsonb) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    current tine.objects;
BEGIN
    SELECT * INTO current FROM tine.objects o WHERE (o.kind, o.object, o.to_xid) = (kind, object, '9223372036854775807');
    IF current.description ? 'origin' THEN
        description := jsonb_build_object('origin', current.description -> 'origin') || description;
    END IF;
    IF kind IN ('function', 'schema') AND current.id IS NOT NULL THEN -- see tine.follow_upgrade
        description := description || jsonb_build_object('oid', current.description -> 'oid');
    END IF;
    IF current.description = description THEN
        RETURN;
    ELSIF current.from_xid = pg_current_xact_id() THEN
        DELETE FROM tine.objects o WHERE o.id = current.id;
    ELSE
        UPDATE tine.objects o SET to_xid = pg_current_xact_id() WHERE o.id = current.id;
    END IF;
    IF description IS NOT NULL THEN
        INSERT INTO tine.objects (kind, object, description) VALUES (kind, object, description);
    END IF;
END $$;

-- Earlier forks use main's own enums and composite types, by name. So those may only grow.
CREATE OR REPLACE FUNCTION tine.check_type_change(type oid, now jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was tine.objects;
BEGIN
    SELECT * INTO was FROM tine.objects WHERE (kind, object, to_xid) = ('type', type::int8, '9223372036854775807');
    IF NOT FOUND OR now ->> 'kind' = 'd' OR NOT EXISTS (
        SELECT FROM pg_depend JOIN pg_class c ON c.oid = objid JOIN tine.tables t ON relname = 'v' || t.id
        WHERE refclassid = 'pg_type'::regclass AND refobjid IN (type, (SELECT typarray FROM pg_type WHERE oid = type))
          AND relnamespace = 'tine_rows'::regnamespace AND t.created <> pg_current_xact_id()) THEN
        RETURN;
    END IF;
    IF (now -> 'schema', now -> 'name') <> (was.description -> 'schema', was.description -> 'name')
       OR NOT now -> 'labels' @> (was.description -> 'labels')
       OR now ->> 'kind' = 'c' AND now -> 'definition' <> was.description -> 'definition' THEN
        PERFORM tine.refuse_loss('type ' || type::regtype) WHERE tine.must_preserve(type::regtype::text);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.refresh(kind text, object oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
DECLARE
    description jsonb;
BEGIN
    -- Two CREATE INDEX statements on one table may run at once; each must see the other's.
    PERFORM FROM tine.tables WHERE kind = 'table' AND relation = object FOR UPDATE;
    description := tine.describe(kind, object);
    IF kind = 'type' THEN
        PERFORM tine.check_type_change(object, description);
    ELSIF kind = 'table' AND description IS NOT NULL THEN
        description := description || tine.adopt(object, description);
    END IF;
    PERFORM tine.put_object(kind, object::int8, description);
END $$;

-- Whether the running DDL is Tine's own. Anyone can change the setting, so it counts only
-- in a superuser's session that has taken no other role, or if it holds the password.
CREATE OR REPLACE FUNCTION tine.own_ddl() RETURNS bool
LANGUAGE sql STABLE RETURN coalesce(CASE current_setting('tine.installing', true)
    WHEN 'on' THEN current_setting('role') = 'none' AND (SELECT rolsuper FROM pg_roles WHERE rolname = session_user)
    ELSE current_setting('tine.installing', true) = (SELECT password FROM tine.state) END, false);

-- Whether an event trigger has work to do. If so, it is kept from firing for its own DDL until it calls tine.leave.
CREATE OR REPLACE FUNCTION tine.enter() RETURNS bool
LANGUAGE sql RETURN CASE
    WHEN starts_with(session_user, 'tine_branch') OR tine.own_ddl() THEN false
    ELSE set_config('tine.installing', (SELECT password FROM tine.state), true) <> '' END;

-- Shared by whoever changes main's descriptions.
CREATE OR REPLACE FUNCTION tine.schema_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine schema', 0);

CREATE OR REPLACE FUNCTION tine.leave() RETURNS text
LANGUAGE sql RETURN set_config('tine.installing', 'off', true);

-- Keeps what a statement is about to destroy. A wrong guess costs a needless
-- copy; a missed one is caught by the dependency of the live view, or afterwards.
CREATE OR REPLACE FUNCTION tine.prepare_for(tag text, path name[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning SET jit = off SET constraint_exclusion = off AS $$
DECLARE
    threat record;
    schema name;
BEGIN
    IF tag IN ('ALTER TABLE', 'DROP TABLE', 'DROP SCHEMA') THEN
        FOR threat IN SELECT * FROM tine.threatened(tag, path) ORDER BY dropped IS NOT NULL, pg_partition_root(threatened) <> threatened IS TRUE LOOP
            PERFORM tine.retire(t) FROM tine.tables t
            WHERE CASE WHEN relation = threat.threatened THEN threat.dropped IS NULL OR NOT tine.keep_columns(t, threat.dropped) END AND relation = threat.threatened;
            PERFORM tine.unwatch(t, threat.threatened) FROM tine.tables t WHERE tag <> 'ALTER TABLE' AND threat.threatened = ANY (leaves);
        END LOOP;
    END IF;
    IF tag = 'ALTER TABLE' AND EXISTS (SELECT FROM tine.running_statements() s WHERE s ~* '\mdetach\s+partition\s.*\sconcurrently\s*$')
       AND tine.must_preserve('a partition') THEN
        RAISE 'DETACH PARTITION CONCURRENTLY would hide rows that forks still read'
        USING ERRCODE = 'feature_not_supported', HINT = 'Leave out CONCURRENTLY.';
    END IF;
    -- What was kept for forks that are gone must not hold on to the user's types and functions.
    -- DROP INDEX CONCURRENTLY allows no earlier write.
    IF tag <> 'DROP INDEX' AND NOT tine.any_cut() THEN
        PERFORM tine.drop_side_tables(id) FROM tine.tables WHERE CASE WHEN retired <> pg_current_xact_id() THEN NOT tine.must_preserve(name) END;
        PERFORM tine.retire(t) FROM tine.tables t
        WHERE CASE WHEN relation IS NOT NULL AND columns @> '[{"name": null}]' THEN NOT tine.must_preserve(name) END;
        FOR schema IN SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'tine_g_') LOOP
            EXECUTE format('DROP SCHEMA %I CASCADE', schema);
        END LOOP;
    END IF;
END $$;

-- This one keeps the caller's search_path, to learn it, and so qualifies every name.
CREATE OR REPLACE FUNCTION tine.before_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM tine.admit_ddl();
    PERFORM tine.follow_upgrade() WHERE pg_catalog.textne(TG_TAG, 'DROP INDEX'); -- which may allow no earlier write
    IF (pg_catalog.starts_with(TG_TAG, 'DROP') OR pg_catalog.texteq(TG_TAG, 'ALTER TABLE')) AND tine.enter() THEN
        PERFORM tine.prepare_for(TG_TAG, pg_catalog.current_schemas(true));
        PERFORM tine.leave();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.before_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('tine.rewrote', 'on', true), tine.note_rewrite()
    FROM tine.tables WHERE pg_event_trigger_table_rewrite_oid() = ANY (leaves);
    UPDATE tine.tables SET former = NULL
    WHERE pg_event_trigger_table_rewrite_reason() & 4 = 4 -- a column's values are converted
      AND former <> ALL (coalesce(nullif(current_setting('tine.widened', true), ''), '{}')::oid[])
      AND former IN (pg_event_trigger_table_rewrite_oid(), pg_partition_root(pg_event_trigger_table_rewrite_oid()));
END $$;

-- The objects whose descriptions the finished command may have changed.
CREATE OR REPLACE FUNCTION tine.touched(tag text) RETURNS SETOF oid
LANGUAGE plpgsql AS $$
BEGIN
    -- Deparsed text anywhere may hold a name that changed.
    IF tag ^@ 'ALTER' AND EXISTS (SELECT FROM tine.running_statements() s WHERE s ~* '\m(rename|set\s+schema)\M') THEN
        RETURN QUERY SELECT object FROM tine.present;
    END IF;
    RETURN QUERY
    WITH RECURSIVE named (object) AS (
        SELECT CASE classid
            WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid)
            WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = objid)
            WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = objid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
            ELSE objid END
        FROM pg_event_trigger_ddl_commands()
        UNION
        -- A cascade names nothing, but locks what it changes.
        SELECT relation FROM pg_locks
        WHERE (tag ^@ 'DROP' OR tag LIKE '% EXTENSION' OR tag = 'ALTER TABLE' AND EXISTS (
                SELECT FROM tine.running_statements() s WHERE s ~* '\m(cascade|detach|inherit)\M'))
          AND pid = pg_backend_pid() AND mode IN ('AccessExclusiveLock', 'ShareUpdateExclusiveLock')
    ), family (object) AS (
        SELECT coalesce(indrelid, object) FROM named LEFT JOIN pg_index ON indexrelid = object
        UNION
        SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = object
    )
    SELECT unnest(ARRAY[object, pg_partition_root(object),
        (SELECT reltype FROM pg_class WHERE oid = object AND relkind = 'c')]) FROM family
    UNION SELECT inhparent FROM family JOIN pg_inherits ON inhrelid = object
    UNION SELECT refobjid FROM family JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = object
        AND refclassid = 'pg_class'::regclass AND deptype = 'a';

    RETURN QUERY -- DROP INDEX CONCURRENTLY has let go of its locks by now.
    SELECT object::oid FROM tine.objects, jsonb_path_query(description, '$.indexes[*].name') name
    WHERE tag = 'DROP INDEX' AND (kind, to_xid) = ('table', '9223372036854775807')
      AND to_regclass(format('%I.%I', description ->> 'schema', name #>> '{}')) IS NULL;
    RETURN QUERY -- A foreign key is described with its child, and has triggers on its parent too.
    SELECT coalesce(pg_partition_root(conrelid)::oid, conrelid) FROM pg_event_trigger_ddl_commands(), pg_constraint
    WHERE tag = 'ALTER TABLE' AND confrelid IN (SELECT objid UNION SELECT relid FROM pg_partition_tree(objid)) AND EXISTS (
        SELECT FROM pg_trigger t WHERE tgconstraint = pg_constraint.oid AND tine.wrote(t.xmin));
    RETURN QUERY -- What lost its side tables or a partition beforehand needs them back.
    SELECT object::oid FROM tine.objects LEFT JOIN tine.tables ON relation = object::oid
    WHERE (kind, to_xid) = ('table', '9223372036854775807')
      AND (relation IS NULL OR (tag ^@ 'DROP' AND description ->> 'partition_by' IS NOT NULL)
           OR tine.tables.id IN (SELECT id FROM tine.kept WHERE NOT dropped));
END $$;

CREATE OR REPLACE FUNCTION tine.after_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET constraint_exclusion = off
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    touched oid[];
BEGIN
    IF TG_TAG IN ('GRANT', 'REVOKE', 'REFRESH MATERIALIZED VIEW')
       OR TG_TAG <> 'ALTER TABLE' AND (SELECT bool_and(in_extension OR (schema_name IS NOT NULL AND NOT tine.is_users(schema_name))) FROM pg_event_trigger_ddl_commands()) THEN
        RETURN;
    END IF;
    IF NOT tine.enter() THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(tine.schema_lock());
    PERFORM tine.follow_upgrade();
    touched := ARRAY(SELECT tine.touched(TG_TAG));

    IF TG_TAG !~ '^CREATE' THEN
        PERFORM tine.retire(t) FROM tine.tables t
        WHERE relation IS NOT NULL AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND NOT relispartition);
        PERFORM tine.refuse_loss(name) FROM tine.tables WHERE retired IS NOT NULL AND to_regclass('tine_rows.l' || id) IS NULL;
        PERFORM tine.put_object(kind, object, NULL) FROM (
            SELECT kind, object FROM tine.objects WHERE to_xid = '9223372036854775807'
            EXCEPT SELECT kind, object::int8 FROM tine.present WHERE tine.is_users(schema)) gone;
    END IF;
    -- Partitioned tables first: a partition must leave its parent before it is adopted by itself.
    PERFORM tine.refresh(kind, object) FROM (
        SELECT kind, object FROM tine.present WHERE object = ANY (touched) AND tine.is_users(schema)
        ORDER BY pg_partition_root(object) IS NULL, object) changed;
    PERFORM tine.leave();
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_after_ddl') THEN
        CREATE EVENT TRIGGER tine_before_ddl ON ddl_command_start EXECUTE FUNCTION tine.before_ddl();
        CREATE EVENT TRIGGER tine_before_rewrite ON table_rewrite EXECUTE FUNCTION tine.before_rewrite();
        CREATE EVENT TRIGGER tine_after_ddl ON ddl_command_end EXECUTE FUNCTION tine.after_ddl();
        ALTER EVENT TRIGGER tine_before_ddl ENABLE ALWAYS;
        ALTER EVENT TRIGGER tine_before_rewrite ENABLE ALWAYS;
        ALTER EVENT TRIGGER tine_after_ddl ENABLE ALWAYS;
    END IF;
END $$;
