-- When each of main's rights last changed, so that a merge can tell whether its source had seen that. See land/grants.go.
--
-- No trigger says what a GRANT has reached. So tine.rights has each object's as last noted, and a cut of main that finds them
-- otherwise has them noted and is taken again. Whatever changed before a fork was asked for is thus noted by a transaction that it sees.
-- What differs from the notes has changed since every cut.
--
-- A merge dates each right that it has changed, or that one of its statements has named in vain. Until the next notes, `landed` says
-- whether it left that entry held. If that is still so then, the date stands, so that a revert can tell its own merge's word from a later one.

-- Each object that has rights, with a text that changes whenever they do. A schema's default privileges count as one, and so do
-- those for all schemas. The entry of no catalog changes with pg_upgrade, which numbers objects anew.
CREATE OR REPLACE FUNCTION tine.rights_now() RETURNS TABLE (catalog oid, object oid, state text)
LANGUAGE sql STABLE SET enable_seqscan = on SET jit = off AS $$
    WITH schemas AS MATERIALIZED (SELECT tableoid, oid, nspowner, nspacl FROM pg_namespace WHERE tine.is_users(nspname))
    SELECT tableoid, oid, concat(relowner, relacl, (
        SELECT string_agg(concat(attnum, attacl), '' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL AND NOT attisdropped))
    FROM pg_class c WHERE relnamespace = ANY (ARRAY(SELECT oid FROM schemas)) AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT tableoid, oid, concat(proowner, proacl) FROM pg_proc WHERE pronamespace = ANY (ARRAY(SELECT oid FROM schemas))
    UNION ALL SELECT tableoid, oid, concat(typowner, typacl) FROM pg_type WHERE typnamespace = ANY (ARRAY(SELECT oid FROM schemas))
        AND (typtype IN ('e', 'd') OR typtype = 'c' AND (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
    UNION ALL SELECT tableoid, oid, concat(nspowner, nspacl) FROM schemas
    UNION ALL SELECT 'pg_default_acl'::regclass, oid, ARRAY(
        SELECT concat(defaclrole, defaclobjtype, defaclacl) FROM pg_default_acl WHERE defaclnamespace = s.oid ORDER BY 1)::text
    FROM (SELECT oid FROM schemas UNION ALL SELECT 0) s
    UNION ALL SELECT 0, 0, concat(current_setting('server_version_num')::int / 10000, ' ', 'tine.is_users'::regproc::oid)
$$;

-- An object's rights, each as '[part, role, privilege, grant option, sense]'. The part is a column's number, or for default privileges
-- their role and kind. Those for all schemas are listed as they differ from PostgreSQL's own, so a false sense says that one is withheld.
CREATE OR REPLACE FUNCTION tine.rights_held(catalog oid, object oid) RETURNS text[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN ARRAY(
        WITH whole (owner, acl) AS (
            SELECT relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) FROM pg_class WHERE (tableoid, oid) = (catalog, object)
            UNION ALL SELECT proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE (tableoid, oid) = (catalog, object)
            UNION ALL SELECT typowner, coalesce(typacl, acldefault('T', typowner)) FROM pg_type WHERE (tableoid, oid) = (catalog, object)
            UNION ALL SELECT nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace WHERE (tableoid, oid) = (catalog, object)
        ), lists (part, acl, given) AS (
            SELECT '0', acl, true FROM whole
            UNION ALL SELECT attnum::text, attacl, true FROM pg_attribute WHERE catalog = 'pg_class'::regclass AND attrelid = object AND attnum > 0 AND NOT attisdropped
            UNION ALL SELECT concat(defaclrole, ' ', defaclobjtype), l.* FROM pg_default_acl, LATERAL (
                SELECT defaclacl, true UNION ALL SELECT acldefault(translate(defaclobjtype::text, 'S', 's')::"char", defaclrole), false WHERE object = 0) l
            WHERE (tableoid, defaclnamespace) = (catalog, object))
        SELECT jsonb_build_array(part, grantee::int8, privilege_type, option, bool_or(given))::text
        FROM lists, aclexplode(nullif(acl, '{}')), unnest(ARRAY[false, is_grantable]) option
        GROUP BY part, grantee, privilege_type, option HAVING bool_or(given) = bool_and(given)
        UNION ALL SELECT jsonb_build_array('0', owner::int8, 'OWNER', false, true)::text FROM whole);
END $$;

CREATE OR REPLACE FUNCTION tine.either_alone(a text[], b text[]) RETURNS SETOF text
LANGUAGE sql IMMUTABLE AS $$ SELECT entry FROM unnest(a || b) entry GROUP BY entry HAVING count(*) = 1 $$;

-- Whether a snapshot lacks the notes of the present rights.
CREATE OR REPLACE FUNCTION tine.rights_stale(snapshot pg_snapshot) RETURNS bool
LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM tine.rights_now() now FULL JOIN tine.rights was USING (catalog, object)
        WHERE now.state IS DISTINCT FROM was.state OR NOT pg_visible_in_snapshot(noted, snapshot)) OR EXISTS (SELECT FROM tine.regrants WHERE landed IS NOT NULL)
$$;

CREATE OR REPLACE FUNCTION tine.note_rights() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM tine.defaults FOR UPDATE; -- one node at a time
    IF NOT EXISTS (SELECT FROM tine.rights WHERE (catalog, object, state) IN (SELECT * FROM tine.rights_now() WHERE catalog = 0)) THEN
        DELETE FROM tine.rights;
        DELETE FROM tine.regrants;
    END IF;
    WITH stale AS MATERIALIZED (
        SELECT catalog, object, now.state, was.held AS had, tine.rights_held(catalog, object) AS held
        FROM tine.rights_now() now FULL JOIN tine.rights was USING (catalog, object) WHERE now.state IS DISTINCT FROM was.state
    ), merged AS MATERIALIZED (
        SELECT catalog, object, entry, bool_or(landed = (entry = ANY (held))) AS stands
        FROM (SELECT catalog, object, tine.rights_held(catalog, object) AS held FROM tine.regrants WHERE landed IS NOT NULL GROUP BY 1, 2 OFFSET 0) o
        JOIN tine.regrants USING (catalog, object) WHERE landed IS NOT NULL GROUP BY 1, 2, 3
    ), changes AS MATERIALIZED (
        SELECT catalog, object, entry FROM stale, tine.either_alone(had, held) entry WHERE state IS NOT NULL AND had IS NOT NULL
        UNION SELECT catalog, object, entry FROM merged
        EXCEPT SELECT catalog, object, entry FROM merged WHERE stands OR (catalog, object) IN (SELECT catalog, object FROM stale WHERE state IS NULL)
    ), gone AS (
        DELETE FROM tine.rights WHERE (catalog, object) IN (SELECT catalog, object FROM stale WHERE state IS NULL)
    ), dates AS MATERIALIZED ( -- a merge that awaits its verdict has some
        SELECT ctid AS place, (catalog, object) IN (SELECT catalog, object FROM stale WHERE state IS NULL) OR (catalog, object, entry) IN (TABLE changes) AS void
        FROM tine.regrants
        WHERE landed IS NOT NULL OR (catalog, object) IN (SELECT catalog, object FROM stale WHERE state IS NULL) OR (catalog, object, entry) IN (TABLE changes)
        FOR UPDATE SKIP LOCKED
    ), superseded AS (
        DELETE FROM tine.regrants WHERE ctid = ANY (ARRAY(SELECT place FROM dates WHERE void))
    ), confirmed AS (
        UPDATE tine.regrants SET landed = NULL WHERE ctid = ANY (ARRAY(SELECT place FROM dates WHERE NOT void))
    ), dated AS (
        INSERT INTO tine.regrants TABLE changes)
    INSERT INTO tine.rights SELECT catalog, object, state, held FROM stale WHERE state IS NOT NULL
    ON CONFLICT (catalog, object) DO UPDATE SET (state, held, noted) = (excluded.state, excluded.held, excluded.noted);
END $$;

-- A merge notes what it has made or granted on, since main may undo that before the next cut. It locks no row for which a cut would wait.
-- named has the rights of its statements, each as a land.namedRight.
CREATE OR REPLACE FUNCTION tine.note_landed_rights(catalogs oid[], objects oid[], made bool[], named jsonb) RETURNS void
LANGUAGE plpgsql SET enable_hashjoin = on SET enable_seqscan = on SET enable_sort = on SET jit = off AS $$
BEGIN
    PERFORM tine.doubt_subjects();
    WITH touched AS MATERIALIZED (
        SELECT catalog, object, tine.rights_held(catalog, object) AS now FROM unnest(catalogs, objects) l (catalog, object)
    ), entries AS MATERIALIZED (
        SELECT catalog, object, entry, entry = ANY (now) FROM touched JOIN tine.rights USING (catalog, object), tine.either_alone(held, now) entry
        EXCEPT SELECT catalog, object, entry, landed FROM tine.regrants JOIN touched USING (catalog, object) WHERE landed IS NOT NULL
        UNION
        SELECT catalog, object, entry, entry = ANY (now)
        FROM jsonb_to_recordset(named) n (catalog oid, object oid, kind "char", "column" name, role name, privilege text, option bool) JOIN touched USING (catalog, object)
        CROSS JOIN aclexplode(acldefault(kind, 10)) possible
        LEFT JOIN pg_attribute ON (attrelid, attname) = (object, "column") LEFT JOIN pg_roles r ON rolname = role
        CROSS JOIN CAST(jsonb_build_array(coalesce(attnum, 0)::text, coalesce(r.oid, 0)::int8, privilege_type, option, true) AS text) entry
        WHERE privilege IN ('ALL', privilege_type) AND ("column" = '' OR privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'REFERENCES'))
        UNION -- an object that has been brought back has lost its dates
        SELECT catalog, object, jsonb_build_array('0', 0, privilege, false, true)::text, false
        FROM jsonb_to_recordset(named) n (catalog oid, object oid, privilege text) WHERE privilege = 'ANY'
    ), superseded AS (
        DELETE FROM tine.regrants WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM tine.regrants WHERE (catalog, object, entry) IN (SELECT catalog, object, entry FROM entries) FOR UPDATE SKIP LOCKED)))
    INSERT INTO tine.regrants (catalog, object, entry, landed) TABLE entries;
    INSERT INTO tine.rights SELECT catalog, object, '', tine.rights_held(catalog, object) FROM unnest(catalogs, objects, made) l (catalog, object, new) WHERE new
    ON CONFLICT DO NOTHING;
END $$;

-- Whether a snapshot is one since which changes are known.
CREATE OR REPLACE FUNCTION tine.rights_known(snapshot pg_snapshot) RETURNS bool
LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM tine.rights WHERE (catalog, object, state) IN (SELECT * FROM tine.rights_now() WHERE catalog = 0) AND pg_visible_in_snapshot(noted, snapshot))
$$;

-- The rights on an object that have changed since such a snapshot, and whether each is held now. Those of Tine's roles are its own affair.
CREATE OR REPLACE FUNCTION tine.rights_changed(catalog oid, object oid, snapshot pg_snapshot)
RETURNS TABLE (column_name text, maker text, kind text, role text, privilege text, option bool, holds bool)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    now CONSTANT text[] := tine.rights_held(catalog, object);
BEGIN
    RETURN QUERY
    SELECT coalesce(attname::text, ''), coalesce(pg_get_userbyid(substring(e ->> 0 FROM '^(\d+) ')::oid)::text, ''), split_part(e ->> 0, ' ', 2),
        coalesce(rolname::text, ''), e ->> 2, (e -> 3)::bool, (entry = ANY (now)) = (e -> 4)::bool
    FROM (SELECT g.entry FROM tine.regrants g WHERE (g.catalog, g.object) = ($1, $2) AND (NOT pg_visible_in_snapshot(noted, snapshot) OR landed <> (g.entry = ANY (now)))
          UNION (SELECT tine.either_alone(held, now) FROM tine.rights r WHERE (r.catalog, r.object) = ($1, $2)
                 EXCEPT SELECT g.entry FROM tine.regrants g WHERE (g.catalog, g.object) = ($1, $2) AND landed IS NOT NULL)) changed
    CROSS JOIN CAST(entry AS jsonb) e
    LEFT JOIN pg_attribute ON $1 = 'pg_class'::regclass AND attrelid = $2 AND attnum::text = e ->> 0 AND NOT attisdropped
    LEFT JOIN pg_roles ON pg_roles.oid = (e ->> 1)::oid
    WHERE (e ->> 0 !~ '^[1-9]\d*$' OR attname IS NOT NULL) AND (e ->> 1 = '0' OR rolname !~ '^tine_(branch|merge)_') ORDER BY entry;
END $$;
