-- Copying a branch from its home to another server. See mirror.go.

-- Takes the turn to extend a mirror, and returns how far it goes. The row is written
-- even if nothing else is: an earlier commit may be visible and yet unreplicated.
CREATE OR REPLACE FUNCTION tine.open_mirror(of int8) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    known text;
BEGIN
    IF NOT pg_try_advisory_xact_lock(tine.lock_key(of)) THEN
        PERFORM pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) -- a node that stopped half way
        WHERE locktype = 'advisory' AND objsubid = 1 AND classid::int8 << 32 | objid::int8 = tine.lock_key(of) AND granted AND database = datid
          AND datname = current_database() AND wait_event = 'ClientRead' AND state_change < clock_timestamp() - interval '12 seconds';
        PERFORM pg_advisory_xact_lock(tine.lock_key(of));
    END IF;
    INSERT INTO tine.mirrors AS m VALUES (of, '1:1:') ON CONFLICT (branch) DO UPDATE SET through = m.through RETURNING through::text INTO known;
    RETURN known;
END $$;

CREATE OR REPLACE FUNCTION tine.is_between(xid xid8, since pg_snapshot, until pg_snapshot) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN xid >= pg_snapshot_xmin(since) AND NOT pg_visible_in_snapshot(xid, since) AND pg_visible_in_snapshot(xid, until);

-- The end of a version, as far as a snapshot knows.
CREATE OR REPLACE FUNCTION tine.end_in(xid xid8, until pg_snapshot) RETURNS xid8
LANGUAGE sql IMMUTABLE RETURN CASE WHEN pg_visible_in_snapshot(xid, until) THEN xid ELSE '9223372036854775807' END;

CREATE OR REPLACE FUNCTION tine.version_fields(id int8) RETURNS name[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT attname FROM pg_attribute WHERE attrelid = ('tine_rows.v' || id)::regclass AND attnum > 0 AND NOT attisdropped
    AND attname NOT IN ('tine_branch', 'tine_to') ORDER BY attnum);

-- The tables to which some branches each wrote between two of their cuts, as a schema.Table beside its fields and its writers.
-- Those of them that have more than so many versions there are large.
DROP FUNCTION IF EXISTS tine.written_between(int8, pg_snapshot, pg_snapshot, int8);
CREATE OR REPLACE FUNCTION tine.written_between(branches int8[], sinces pg_snapshot[], untils pg_snapshot[], last_owner int8, most int)
RETURNS TABLE (description jsonb, fields name[], writers int8[], large int8[])
LANGUAGE plpgsql STABLE AS $$
DECLARE
    t tine.tables;
BEGIN
    FOR t IN SELECT * FROM tine.tables
        WHERE id = ANY (ARRAY(SELECT tine.maybe_written(ARRAY(SELECT id FROM tine.tables WHERE branch <= last_owner), branches))) ORDER BY id
    LOOP
        EXECUTE format('SELECT array_agg(b), array_agg(b) FILTER (WHERE $4 > 0 AND EXISTS (SELECT FROM tine_rows.v%1$s WHERE tine_branch = b OFFSET $4))
            FROM unnest($1, $2, $3) m (b, since, until),
            LATERAL (SELECT FROM tine_rows.v%1$s WHERE tine_branch = b AND tine.is_between(tine_from, since, until) LIMIT 1) written', t.id)
        INTO writers, large USING branches, sinces, untils, most;
        IF writers IS NOT NULL THEN
            description := tine.outline(t);
            fields := tine.version_fields(t.id);
            RETURN NEXT;
        END IF;
    END LOOP;
END $$;

-- A belonging is something that a branch's schema change has made.
CREATE OR REPLACE VIEW tine.belongings (kind, name, branch) AS
    SELECT 'annex', name::text, branch FROM tine.annexes
    UNION ALL SELECT 'table', id::text, branch FROM tine.tables WHERE branch <> 1
    UNION ALL SELECT 'generation', generation, branch FROM tine.generations WHERE branch <> 1;

-- Fixes the columns of some branches' tables, which are about to be copied. See tine.alter_if_idle.
CREATE OR REPLACE FUNCTION tine.share_tables(owners int8[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fresh int8;
BEGIN
    FOR fresh IN INSERT INTO tine.shared_tables SELECT id FROM tine.tables WHERE branch = ANY (owners) ORDER BY id ON CONFLICT DO NOTHING RETURNING id LOOP
        EXECUTE format('LOCK TABLE tine_rows.v%s IN ACCESS SHARE MODE', fresh);
    END LOOP;
END $$;

-- The statements that make a belonging on another server. There are none for a sequence, which all servers share.
CREATE OR REPLACE FUNCTION tine.define_belonging(kind text, name text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
#variable_conflict use_variable
DECLARE
    side regclass;
BEGIN
    CASE kind
    WHEN 'generation' THEN
        RETURN (SELECT format('INSERT INTO tine.generations (generation, branch, parent, changes) VALUES (%L, %s, %L, %L)', generation, branch, parent, changes)
                FROM tine.generations WHERE generation = name);
    WHEN 'annex' THEN
        RETURN (SELECT format('INSERT INTO tine.annexes VALUES (%1$L, %2$s); CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC; SELECT tine.create_type(%1$L, %3$L, %4$L)',
                    name, branch, tine.describe('type', objid) ->> 'definition', (SELECT typname FROM pg_type WHERE oid = objid))
                FROM tine.annexes a JOIN pg_depend ON refclassid = 'pg_namespace'::regclass AND refobjid = name::regnamespace AND classid = 'pg_type'::regclass
                WHERE a.name = name);
    WHEN 'table' THEN
        side := 'tine_rows.v' || name;
        RETURN (SELECT concat_ws('; ',
            format('INSERT INTO tine.tables (id, branch, name, columns, key) OVERRIDING SYSTEM VALUE VALUES (%s, %s, %L, %L, %L)', id, branch, t.name, columns, key),
            format('INSERT INTO tine.shared_tables VALUES (%s)', id),
            format('CREATE TABLE %s (%s)', side, (
                SELECT string_agg(concat_ws(' ', attname, format_type(atttypid, atttypmod), 'COLLATE ' || nullif(attcollation, 0)::regcollation,
                    CASE WHEN attnotnull THEN 'NOT NULL' END, 'DEFAULT ' || pg_get_expr(adbin, side)), ', ' ORDER BY attnum)
                FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = side AND attnum > 0 AND NOT attisdropped)),
            (SELECT string_agg(pg_get_indexdef(indexrelid), '; ') FROM pg_index WHERE indrelid = side))
        FROM tine.tables t JOIN tine.shared_tables USING (id) WHERE id = name::int8);
    END CASE;
END $$;

-- Makes a branch's type in its annex. Reading a definition's constants can run the user's code, and this server may have no branch role
-- yet. So it is made by a role that lasts for this call, and may only use the schemas that the text names.
CREATE OR REPLACE FUNCTION tine.create_type(annex name, definition text, type name) RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica SET client_min_messages = warning AS $$
DECLARE
    maker CONSTANT name := 'tine_maker_' || pg_current_xact_id();
    closed name;
BEGIN
    PERFORM tine.set_replication_role('replica');
    IF tine.managed() AND definition ^@ 'CREATE TYPE ' THEN -- an enum or a composite, which has no expression
        EXECUTE definition;
        RETURN;
    ELSIF tine.managed() AND NOT (SELECT rolcreaterole FROM pg_roles WHERE rolname = current_user) THEN
        RAISE 'Tine needs CREATEROLE on main to read the domain %, which a branch has made', type USING ERRCODE = 'insufficient_privilege';
    END IF;
    EXECUTE format('CREATE ROLE %1$I; GRANT CREATE ON SCHEMA %2$I TO %1$I', maker, annex);
    IF tine.managed() THEN -- as only a superuser may give an object to any role
        EXECUTE format('GRANT %1$I TO CURRENT_USER; GRANT CREATE ON SCHEMA tine_rows TO %1$I', maker);
    END IF;
    FOR closed IN SELECT nspname FROM pg_namespace
        WHERE tine.is_users(nspname) AND strpos(definition, quote_ident(nspname) || '.') > 0 AND NOT has_schema_privilege(maker, oid, 'USAGE')
    LOOP
        PERFORM pg_advisory_xact_lock(hashtextextended('tine_run', 0)); -- as whoever grants the branch role their use
        EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', closed, maker);
    END LOOP;
    PERFORM tine.run_as(maker, definition);
    EXECUTE format('ALTER TYPE %1$I.%2$I OWNER TO CURRENT_USER; DROP OWNED BY %3$I; DROP ROLE %3$I', annex, type, maker);
END $$;

-- Makes a belonging, unless it is here already. A merge hands belongings on to an ancestor, whose id is less.
CREATE OR REPLACE FUNCTION tine.receive(kind text, name text, owner int8, definition text) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN
    CASE kind
    WHEN 'generation' THEN PERFORM FROM tine.generations WHERE generation = name;
    WHEN 'annex' THEN UPDATE tine.annexes a SET branch = least(branch, owner) WHERE a.name = name;
    WHEN 'table' THEN UPDATE tine.tables SET branch = least(branch, owner) WHERE id = name::int8;
    END CASE;
    IF NOT FOUND THEN
        EXECUTE definition;
        PERFORM tine.seclude('tine_rows.v' || name) WHERE kind = 'table';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.guests() RETURNS SETOF int8
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT branch FROM tine.mirrors UNION ALL SELECT branch FROM tine.belongings;
    IF to_regclass('tine_run.shortcuts') IS NOT NULL THEN
        RETURN QUERY SELECT marker - (1::int8 << 62) FROM tine_run.shortcuts WHERE marker > 1::int8 << 62;
    END IF;
END $$;
