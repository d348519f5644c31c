-- What makes one of main's objects the same as an earlier one, where its name or OID would mislead.

-- What decides whether two keys of a table are equal. Rows known by one cannot be found by another.
CREATE OR REPLACE FUNCTION tine.key_meaning(columns jsonb, key text[]) RETURNS text[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT concat_ws(' ', field, equal, replace(regexp_replace(stored, '\([^)]*\)', ''), 'character varying', 'text'),
        (SELECT oid FROM pg_collation WHERE oid = to_regcollation(c."collation") AND NOT collisdeterministic))
    FROM tine.columns(columns) c WHERE field = ANY (key) ORDER BY array_position(key, field));

-- Reports, once, that this server has been through pg_upgrade. A row host's does too.
CREATE OR REPLACE FUNCTION tine.notice_upgrade() RETURNS bool
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    now int8 := (pg_control_system()).system_identifier;
BEGIN
    IF starts_with(session_user, 'tine_branch') OR (SELECT identifier = now FROM tine.server) THEN
        RETURN false;
    END IF;
    UPDATE tine.server SET identifier = now WHERE identifier <> now;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    -- The upgrade has made each generated view again, with the modifiers that the side tables have now. See widen.sql and abandoned.sql.
    EXECUTE coalesce((SELECT string_agg(format('ALTER SCHEMA %I RENAME TO %I', nspname, left(nspname, 23) || '_past0' || oid), '; ')
        FROM pg_namespace WHERE nspname ^@ 'tine_g_' AND nspname !~ '_past0'), '');
    RETURN true;
END $$;

-- pg_upgrade gives functions and schemas new OIDs. Their descriptions keep the old ones, by
-- which branches know them, and this points each at its object again. It must precede any DDL.
CREATE OR REPLACE FUNCTION tine.follow_upgrade() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
    IF NOT tine.notice_upgrade() THEN
        RETURN;
    END IF;
    -- One that finds no object stays negative, and so counts as dropped.
    UPDATE tine.objects SET object = -id WHERE kind IN ('function', 'schema') AND to_xid = '9223372036854775807';
    UPDATE tine.objects o SET object = matched.object FROM (
        SELECT max(was.id) AS id, p.object::int8 FROM tine.present p LEFT JOIN pg_proc f ON p.kind = 'function' AND f.oid = p.object
        JOIN tine.objects was ON was.kind = p.kind AND was.object < 0 AND was.to_xid = '9223372036854775807'
         AND concat_ws('.', was.description ->> 'schema', was.description ->> 'name', was.description ->> 'arguments')
           = concat_ws('.', p.schema, f.proname, pg_get_function_identity_arguments(f.oid))
        GROUP BY p.kind, p.object) matched
    WHERE o.id = matched.id;
END $$;
