-- A branch's role stands for the owner of every table, whom row security spares. But a view reads as its own owner, and so do a
-- SECURITY DEFINER function, the refresh of a materialized view, and the triggers that a foreign key's action fires. Each such
-- owner whom a table's row security binds has an object of kind 'subject', which is a schema.Subject. It lists all that the role
-- owns, since a branch can make any function a definer, and give any table such a key.
--
-- No trigger announces a change to a role, or REASSIGN OWNED, so each cut of main checks the objects that it sees. That takes a look
-- at every table, and so is skipped while tine.subjects_checked shows that no DDL has run and that each owner is as it was.

-- What is owned by the roles that would be bound if a branch enabled row security on some table. See schema.Strangers.
CREATE OR REPLACE FUNCTION tine.strangers() RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    WITH owned AS MATERIALIZED (
        SELECT kind, owner, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial FROM tine.objects o, LATERAL (
            SELECT relowner FROM pg_class WHERE kind <> 'function' AND oid = o.object::oid
            UNION ALL SELECT (SELECT relowner FROM pg_class WHERE oid = part::int8::oid) FROM jsonb_path_query(description -> 'partitions', '$[*].oid') part
            UNION ALL SELECT proowner FROM pg_proc WHERE kind = 'function' AND oid = o.object::oid OFFSET 0) owners (owner)
        WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function') AND o.object > 0
    ), holders AS MATERIALIZED (SELECT DISTINCT owner FROM owned WHERE kind = 'table')
    SELECT (2::int8 << 32) - 2, jsonb_build_object('strangers', jsonb_build_object('own', jsonb_agg(DISTINCT serial))) FROM owned
    WHERE owner = ANY (ARRAY(SELECT r.oid FROM pg_roles r WHERE r.oid IN (SELECT owner FROM owned) AND NOT rolsuper AND NOT rolbypassrls
                             AND EXISTS (SELECT FROM holders WHERE NOT pg_has_role(r.oid, holders.owner, 'USAGE'))))
$$;

CREATE OR REPLACE FUNCTION tine.subjects_now() RETURNS TABLE (object int8, description jsonb)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
#variable_conflict use_column
DECLARE
    guarded CONSTANT oid[] := ARRAY(
        SELECT c.oid FROM (SELECT relation FROM tine.tables UNION ALL SELECT inhrelid FROM pg_inherits) known (relation),
            LATERAL (SELECT oid FROM pg_class WHERE oid = relation AND relrowsecurity OFFSET 0) c);
BEGIN
    RETURN QUERY SELECT * FROM tine.limited_owners() UNION ALL SELECT * FROM tine.bypassed_overloads() UNION ALL SELECT * FROM tine.strangers();
    IF guarded = '{}' THEN
        RETURN;
    END IF;
    RETURN QUERY
    WITH described AS (
        SELECT kind, object::oid, coalesce(description #> '{origin,oid}', description -> 'oid') AS serial
        FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function') AND object > 0
    ), owners (owner, owns) AS MATERIALIZED (
        SELECT owner, jsonb_agg(DISTINCT serial) FROM (
            SELECT relowner, serial FROM described JOIN pg_class ON oid = object WHERE kind <> 'function'
            UNION ALL
            SELECT proowner, serial FROM described JOIN pg_proc ON oid = object WHERE kind = 'function'
            UNION ALL
            SELECT relowner, serial FROM pg_inherits JOIN pg_class ON oid = inhrelid AND relispartition
            JOIN described ON (kind, object) = ('table', pg_partition_root(inhrelid)::oid)
        ) owned (owner, serial) GROUP BY owner
    ), parts AS MATERIALIZED ( -- by lookups, since with no statistics a join would compare every pair
        SELECT relowner, relispartition, serial FROM unnest(guarded) part, LATERAL (SELECT * FROM pg_class WHERE oid = part OFFSET 0) c, LATERAL (
            SELECT coalesce(description #> '{origin,oid}', description -> 'oid') FROM tine.objects
            WHERE (to_xid, kind, object) = ('9223372036854775807', 'table', coalesce(pg_partition_root(part)::oid, part)::int8) OFFSET 0) o (serial)
    )
    SELECT owner::int8, jsonb_build_object('role', rolname, 'owns', owns,
        'tables', jsonb_agg(DISTINCT serial) FILTER (WHERE NOT relispartition), 'partitioned', jsonb_agg(DISTINCT serial) FILTER (WHERE relispartition))
    FROM owners JOIN pg_roles r ON r.oid = owner AND NOT rolsuper AND NOT rolbypassrls
    JOIN parts ON NOT pg_has_role(owner, relowner, 'USAGE')
    GROUP BY owner, rolname, owns
    UNION ALL
    SELECT 0, jsonb_build_object('partitioned', jsonb_agg(DISTINCT serial)) -- a cut that has row security and lacks this is from before they were noted
    FROM parts WHERE relispartition;
END $$;

-- Those that a snapshot lacks, or has in another form. The description is the present one.
CREATE OR REPLACE FUNCTION tine.stale_subjects(snapshot pg_snapshot) RETURNS TABLE (object int8, description jsonb)
LANGUAGE sql STABLE AS $$
    SELECT object, now.description FROM tine.subjects_now() now FULL JOIN (
        SELECT object, description FROM tine.objects
        WHERE to_xid >= pg_snapshot_xmin(snapshot) AND kind = 'subject' AND object >= 0 AND tine.current_in(snapshot, from_xid, to_xid)) was USING (object)
    WHERE now.description IS DISTINCT FROM was.description
$$;

-- All that subjects depend on and DDL does not announce, given one object of each owner. REASSIGN OWNED moves all that a role owns or nothing.
-- Schemas count as relations.
CREATE OR REPLACE FUNCTION tine.owners_stamp(relations oid[], functions oid[]) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    owners CONSTANT oid[] := ARRAY(
        SELECT coalesce((SELECT relowner FROM pg_class WHERE oid = sample), (SELECT nspowner FROM pg_namespace WHERE oid = sample)) FROM unnest(relations) sample
        UNION ALL SELECT (SELECT proowner FROM pg_proc WHERE oid = sample) FROM unnest(functions) sample);
BEGIN
    RETURN md5(owners::text || ARRAY(
        SELECT (oid, rolname, rolsuper, rolbypassrls, pg_has_role(r.oid, 'pg_database_owner', 'USAGE'),
            ARRAY(SELECT other FROM unnest(owners) other WHERE pg_has_role(r.oid, other, 'USAGE')),
            ARRAY(SELECT DISTINCT roleid FROM pg_auth_members WHERE NOT rolsuper AND pg_has_role(r.oid, roleid, 'USAGE') ORDER BY 1))::text
        FROM pg_roles r WHERE oid = ANY (owners) ORDER BY oid)::text);
END $$;

-- Empties tine.subjects_checked, unless another is at work on it. Whoever notes subjects or vouches for them holds this lock.
CREATE OR REPLACE FUNCTION tine.forget_check() RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM tine.defaults FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    DELETE FROM tine.subjects_checked;
    RETURN true;
END $$;

-- Vouches for the present subjects and rights, if they are right. It follows tine.forget_check, so DDL that it does not see has left its doubt.
CREATE OR REPLACE FUNCTION tine.record_check() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    WITH described AS (
        SELECT kind, object::oid FROM tine.objects WHERE to_xid = '9223372036854775807' AND kind IN ('table', 'view', 'function', 'sequence', 'schema') AND object > 0
    ), samples (relations, functions) AS MATERIALIZED (SELECT
        ARRAY(SELECT min(oid) FROM pg_class WHERE oid IN (
            SELECT object FROM described WHERE kind <> 'function' UNION ALL SELECT inhrelid FROM pg_inherits WHERE EXISTS (TABLE described)) GROUP BY relowner)
        || ARRAY(SELECT min(oid) FROM described JOIN pg_namespace ON oid = object WHERE kind = 'schema' GROUP BY nspowner),
        ARRAY(SELECT min(oid) FROM described JOIN pg_proc ON oid = object WHERE kind = 'function' GROUP BY proowner)
    ), stamped AS MATERIALIZED (
        SELECT *, tine.owners_stamp(relations, functions) FROM samples
    )
    INSERT INTO tine.subjects_checked (relations, functions, stamp) SELECT * FROM stamped
    WHERE NOT tine.rights_stale(tine.now()) AND NOT EXISTS (SELECT FROM tine.stale_subjects(tine.now()));
END $$;

-- Fails, and so takes the cut's marker back, unless the cut has them right. It is VOLATILE in order to look after the cut's instant.
-- It checks rights too if asked, which it need not be once they have been noted for this cut. See rights.sql.
DROP FUNCTION IF EXISTS tine.check_subjects(pg_snapshot);
CREATE OR REPLACE FUNCTION tine.check_subjects(cut pg_snapshot, rights bool DEFAULT false) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT bool_and(CASE WHEN stamp IS NULL THEN false ELSE pg_visible_in_snapshot(writer, cut) AND stamp = tine.owners_stamp(relations, functions) END)
        FROM tine.subjects_checked) THEN
        RETURN true;
    ELSIF rights AND tine.rights_stale(cut) THEN
        RAISE 'main''s rights have changed' USING ERRCODE = 'TN039';
    ELSIF EXISTS (SELECT FROM tine.stale_subjects(cut)) THEN
        RAISE 'the roles that row security binds have changed' USING ERRCODE = 'TN030';
    ELSIF tine.forget_check() THEN
        PERFORM tine.record_check();
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine.note_subjects() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM tine.defaults FOR UPDATE; -- one node at a time
    PERFORM tine.forget_check();
    PERFORM tine.put_object('subject', object, description) FROM tine.stale_subjects(tine.now());
END $$;
