-- Comparing what Tine says of main with the catalogs. Some DDL fires no event trigger, a superuser can turn
-- them off, and an earlier release missed more. What was missed is adopted; a history with a gap is never read again.

-- Whether Tine is wholly installed, and will be until this transaction ends. An attach or detach is out of step by design.
CREATE OR REPLACE FUNCTION tine.may_audit() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT pg_try_advisory_xact_lock_shared(tine.lock_key(-1)) THEN
        RETURN false;
    END IF;
    RETURN (SELECT ready FROM tine.state);
END $$;

-- Whether every table that some side tables stand for still reports to them. It takes no lock.
-- It returns one row, since only such a function is inlined, and each round asks it of every table.
CREATE OR REPLACE FUNCTION tine.watching(t tine.tables) RETURNS TABLE (watched bool)
LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM pg_class WHERE oid = t.relation AND NOT relispartition)
    AND EXISTS (SELECT FROM pg_class WHERE relname = ('l' || t.id)::name AND relnamespace = to_regnamespace('tine_rows'))
    AND 2 * cardinality(t.leaves) = (
        SELECT count(*) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = ANY (t.leaves) AND tgname IN ('tine_history', 'tine_truncate') AND tine.stayed_on(tgenabled, tgargs, pg_trigger.xmin) AND proname = ('record' || t.id)::name)
$$;

-- Whether the history of a table can have a gap.
CREATE OR REPLACE FUNCTION tine.has_gap(t tine.tables) RETURNS bool
LANGUAGE sql STABLE RETURN (SELECT NOT watched FROM tine.watching(t))
    OR (SELECT NOT (now @> t.leaves AND now <@ t.leaves) FROM tine.leaves(t.relation) now);
DROP FUNCTION IF EXISTS tine.is_watched;

-- A fork's read does not wait for the audit. The planner calls this and leaves it out, and a change of a table's triggers has every plan made again.
-- A plan outlasts its snapshot, so a later change that this snapshot lacks counts too. A row host's copy has only what was recorded.
CREATE OR REPLACE FUNCTION tine_rows.surely_recorded(id int8) RETURNS bool
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN to_regclass('tine.following') IS NOT NULL OR NOT EXISTS (
        SELECT FROM tine.tables t, unnest(leaves) leaf WHERE t.id = $1 AND NOT EXISTS (
            SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (leaf, 'tine_history') AND tine.stayed_on(tgenabled, tgargs, xmin)
              AND CASE WHEN xmax IN ('0', xmin) THEN true ELSE NOT tine.is_superseded(xmax) END OFFSET 0));
END $$;

-- Otherwise this stays in the plan, and looks in the snapshot of the rows.
CREATE OR REPLACE FUNCTION tine_rows.check_recorded(id int8) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t tine.tables;
BEGIN
    FOR t IN SELECT * FROM tine.tables listed WHERE listed.id = $1 AND relation IS NOT NULL AND cardinality(leaves) > (
        SELECT count(*) FROM pg_trigger WHERE tgrelid = ANY (leaves) AND tgname = 'tine_history' AND tine.stayed_on(tgenabled, tgargs, xmin))
    LOOP
        PERFORM FROM tine_rows.lost(t.name) AS (nothing bool);
    END LOOP;
    RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.surely_recorded, tine_rows.check_recorded TO PUBLIC;

-- The objects that are plainly out of step.
CREATE OR REPLACE FUNCTION tine.suspects() RETURNS TABLE (kind text, object int8)
LANGUAGE sql STABLE SET enable_seqscan = on AS $$
    SELECT kind, object FROM (SELECT kind, object::int8 FROM tine.present WHERE tine.is_users(schema)) p
    FULL JOIN (SELECT id, kind, object FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind NOT IN ('shared', 'default', 'subject', 'move')) o USING (kind, object)
    WHERE p.object IS NULL OR id IS NULL OR kind = 'table' AND object NOT IN (SELECT relation::int8 FROM tine.tables WHERE relation IS NOT NULL)
    UNION
    SELECT CASE relkind WHEN 'm' THEN 'view' ELSE 'table' END, relation::int8 FROM tine.tables t LEFT JOIN pg_class c ON c.oid = relation, tine.watching(t)
    WHERE relation IS NOT NULL AND NOT watched
$$;

CREATE OR REPLACE FUNCTION tine.is_present(kind text, object int8) RETURNS bool
LANGUAGE sql STABLE RETURN $2 > 0 AND EXISTS (SELECT FROM tine.present p WHERE (p.kind, p.object) = ($1, greatest($2, 0)::oid) AND tine.is_users(schema));

CREATE OR REPLACE FUNCTION tine.is_in_step(kind text, object int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    current CONSTANT tine.objects := (SELECT o FROM tine.objects o WHERE (o.kind, o.object, to_xid) = ($1, $2, '9223372036854775807'));
    t CONSTANT tine.tables := (SELECT t FROM tine.tables t WHERE $1 IN ('table', 'view') AND relation = greatest($2, 0)::oid);
BEGIN
    IF t.id IS NOT NULL AND tine.has_gap(t) THEN
        RETURN false;
    ELSIF NOT tine.is_present(kind, object) THEN
        RETURN current.id IS NULL;
    ELSIF current.id IS NULL OR kind = 'table' AND t.id IS NULL THEN
        RETURN false;
    END IF;
    RETURN current.description - '{id,family,rows,unfilled}'::text[] = tine.following_on(current, tine.describe(kind, object::oid))
        OR EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending AND pg_partition_root(inhparent) = t.relation); -- see tine.describe_detaching
END $$;

-- Ends side tables whose history has a gap. Every cut that reads them fails from now on.
CREATE OR REPLACE FUNCTION tine.distrust(t tine.tables) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    PERFORM tine.exclude_readers(t.id);
    UPDATE tine.tables SET relation = NULL, leaves = '{}', retired = pg_current_xact_id(), copied = tine.next_order() WHERE id = t.id;
    INSERT INTO tine.losses VALUES (t.id) ON CONFLICT DO NOTHING;
    INSERT INTO tine.changes (side, unrecorded) VALUES (t.id, true);
    EXECUTE format('DROP FUNCTION IF EXISTS tine_rows.record%s() CASCADE', t.id);
    PERFORM tine.empty_live(t);
    PERFORM tine.refuse_reads(t.id);
END $$;

-- Brings one object in step, and says what that took, if anything.
CREATE OR REPLACE FUNCTION tine.mend(kind text, object int8) RETURNS text
LANGUAGE plpgsql SET enable_seqscan = on SET enable_mergejoin = on AS $$
DECLARE
    name text;
    t tine.tables;
BEGIN
    IF NOT tine.may_audit() OR tine.is_in_step(kind, object) THEN
        RETURN NULL;
    END IF;
    -- DDL may have been under way. This waits for it, and holds up no reader or writer.
    EXECUTE coalesce((SELECT format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', oid::regclass) FROM pg_class WHERE kind = 'table' AND oid = greatest(object, 0)::oid), '');
    PERFORM pg_advisory_xact_lock_shared(tine.schema_lock());
    SELECT * INTO t FROM tine.tables WHERE kind IN ('table', 'view') AND relation = greatest(object, 0)::oid FOR UPDATE;
    IF tine.is_in_step(kind, object) THEN
        RETURN NULL;
    END IF;
    name := (SELECT concat_ws('.', d ->> 'schema', d ->> 'name') FROM tine.objects o, LATERAL (SELECT description) was (d) WHERE (o.kind, o.object, to_xid) = ($1, $2, '9223372036854775807'));
    IF t.id IS NOT NULL AND tine.has_gap(t) THEN
        PERFORM tine.distrust(t);
        name := concat(name, ', which earlier forks can no longer read');
    END IF;
    IF tine.is_present(kind, object) THEN
        PERFORM tine.refresh(kind, object::oid);
    ELSE
        PERFORM tine.put_object(kind, object, NULL);
    END IF;
    RETURN concat_ws(' ', kind, coalesce(name, tine.current_description(kind, greatest(object, 0)::oid) ->> 'name'));
END $$;
