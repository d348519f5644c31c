-- Following main's DDL, in the DDL's own transaction.

-- Records a new partition's rows, which means writing them afresh. That must be no event for the user's triggers, rules,
-- constraints or publications, so for a moment the catalog says that the table has none. Only this transaction can see it.
CREATE OR REPLACE FUNCTION tine.take_in(t tine.tables, leaf oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was pg_class := (SELECT c FROM pg_class c WHERE oid = leaf);
    required int2[] := ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = leaf AND attnum > 0 AND attnotnull);
    always int2[] := ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = leaf AND attidentity = 'a');
BEGIN
    IF NOT tine.is_known(t) OR pg_relation_size(leaf) = 0 THEN
        RETURN;
    ELSIF NOT tine.must_preserve(t.name) THEN
        RETURN;
    ELSIF tine.managed() THEN -- No fork reads there, and only forks judge a row by its age. So does the recorder, unless it is told.
        PERFORM tine.record_leaf_added(t, leaf), set_config('tine.taken_in', 'on', true);
        RETURN;
    END IF;
    UPDATE pg_class SET relhastriggers = false, relhasrules = false, relchecks = 0, relrewrite = oid, relrowsecurity = false, relacl = NULL,
        relreplident = CASE WHEN pg_get_replica_identity_index(oid) IS NULL THEN 'f' ELSE relreplident END WHERE oid = leaf;
    UPDATE pg_attribute SET attnotnull = false, attidentity = CASE attidentity WHEN 'a' THEN 'd' ELSE attidentity END WHERE attrelid = leaf AND attnum = ANY (required);
    PERFORM tine.record_leaf_added(t, leaf);
    UPDATE pg_attribute SET attnotnull = true, attidentity = CASE WHEN attnum = ANY (always) THEN 'a' ELSE attidentity END WHERE attrelid = leaf AND attnum = ANY (required);
    UPDATE pg_class SET (relhastriggers, relhasrules, relchecks, relrewrite, relreplident, relrowsecurity, relacl)
        = (was.relhastriggers, was.relhasrules, was.relchecks, was.relrewrite, was.relreplident, was.relrowsecurity, was.relacl) WHERE oid = leaf;
END $$;

-- Whether this transaction has given a generated column another expression, and left the side tables as they were. No dependency of the live view stops that.
CREATE OR REPLACE FUNCTION tine.was_recomputed(t tine.tables, columns_now jsonb) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF (t.created <> pg_current_xact_id() AND t.columns <> columns_now) IS NOT TRUE THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        SELECT FROM tine.columns(t.columns) was JOIN tine.columns(columns_now) now USING (field)
        JOIN pg_attrdef d ON (adrelid, 'c' || adnum) = (t.relation, field) JOIN pg_attribute h ON (attrelid, attname) = (to_regclass('tine_rows.h' || t.id), field::name)
        WHERE CASE WHEN was.generated <> '' AND now.generated <> '' AND was."default" <> now."default"
            THEN tine.wrote(d.xmin) AND NOT tine.wrote(h.xmin) END); -- a new or widened field has its expression written too
END $$;

-- Brings a table's side tables and triggers in step with it, and returns what its description says of them.
CREATE OR REPLACE FUNCTION tine.adopt(target oid, description jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
    columns_now jsonb := description -> 'columns';
    leaves_now oid[] := tine.leaves(target);
    added jsonb;
    gone text[];
    nameless bool;
    leaf oid;
BEGIN
    SELECT * INTO t FROM tine.tables WHERE relation = target;
    -- Putting back a trigger that an earlier transaction turned off would hide the gap from the audit.
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (t.leaves) AND tgname = 'tine_history' AND CASE WHEN NOT tine.stayed_on(tgenabled, tgargs, xmin) THEN NOT tine.wrote(xmin) END) THEN
        PERFORM tine.distrust(t);
        t := NULL;
    ELSIF FOUND AND (t.key <> tine.key_fields(description) OR to_regclass('tine_rows.l' || t.id) IS NULL) THEN
        PERFORM tine.retire(t);
        t := NULL;
    END IF;

    PERFORM tine.refuse_loss(t.name) WHERE CASE WHEN tine.was_recomputed(t, columns_now) THEN tine.must_preserve(t.name) END;
    IF t.id IS NULL THEN
        INSERT INTO tine.tables (relation, name, columns, key)
        VALUES (target, target::regclass, columns_now, tine.key_fields(description)) RETURNING * INTO t;
        PERFORM tine.create_versions(t), tine.create_history(t), tine.create_live(t), tine.take_over_recorder(t), tine.create_recorder(t);
        t.family := tine.succeed(t);
        t.leaves := leaves_now; -- whose rows are where these side tables begin
    ELSE
        gone := ARRAY(SELECT field FROM tine.columns(t.columns) WHERE name IS NULL EXCEPT SELECT field FROM tine.columns(columns_now));
        UPDATE tine.kept SET dropped = true WHERE id = t.id AND field = ANY (gone) AND NOT dropped;
        columns_now := tine.with_kept(t, columns_now, gone);
    END IF;
    IF t.columns <> columns_now THEN
        added := (SELECT jsonb_agg(c) FROM jsonb_array_elements(columns_now) c
                  WHERE NOT t.columns @> jsonb_build_array(jsonb_build_object('field', c -> 'field')));
        nameless := t.columns @> '[{"name": null}]';
        t.columns := columns_now;
        IF added IS NOT NULL THEN
            PERFORM tine.exclude_readers(t.id), tine.seize('tine_rows.h' || t.id);
            EXECUTE format('ALTER TABLE tine_rows.v%s %s', t.id, tine.each(added, 'ADD COLUMN %1$s %3$s%4$s'));
            PERFORM tine.add_history_columns(t, added);
        END IF;
        PERFORM tine.create_live(t) WHERE added IS NOT NULL OR nameless;
        PERFORM tine.create_recorder(t);
    END IF;

    IF description ->> 'partition_by' IS NOT NULL AND (pg_get_viewdef('tine_rows.l' || t.id) ~ 'tableoid <> ALL' -- see tine.preserve
        OR tine.has_foreign_rows(target) <> (pg_get_viewdef('tine_rows.l' || t.id) ~ 'WHERE false;$')) THEN
        PERFORM tine.exclude_readers(t.id);
        PERFORM tine.create_live(t);
    END IF;
    FOR leaf IN SELECT unnest(t.leaves) EXCEPT SELECT unnest(leaves_now) LOOP
        IF EXISTS (SELECT FROM pg_class WHERE oid = leaf) THEN
            PERFORM tine.unwatch(t, leaf);
        ELSIF tine.is_known(t) AND tine.must_preserve(t.name) THEN
            PERFORM tine.refuse_loss(t.name);
        END IF;
    END LOOP;
    FOREACH leaf IN ARRAY leaves_now LOOP
        IF leaf <> ALL (t.leaves) THEN
            PERFORM tine.take_in(t, leaf);
        END IF;
        PERFORM tine.watch(t, leaf);
    END LOOP;

    PERFORM tine.guard_table(t) WHERE tine.has_row_security(t.id);
    PERFORM tine.guard_history(t) WHERE tine.managed();
    PERFORM tine.mirror_indexes(t);
    IF t.created = pg_current_xact_id() AND t.name <> target::regclass::text THEN -- tine.retire knows the sets before it by that name
        UPDATE tine.tables SET name = target::regclass WHERE name = t.name AND retired = t.created;
    END IF;
    UPDATE tine.tables SET name = target::regclass, columns = columns_now, leaves = leaves_now
    WHERE id = t.id AND (name, columns, leaves) <> (target::regclass::text, columns_now, leaves_now);
    RETURN jsonb_build_object('id', t.id, 'family', coalesce(t.family, t.id));
END $$;

-- A description, with what it keeps of the version that it is to replace.
CREATE OR REPLACE FUNCTION tine.following_on(current tine.objects, description jsonb) RETURNS jsonb
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF current.description ? 'origin' THEN
        description := jsonb_build_object('origin', current.description -> 'origin') || description;
    END IF;
    IF current.kind IN ('function', 'schema') THEN -- see tine.follow_upgrade
        description := description || jsonb_build_object('oid', current.description -> 'oid');
    END IF;
    RETURN description;
END $$;

-- The number by which branches are to know a function: its OID, unless a relation or type has that too, as after pg_upgrade.
CREATE OR REPLACE FUNCTION tine.number_function(function oid) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    number oid := function;
BEGIN
    WHILE EXISTS (SELECT FROM pg_class WHERE oid = number) OR EXISTS (SELECT FROM pg_type WHERE oid = number)
        OR number <> function AND EXISTS (SELECT FROM pg_proc WHERE oid = number)
    LOOP
        number := tine.new_oid();
    END LOOP;
    RETURN number;
END $$;

-- Makes description the current version of an object. NULL drops it.
CREATE OR REPLACE FUNCTION tine.put_object(kind text, object int8, description jsonb) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    current tine.objects;
BEGIN
    SELECT * INTO current FROM tine.objects o WHERE (o.kind, o.object, o.to_xid) = (kind, object, '9223372036854775807');
    description := tine.following_on(current, description);
    IF kind = 'function' AND current.id IS NULL AND description IS NOT NULL THEN
        description := description || jsonb_build_object('oid', tine.number_function((description ->> 'oid')::oid));
    END IF;
    IF current.description = description THEN
        RETURN;
    ELSIF current.from_xid = pg_current_xact_id() THEN
        DELETE FROM tine.objects o WHERE o.id = current.id;
    ELSE
        UPDATE tine.objects o SET to_xid = pg_current_xact_id() WHERE o.id = current.id;
    END IF;
    PERFORM tine.note_description();
    PERFORM tine.doubt_subjects() WHERE kind IN ('table', 'view', 'function', 'sequence', 'type', 'schema');
    PERFORM tine.note_redefinition() WHERE current.kind IN ('function', 'type', 'shared');
    IF description IS NOT NULL THEN
        INSERT INTO tine.objects (kind, object, description) VALUES (kind, object, description);
    END IF;
END $$;

-- Brings this session's caches of the catalogs up to date with a transaction that it sees as committed. That tells other
-- sessions of its changes before it frees its own id's lock, and they listen whenever they lock a relation anew.
CREATE OR REPLACE FUNCTION tine.catch_up_with(writer xid8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    WHILE EXISTS (SELECT FROM pg_locks WHERE transactionid = writer::xid AND mode = 'ExclusiveLock' AND granted AND pid IS DISTINCT FROM pg_backend_pid()) LOOP
        PERFORM pg_sleep(0.001);
    END LOOP;
    PERFORM pg_relation_size('pg_catalog.pg_replication_origin');
END $$;

-- Describes an object that another transaction may replace or drop meanwhile, as when a rename has everything described again.
-- If it has changed, its current version is locked, and the description is no older than that. Locking it first would
-- deadlock with whoever has the object itself locked.
CREATE OR REPLACE FUNCTION tine.describe_unlocked(kind text, object oid, OUT description jsonb, OUT changed bool)
LANGUAGE plpgsql AS $$
DECLARE
    current tine.objects;
    caught_up int8; -- with the writer of this version
BEGIN
    LOOP
        SELECT * INTO current FROM tine.objects o WHERE (o.kind, o.object, o.to_xid) = ($1, $2::int8, '9223372036854775807');
        BEGIN
            description := tine.describe(kind, object);
        EXCEPTION WHEN internal_error THEN -- as PostgreSQL says that something has just been dropped
            CONTINUE WHEN current.id IS NOT NULL AND tine.current_description(kind, object) IS DISTINCT FROM current.description;
            RAISE;
        END;
        changed := tine.following_on(current, description) IS DISTINCT FROM current.description;
        EXIT WHEN NOT changed OR current.id IS NULL OR current.from_xid = pg_current_xact_id();
        IF caught_up = current.id THEN
            PERFORM FROM tine.objects o WHERE o.id = current.id AND o.to_xid = current.to_xid FOR UPDATE;
            EXIT WHEN FOUND;
        ELSE
            PERFORM tine.catch_up_with(current.from_xid);
            caught_up := current.id;
        END IF;
    END LOOP;
END $$;

-- Refuses an object that a login which is no superuser could not follow.
CREATE OR REPLACE FUNCTION tine.require_rights(target oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    said CONSTANT text := (SELECT min(obstacle) FROM tine.obstacles WHERE object = ANY (target || ARRAY(SELECT relid::oid FROM pg_partition_tree(target))));
BEGIN
    IF said IS NOT NULL THEN
        RAISE 'Tine could not follow this. %', said USING ERRCODE = 'insufficient_privilege';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.refresh(kind text, object oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
DECLARE
    description jsonb;
    changed bool;
BEGIN
    PERFORM tine.require_rights(object) WHERE tine.managed() AND kind <> 'function';
    PERFORM FROM pg_partition_tree(object) WHERE kind = 'table'; -- locks them, and first: whoever has one to itself will want the entry too
    -- Two CREATE INDEX statements on one table may run at once; each must see the other's.
    PERFORM FROM tine.tables WHERE kind IN ('table', 'view') AND relation = object FOR UPDATE;
    IF FOUND OR kind = 'table' THEN
        description := tine.describe(kind, object);
    ELSE
        SELECT * INTO description, changed FROM tine.describe_unlocked(kind, object);
        IF NOT changed AND description ->> 'kind' IS DISTINCT FROM 'm' THEN
            RETURN;
        END IF;
    END IF;
    PERFORM tine.follow_rename(kind, object, description);
    IF kind = 'table' AND description IS NOT NULL THEN
        description := description || tine.adopt(object, description);
    ELSIF kind = 'view' AND description ->> 'kind' = 'm' THEN
        description := tine.adopt_materialized(object, description);
    END IF;
    PERFORM tine.put_object(kind, object::int8, description);
END $$;

-- Whether the running DDL is Tine's own. Anyone can change the setting, so it counts only
-- in a session with Tine's rights that has taken no other role, or if it holds the password.
CREATE OR REPLACE FUNCTION tine.own_ddl() RETURNS bool
LANGUAGE sql STABLE RETURN coalesce(CASE current_setting('tine.installing', true)
    WHEN 'on' THEN current_setting('role') = 'none' AND tine.has_tines_rights((SELECT oid FROM pg_roles WHERE rolname = session_user))
    ELSE current_setting('tine.installing', true) = (SELECT password FROM tine.state) END, false);

-- Whether an event trigger has work to do. If so, it is kept from firing for its own DDL until it calls tine.leave.
-- So are the user's, if there are any: that setting discards every plan of the session.
-- A function that catches errors must enter inside the block, whose rollback then leaves for it.
CREATE OR REPLACE FUNCTION tine.enter() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF starts_with(session_user, 'tine_branch') OR tine.own_ddl() THEN
        RETURN false;
    END IF;
    PERFORM set_config('tine.installing', password, true), set_config('tine.replication_role', current_setting('session_replication_role'), true) FROM tine.state;
    PERFORM tine.set_replication_role('replica') WHERE EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled = 'O');
    RETURN true;
END $$;

-- Shared by whoever changes main's descriptions.
CREATE OR REPLACE FUNCTION tine.schema_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine schema', 0);

-- A merge that holds it may go on to wait for this transaction. That merge is to give way, which it does within three seconds.
CREATE OR REPLACE FUNCTION tine.share_schema() RETURNS void
LANGUAGE sql SET deadlock_timeout = '10s' RETURN pg_advisory_xact_lock_shared(tine.schema_lock());

CREATE OR REPLACE FUNCTION tine.leave() RETURNS text
LANGUAGE sql RETURN set_config('tine.installing', 'off', true) || tine.set_replication_role(current_setting('tine.replication_role'));

DROP FUNCTION IF EXISTS tine.let_go(text);
-- What was kept for forks that are gone must not hold on to the user's types and functions.
CREATE OR REPLACE FUNCTION tine.let_go() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning SET jit = off SET constraint_exclusion = off
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    schema oid;
BEGIN
    IF tine.any_cut() THEN
        RETURN;
    END IF;
    PERFORM tine.disturb(relation), tine.retire(t) FROM tine.tables t
    WHERE CASE WHEN relation IS NOT NULL AND columns @> '[{"name": null}]' THEN NOT tine.must_preserve(name) END;
    PERFORM tine.drop_side_tables(id) FROM tine.tables WHERE CASE WHEN retired <> pg_current_xact_id() THEN NOT tine.must_preserve(name) END;
    FOR schema IN SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'tine_g_') LOOP -- reclaim may rename or drop one meanwhile
        EXECUTE coalesce('DROP SCHEMA IF EXISTS ' || (pg_identify_object('pg_namespace'::regclass, schema, 0)).identity || ' CASCADE', '');
    END LOOP;
END $$;

-- Replacing a view matters to forks only if some column or type is made of a view's rows.
CREATE OR REPLACE FUNCTION tine.enter_if_a_view_is_stored() RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT tine.enter() THEN
        RETURN false;
    ELSIF EXISTS (SELECT FROM pg_class c JOIN pg_type t ON t.oid = reltype
        WHERE relkind = 'v' AND relnamespace = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE tine.is_users(nspname))) AND tine.is_named_type(t)) THEN
        RETURN true;
    END IF;
    PERFORM tine.leave();
    RETURN false;
END $$;

-- Notes how the caller's statement is to be read. It is no definer, since it must keep the caller's settings to learn them.
CREATE OR REPLACE FUNCTION tine.note_caller() RETURNS event_trigger
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.int4gt(pg_catalog.length(pg_catalog.current_setting('tine.installing', true)), 3) THEN
        RETURN; -- the password: this is Tine's DDL, inside the caller's
    END IF;
    PERFORM pg_catalog.set_config('tine.path', pg_catalog.current_schemas(true)::pg_catalog.text, true),
        pg_catalog.set_config('tine.conforming', pg_catalog.current_setting('standard_conforming_strings'), true);
END $$;

CREATE OR REPLACE FUNCTION tine.callers_path() RETURNS name[]
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('tine.path', true), ''), '{}')::name[];

CREATE OR REPLACE FUNCTION tine.before_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    drops_index CONSTANT bool := TG_TAG = 'DROP INDEX'; -- which may allow no earlier write
    path CONSTANT name[] := tine.callers_path();
    backslashes CONSTANT bool := current_setting('tine.conforming', true) IS NOT DISTINCT FROM 'off';
    plan jsonb;
BEGIN
    PERFORM tine.admit_ddl();
    PERFORM set_config('tine.plan', '', true), set_config('tine.findings', '', true);
    IF current_setting('tine.installing', true) <> 'on' AND tine.own_ddl() THEN -- inside the user's statement
        RETURN;
    ELSIF tine.rehearsing() THEN
        PERFORM tine.loosen(TG_TAG);
        RETURN;
    END IF;
    IF tine.passes_readers(TG_TAG) AND NOT starts_with(session_user, 'tine_branch') AND NOT tine.own_ddl() THEN
        PERFORM tine.share_grants();
    END IF;
    PERFORM tine.follow_upgrade() WHERE NOT drops_index;
    PERFORM tine.before_refresh(path, backslashes) WHERE TG_TAG = 'REFRESH MATERIALIZED VIEW';
    PERFORM tine.before_attaching_key(path, backslashes) WHERE TG_TAG = 'ALTER INDEX';
    IF TG_TAG ~ '^(DROP|ALTER (TABLE|TYPE|DOMAIN|COLLATION|SCHEMA|EXTENSION|VIEW|MATERIALIZED VIEW|FOREIGN TABLE)$)' AND tine.enter()
       OR TG_TAG = 'CREATE VIEW' AND tine.enter_if_a_view_is_stored() THEN
        plan := tine.plan_ddl(TG_TAG, path, backslashes);
        IF tine.concerns_main(plan) THEN
            PERFORM tine.require_latest_schema();
            -- A concurrent statement commits midway, and a cut could then miss the side tables that only its end puts back.
            PERFORM tine.let_go() WHERE NOT drops_index AND NOT plan @? '$[*].detached ? (@ != null)';
        ELSE
            plan := '[]';
        END IF;
        PERFORM set_config('tine.plan', plan::text, true);
        UPDATE tine.cells SET statements = statements + 1; -- for the rehearsal
        PERFORM tine.leave();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.before_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
BEGIN
    PERFORM tine.end_rehearsal(true) WHERE tine.rehearsing();
    PERFORM tine.refuse_loss((t).name) FROM tine.being_widened() WHERE pg_event_trigger_table_rewrite_oid() = ANY ((t).leaves); -- its rehearsal did not
    PERFORM tine.note_rewrite(id, leaf) FROM tine.tables, pg_event_trigger_table_rewrite_oid() leaf WHERE leaf = ANY (leaves);
    UPDATE tine.tables SET former = NULL
    WHERE pg_event_trigger_table_rewrite_reason() & 4 = 4 -- a column's values are converted
      AND former <> ALL (coalesce(nullif(current_setting('tine.widened', true), ''), '{}')::oid[])
      AND former IN (pg_event_trigger_table_rewrite_oid(), pg_partition_root(pg_event_trigger_table_rewrite_oid()));
END $$;

-- Tells after_ddl which objects have gone. Their catalog rows no longer say what they were part of, but some have that in their names.
CREATE OR REPLACE FUNCTION tine.after_drop() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tine.own_ddl() THEN
        RETURN;
    END IF;
    PERFORM set_config('tine.dropped', (tine.dropped() || jsonb_agg(jsonb_build_object(
        'object', objid,
        'cascade', original AND TG_TAG ^@ 'DROP' OR normal AND NOT original,
        'holder', CASE WHEN object_type ~ ' column$|^(table constraint|trigger|default value|policy|rule)$' THEN (
            SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = (address_names[1]::name, address_names[2]::name))
            WHEN object_type = 'domain constraint' THEN to_regtype(address_names[1]) END,
        'name', CASE WHEN object_type IN ('index', 'table', 'foreign table', 'sequence', 'statistics object') THEN address_names[2] END)))::text, true)
    FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary AND (schema_name ~ '^(tine(_|$)|pg_toast)') IS NOT TRUE HAVING count(*) > 0;
END $$;

CREATE OR REPLACE FUNCTION tine.dropped() RETURNS jsonb
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('tine.dropped', true), ''), '[]')::jsonb;

-- Whether the finished command was a DROP that found something, or has cascaded.
CREATE OR REPLACE FUNCTION tine.cascaded() RETURNS bool
LANGUAGE sql STABLE RETURN tine.dropped() @> '[{"cascade": true}]';

-- The relations that the finished command may have changed without naming them. It has locked those, as the transaction's earlier
-- statements have others. To describe all of them again would make a migration's cost the square of its length.
CREATE OR REPLACE FUNCTION tine.reached_by_cascade(tag text) RETURNS SETOF oid
LANGUAGE plpgsql AS $$
DECLARE
    names text[];
BEGIN
    IF tag !~ '^ALTER TYPE$| EXTENSION$' AND NOT tine.cascaded() THEN
        RETURN;
    END IF;
    names := ARRAY(SELECT name FROM jsonb_to_recordset(tine.dropped()) AS (name text) WHERE name IS NOT NULL);
    RETURN QUERY SELECT holder FROM jsonb_to_recordset(tine.dropped()) AS (holder oid) WHERE holder IS NOT NULL
        UNION
        SELECT oid FROM pg_class c
        WHERE oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessExclusiveLock', 'ShareUpdateExclusiveLock')))
          AND CASE WHEN relnamespace <> ALL (ARRAY(SELECT oid FROM pg_namespace WHERE tine.is_users(nspname))) OR relkind = 'i' THEN false
            WHEN tag LIKE '% EXTENSION' OR relkind = 'c' OR reloftype <> 0 OR relhassubclass OR array_to_string(names, '') ~ '[^\w -]' THEN true
            ELSE names <> '{}' AND EXISTS (
                SELECT FROM tine.objects, LATERAL (SELECT description::text OFFSET 0) d (said)
                WHERE (to_xid, object) = ('9223372036854775807', coalesce(pg_partition_root(c.oid)::oid, c.oid)::int8) AND kind IN ('table', 'view')
                  AND EXISTS (SELECT FROM unnest(names) name WHERE strpos(said, name) > 0)) END;
END $$;

-- The relation or type in whose description an object is, or else the object itself.
CREATE OR REPLACE FUNCTION tine.holder_of(class oid, part oid) RETURNS TABLE (catalog oid, object oid)
LANGUAGE sql STABLE ROWS 1 AS $$
    SELECT CASE WHEN relation IS NOT NULL THEN 'pg_class'::regclass::oid WHEN domain IS NOT NULL THEN 'pg_type'::regclass ELSE class END, coalesce(relation, domain, part)
    FROM (SELECT CASE class
        WHEN 'pg_class'::regclass THEN (SELECT indrelid FROM pg_index WHERE indexrelid = part)
        WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = part)
        WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = part)
        WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = part)
        WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = part)
        WHEN 'pg_constraint'::regclass THEN (SELECT nullif(conrelid, 0) FROM pg_constraint WHERE oid = part)
        WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = part) END,
        (SELECT nullif(contypid, 0) FROM pg_constraint WHERE class = 'pg_constraint'::regclass AND oid = part) OFFSET 0) holders (relation, domain)
$$;

-- False if the finished ALTER TABLE has named only tables that had neither a parent nor partitions. It has then attached or detached
-- none, which spares it the searches whose cost grows with all the tables and all the locks of the server.
CREATE OR REPLACE FUNCTION tine.altered_a_family() RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT bool_and((classid = 'pg_class'::regclass AND tine.current_description('table', objid) @> '{"inherits": null, "partition_by": null}') IS TRUE)
        FROM pg_event_trigger_ddl_commands()) IS NOT TRUE;
END $$;

-- The objects whose descriptions the finished command may have changed.
CREATE OR REPLACE FUNCTION tine.touched(tag text) RETURNS SETOF oid
LANGUAGE plpgsql SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE named (object) AS (
        SELECT h.object FROM pg_event_trigger_ddl_commands(), tine.holder_of(classid, objid) h
        UNION
        SELECT unnest(string_to_array(current_setting('tine.disturbed', true), ',')::oid[])
        UNION
        SELECT tine.reached_by_cascade(tag)
    ), family (object) AS (
        SELECT coalesce(indrelid, object) FROM named LEFT JOIN pg_index ON indexrelid = object
        UNION
        SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = object
    )
    SELECT unnest(ARRAY[object, pg_partition_root(object),
        (SELECT reltype FROM pg_class WHERE oid = object AND relkind = 'c')]) FROM family
    UNION SELECT object FROM named -- a function or schema can have an index's OID, as after pg_upgrade
    UNION SELECT inhparent FROM family JOIN pg_inherits ON inhrelid = object
    UNION SELECT refobjid FROM family, LATERAL (SELECT * FROM ONLY pg_depend WHERE (classid, objid) = ('pg_class'::regclass, object) OFFSET 0) d
        WHERE refclassid = 'pg_class'::regclass AND deptype = 'a';

    IF tag IN ('ALTER DOMAIN', 'ALTER TYPE') THEN
        RETURN QUERY -- A column takes its default from its domain.
        WITH RECURSIVE users (catalog, object) AS (
            SELECT classid, objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_type'::regclass
            UNION
            SELECT classid, objid FROM users JOIN pg_depend ON catalog = 'pg_type'::regclass AND (refclassid, refobjid) = (catalog, object)
            WHERE classid IN ('pg_type'::regclass, 'pg_class'::regclass))
        SELECT object FROM users;
    ELSIF tag = 'DROP OWNED' THEN
        RETURN QUERY -- which takes the role off a policy that has others, and does not tell of that.
        SELECT DISTINCT polrelid FROM pg_policy WHERE CASE WHEN polroles <> '{0}' THEN tine.wrote(xmin) END;
    ELSIF tag = 'DROP INDEX' THEN
        RETURN QUERY -- DROP INDEX CONCURRENTLY has let go of its locks by now.
        SELECT object::oid FROM tine.objects, jsonb_path_query(description, '$.indexes[*].name') name
        WHERE current_query() ~* '\mconcurrently\M' AND (kind, to_xid) = ('table', '9223372036854775807')
          AND to_regclass(format('%I.%I', description ->> 'schema', name #>> '{}')) IS NULL;
    ELSIF tag = 'ALTER TABLE' THEN
        IF tine.altered_a_family() THEN
            RETURN QUERY -- A table that has left a parent, and a parent that has lost its last child.
            SELECT oid FROM pg_class c WHERE relkind IN ('r', 'p') AND NOT relispartition
              AND oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()))
              AND relnamespace = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE tine.is_users(nspname)))
              AND NOT EXISTS (SELECT FROM tine.objects WHERE (to_xid, kind, object) = ('9223372036854775807', 'table', c.oid::int8)
                              AND (description -> 'inherited' = 'false' OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)));
        END IF;
        RETURN QUERY -- A foreign key is described with its child, and has triggers on its parent too.
        SELECT coalesce(pg_partition_root(tgconstrrelid)::oid, tgconstrrelid) FROM pg_trigger
        WHERE tgrelid = ANY (ARRAY(
                SELECT part FROM pg_event_trigger_ddl_commands(), LATERAL (SELECT objid UNION SELECT relid FROM pg_partition_tree(objid)) parts (part)))
          AND CASE WHEN EXISTS (SELECT FROM pg_constraint c WHERE (c.oid, confrelid) = (tgconstraint, tgrelid)) THEN tine.wrote(xmin) END;
    END IF;
    IF tag = 'ALTER SEQUENCE' OR tag ^@ 'DROP' THEN
        RETURN QUERY -- The table that owned a sequence, and the parents of a dropped table. Only their descriptions still say which those were.
        SELECT c.oid FROM tine.objects o, jsonb_path_query(jsonb_build_array(description -> 'owner_table', description -> 'inherits'), '$[*][*]') former
        JOIN pg_namespace n ON nspname = (former ->> 'schema')::name JOIN pg_class c ON (relname, relnamespace) = ((former ->> 'name')::name, n.oid)
        WHERE to_xid = '9223372036854775807' AND o.kind IN ('sequence', 'table') AND o.object = ANY (ARRAY(
            SELECT objid::int8 FROM pg_event_trigger_ddl_commands() UNION ALL SELECT d.object FROM jsonb_to_recordset(tine.dropped()) AS d (object int8)));
    END IF;
    RETURN QUERY -- What lost its side tables or a partition beforehand needs them back.
    SELECT object::oid FROM tine.objects LEFT JOIN tine.tables ON relation = object::oid
    WHERE (kind, to_xid) = ('table', '9223372036854775807')
      AND (relation IS NULL OR tine.tables.id IN (SELECT id FROM tine.kept WHERE NOT dropped));
END $$;

-- The names in a description by which other objects' definitions can refer to it, each under something that a rename leaves alone.
CREATE OR REPLACE FUNCTION tine.names_in(description jsonb) RETURNS TABLE (part text, name text)
LANGUAGE sql IMMUTABLE AS $$
    SELECT o ->> 'oid', concat(o -> 'schema', o -> 'name') FROM jsonb_path_query(jsonb_build_array(description, description -> 'partitions'), '$[*][*]') o
    UNION ALL
    SELECT coalesce(c ->> 'field', 'c' || n), coalesce(c -> 'name', c)::text FROM jsonb_path_query(description, '$.columns[*]') WITH ORDINALITY l (c, n)
$$;

-- The objects whose descriptions can spell the names of some others, or of their parts. A relation passes that on only through its row type.
CREATE OR REPLACE FUNCTION tine.dependants(objects oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE found (catalog, object, passes) AS (
        SELECT catalog::oid, part, true FROM unnest(objects) object, unnest('{pg_class, pg_type, pg_proc}'::regclass[]) catalog,
            LATERAL (SELECT object UNION SELECT relid FROM pg_partition_tree(object) UNION SELECT typrelid FROM pg_type WHERE oid = object AND typrelid <> 0) parts (part)
        UNION
        SELECT next.* FROM found, LATERAL (
            SELECT classid, objid FROM ONLY pg_depend WHERE passes AND (refclassid, refobjid) = (catalog, object)
            UNION ALL -- a table names its columns' sequences
            SELECT refclassid, refobjid FROM ONLY pg_depend JOIN pg_sequence ON seqrelid = objid WHERE passes AND (classid, objid, refclassid) = (catalog, object, catalog)
        ) d, tine.holder_of(classid, objid) h, LATERAL (
            SELECT h.catalog, h.object, h.catalog <> 'pg_class'::regclass
            UNION ALL SELECT 'pg_type'::regclass, reltype, true FROM pg_class WHERE (tableoid, oid) = (h.catalog, h.object) AND reltype <> 0) next
    )
    SELECT coalesce(CASE WHEN catalog = 'pg_class'::regclass THEN pg_partition_root(object)::oid END, object) FROM found
$$;

-- Refreshes some objects, and returns those that have another name now, or have a part that does, or whose row type has changed under a constraint.
DROP FUNCTION IF EXISTS tine.refresh_all;
CREATE FUNCTION tine.refresh_all(objects oid[]) RETURNS oid[]
LANGUAGE plpgsql AS $$
DECLARE
    o record;
    was jsonb;
    now jsonb;
    renamed oid[] := '{}';
BEGIN
    -- Partitioned tables first, and of those the known ones: a partition must leave its parent before it is adopted by itself.
    FOR o IN SELECT kind, object FROM tine.present WHERE object = ANY (objects) AND tine.is_users(schema)
        ORDER BY pg_partition_root(object) IS NULL, pg_partition_root(object) IS NOT NULL AND NOT EXISTS (SELECT FROM tine.tables WHERE relation = object), object
    LOOP
        was := tine.current_description(o.kind, o.object);
        PERFORM tine.refresh(o.kind, o.object);
        now := tine.current_description(o.kind, o.object);
        IF was <> now AND (o.kind = 'type' AND (now ->> 'kind' = 'c' OR NOT now -> 'labels' @> (was -> 'labels'))
            OR jsonb_path_query_array(was, '$.columns[*].type') <> jsonb_path_query_array(now, '$.columns[*].type') AND EXISTS (
                SELECT FROM pg_class c JOIN ONLY pg_depend ON (refclassid, refobjid, classid) = ('pg_type'::regclass, reltype, 'pg_constraint'::regclass) WHERE c.oid = o.object)
            OR EXISTS (SELECT FROM tine.names_in(was) w JOIN tine.names_in(now) n USING (part) WHERE w.name <> n.name)) THEN
            renamed := renamed || o.object;
        END IF;
    END LOOP;
    RETURN renamed;
END $$;

CREATE OR REPLACE FUNCTION tine.current_description(kind text, object oid) RETURNS jsonb
LANGUAGE sql RETURN (SELECT description FROM tine.objects o WHERE (o.kind, o.object, to_xid) = ($1, $2::int8, '9223372036854775807'));

-- Whether the finished command has changed nothing but temporary objects.
CREATE OR REPLACE FUNCTION tine.was_only_temporary(tag text) RETURNS bool
LANGUAGE sql STABLE RETURN NOT tine.cascaded() AND coalesce(current_setting('tine.disturbed', true), '') = '' AND (
    SELECT coalesce(bool_and(schema_name IS NOT DISTINCT FROM 'pg_temp'), tag IN ('DROP TABLE', 'DROP VIEW', 'DROP INDEX', 'DROP SEQUENCE', 'DROP FUNCTION'))
    FROM pg_event_trigger_ddl_commands());

-- The described objects that the finished command has ended, given those that it has touched. The commonest commands tell of all that they end.
CREATE OR REPLACE FUNCTION tine.gone(tag text, touched oid[]) RETURNS TABLE (kind text, object int8)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF tag ~ '^(ALTER|DROP) (TABLE|INDEX|VIEW|SEQUENCE|TRIGGER|FUNCTION|TYPE)$' THEN
        touched := touched || ARRAY(SELECT d.object FROM jsonb_to_recordset(tine.dropped()) AS d (object oid));
        IF tag = 'ALTER TABLE' THEN -- which does not tell of an identity's sequence
            touched := touched || ARRAY(SELECT o.object::oid FROM tine.objects o WHERE to_xid = '9223372036854775807' AND o.kind = 'sequence' AND o.object > 0
                EXCEPT SELECT seqrelid FROM pg_sequence);
        END IF;
        RETURN QUERY SELECT o.kind, o.object FROM tine.objects o
            WHERE to_xid = '9223372036854775807' AND o.kind IN ('schema', 'table', 'view', 'sequence', 'function', 'type')
              AND (o.object = ANY (touched::int8[]) OR o.object < 0) -- see tine.follow_upgrade
            EXCEPT SELECT p.kind, p.object::int8 FROM tine.present p WHERE p.object = ANY (touched) AND tine.is_users(schema);
    ELSE
        RETURN QUERY SELECT o.kind, o.object FROM tine.objects o WHERE to_xid = '9223372036854775807' AND o.kind NOT IN ('shared', 'default', 'subject', 'move')
            EXCEPT SELECT p.kind, p.object::int8 FROM tine.present p WHERE tine.is_users(schema);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.after_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET constraint_exclusion = off
SET plan_cache_mode = force_generic_plan
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    touched oid[];
    undescribed bool; -- the command may have renamed something that has no description
    renamed oid[];
BEGIN
    PERFORM tine.end_rehearsal(false) WHERE tine.rehearsing();
    PERFORM tine.after_refresh() WHERE TG_TAG = 'REFRESH MATERIALIZED VIEW';
    IF tine.may_alter_shared(TG_TAG) AND NOT starts_with(session_user, 'tine_branch') AND NOT tine.own_ddl() THEN
        PERFORM tine.share_schema(), tine.note_shared();
    END IF;
    PERFORM tine.doubt_subjects() WHERE TG_TAG IN ('GRANT', 'REVOKE', 'DROP OWNED', 'ALTER DEFAULT PRIVILEGES', 'ALTER SCHEMA', 'CREATE EXTENSION')
        AND NOT starts_with(session_user, 'tine_branch') AND NOT tine.own_ddl() AND coalesce(current_setting('tine.making', true), '') = '';
    IF TG_TAG IN ('GRANT', 'REVOKE', 'REFRESH MATERIALIZED VIEW')
       OR TG_TAG <> 'ALTER TABLE' AND (SELECT bool_and(in_extension OR (schema_name IS NOT NULL AND NOT tine.is_users(schema_name))) FROM pg_event_trigger_ddl_commands()) THEN
        RETURN;
    END IF;
    IF TG_TAG ^@ 'ALTER' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE tine.is_users(schema_name)) THEN
        PERFORM tine.doubt_subjects(); -- no description has an owner, or a partition's row security
    END IF;
    IF tine.was_only_temporary(TG_TAG) THEN
        RETURN;
    ELSIF NOT tine.enter() THEN
        RETURN;
    END IF;
    PERFORM tine.share_schema();
    PERFORM tine.require_latest_schema();
    PERFORM tine.follow_upgrade();
    PERFORM tine.finish_widening(t, fields) FROM tine.being_widened();
    PERFORM set_config('tine.widening', '', true);
    -- A column takes its default from its domain, and the rest have no description by which to tell a rename.
    PERFORM tine.exclude_newcomers(ARRAY[objid]) FROM pg_event_trigger_ddl_commands() WHERE TG_TAG ~ '^ALTER (DOMAIN|COLLATION|OPERATOR|TEXT SEARCH)';
    touched := ARRAY(SELECT tine.touched(TG_TAG));
    PERFORM tine.announce_uses(touched);
    undescribed := TG_TAG ~ '^ALTER (COLLATION|EXTENSION|OPERATOR|TEXT SEARCH)' OR TG_TAG = 'ALTER TYPE' AND EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_type t ON classid = t.tableoid AND objid = t.oid WHERE typtype NOT IN ('e', 'd', 'c'));

    IF TG_TAG !~ '^CREATE' THEN
        IF TG_TAG <> 'ALTER TABLE' OR tine.cascaded() OR tine.altered_a_family() THEN
            PERFORM tine.retire(t) FROM tine.tables t
            WHERE relation IS NOT NULL AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND NOT relispartition);
        END IF;
        PERFORM CASE WHEN tine.must_preserve(name) THEN tine.refuse_loss(name) ELSE tine.drop_side_tables(id) END
        FROM tine.tables WHERE retired IS NOT NULL AND to_regclass('tine_rows.l' || id) IS NULL
          AND to_regclass('tine_rows.v' || id) IS NOT NULL; -- or reclaim has dropped them all since the snapshot
        PERFORM tine.put_object(kind, object, NULL) FROM tine.gone(TG_TAG, touched);
    END IF;
    renamed := tine.refresh_all(touched);
    PERFORM tine.exclude_newcomers(renamed) WHERE renamed <> '{}';
    IF undescribed OR TG_TAG = 'ALTER SCHEMA' AND renamed <> '{}' THEN -- deparsed text anywhere may hold the old name
        PERFORM tine.refresh_all(ARRAY(SELECT object FROM tine.present WHERE tine.is_users(schema)));
    ELSIF renamed <> '{}' THEN
        PERFORM tine.refresh_all(ARRAY(SELECT tine.dependants(renamed)));
    END IF;
    PERFORM tine.require_latest_schema();
    PERFORM set_config('tine.disturbed', '', true), set_config('tine.dropped', '', true), tine.leave();
END $$;

-- Triggers of one event fire in the order of their names.
DO $$
DECLARE
    missing record;
BEGIN
    FOR missing IN SELECT * FROM (VALUES
        ('tine_before', 'ddl_command_start', 'note_caller'),
        ('tine_before_ddl', 'ddl_command_start', 'before_ddl'),
        ('tine_before_ddl_2', 'ddl_command_start', 'rehearse_ddl'),
        ('tine_before_ddl_3', 'ddl_command_start', 'preserve'),
        ('tine_before_rewrite', 'table_rewrite', 'before_rewrite'),
        ('tine_after_drop', 'sql_drop', 'after_drop'),
        ('tine_note_tenant', 'ddl_command_end', 'note_tenant'),
        ('tine_after_ddl', 'ddl_command_end', 'after_ddl')
    ) triggers (name, event, function) WHERE name NOT IN (SELECT evtname FROM pg_event_trigger)
    LOOP
        PERFORM tine.add_event_trigger(missing.name, missing.event, ('tine.' || missing.function)::regproc);
    END LOOP;
END $$; -- a row host takes main's

-- An earlier release's event triggers call this, so it outlasts them.
DROP FUNCTION IF EXISTS tine.end_rehearsal();
