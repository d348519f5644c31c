-- Schema changes in branches. What they need is made and committed beforehand,
-- and goes with the branch. Only the move to a new generation is transactional.

CREATE OR REPLACE FUNCTION tine.new_oid() RETURNS oid
LANGUAGE plpgsql AS $$
DECLARE
    drawn oid;
BEGIN
    IF NOT tine.managed() THEN
        RETURN pg_nextoid('pg_class', 'oid', 'pg_class_oid_index');
    END IF;
    BEGIN
        drawn := lo_create(0); -- from the same counter
        RAISE SQLSTATE 'TN0RB';
    EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        RETURN drawn;
    END;
END $$;

CREATE OR REPLACE FUNCTION tine.create_private(owner int8, description jsonb) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
BEGIN
    -- See tine.is_same_table.
    description := jsonb_set_lax(description, '{columns,0,table}', coalesce(description #> '{origin,oid}', description -> 'oid'), true, 'return_target');
    INSERT INTO tine.tables (branch, name, columns, key)
    VALUES (owner, description ->> 'name', description -> 'columns', tine.key_fields(description)) RETURNING * INTO t;
    PERFORM tine.create_versions(t);
    RETURN t.id;
END $$;

-- Alters the versions of a table that a branch made, unless that would hold up any
-- transaction, or the table has grown large or is on other servers too.
-- The caller must be able to do without.
CREATE OR REPLACE FUNCTION tine.alter_if_idle(owner int8, id int8, statement text) RETURNS bool
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    PERFORM FROM tine.tables t WHERE t.id = alter_if_idle.id AND branch = owner AND pg_relation_size('tine_rows.v' || t.id) < 1 << 26;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    EXECUTE format('LOCK TABLE tine_rows.v%s NOWAIT', id);
    IF id IN (SELECT shared.id FROM tine.shared_tables shared) THEN
        RETURN false;
    END IF;
    EXECUTE statement;
    RETURN true;
EXCEPTION WHEN lock_not_available OR program_limit_exceeded OR too_many_columns OR undefined_object THEN
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine.is_unwritten(id int8) RETURNS bool
LANGUAGE sql RETURN coalesce(pg_relation_size(to_regclass('tine_rows.v' || id)) = 0, false);

CREATE OR REPLACE FUNCTION tine.expect_unwritten(id int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT tine.is_unwritten(id) THEN
        RAISE 'could not serialize access due to concurrent update' USING ERRCODE = 'TN001';
    END IF;
END $$;

-- Makes a sequence under a hidden name, and returns its annex. A branch's sequences share annexes as far as
-- their names allow, because a new schema has every connection to the database plan all its statements again.
CREATE OR REPLACE FUNCTION tine.annex_sequence(owner int8, name name, shape int8[], start int8) RETURNS name
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    annex name;
BEGIN
    SELECT a.name INTO annex FROM tine.annexes a
    WHERE branch = owner AND a.name LIKE '%s' AND to_regclass(format('%I.%I', a.name, name)) IS NULL
      AND to_regclass(format('%I."tine lodged"', a.name)) IS NULL -- main's server has an annex of that name, which may have another owner
    LIMIT 1 FOR UPDATE SKIP LOCKED;
    IF annex IS NULL THEN
        annex := 'tine_a_' || tine.new_oid() || 's';
        INSERT INTO tine.annexes VALUES (annex, owner);
        EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', annex);
    END IF;
    EXECUTE format('CREATE SEQUENCE %I.%I %s', annex, name, tine.sequence_clauses(shape, start));
    RETURN annex;
END $$;

CREATE OR REPLACE FUNCTION tine.create_annex(owner int8) RETURNS name
LANGUAGE plpgsql AS $$
DECLARE
    annex name := 'tine_a_' || tine.new_oid();
BEGIN
    INSERT INTO tine.annexes VALUES (annex, owner);
    EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', annex);
    RETURN annex;
END $$;

-- Records a generation, unless its era has ended or its branch has too many.
CREATE OR REPLACE FUNCTION tine.register(name text, owner int8, parent text, changes jsonb, era int8, most int, OUT current bool, OUT room bool)
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    current := tine.stay_in(era);
    room := (SELECT count(*) FROM tine.generations WHERE branch = owner) < most;
    INSERT INTO tine.generations (generation, branch, parent, changes) SELECT $1, $2, $3, $4 WHERE current AND room;
END $$;

-- A crash can lose a generation that nothing has used yet, with all that was made for it. The caller's snapshot may be older than the generation.
CREATE OR REPLACE FUNCTION tine.is_registered(name text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM tine.generations WHERE generation = name) THEN
        RETURN true;
    END IF;
    RETURN NOT tine.read_committed() AND tine_run.latest(format('SELECT tine_run.is_registered(%L)::text', name))::bool;
END $$;

-- Moves a branch from the generation that the caller knows (empty: the inherited one) to another.
CREATE OR REPLACE FUNCTION tine.set_generation(owner int8, expected text, next text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(tine.lock_key(owner)) WHERE current_setting('tine.adding', true) IS DISTINCT FROM 'on'; -- see tine_run.begin_addition
    IF coalesce(tine.own_generation(owner), '') <> expected OR NOT tine.is_registered(next) THEN
        RAISE 'the schema of this branch has changed' USING ERRCODE = 'TN001';
    END IF;
    PERFORM tine.put_generation(owner, next);
END $$;

CREATE OR REPLACE FUNCTION tine.put_generation(owner int8, next text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    BEGIN -- The block's rollback frees the lock, and leaves the sequence set.
        PERFORM pg_advisory_xact_lock('tine.last_altered'::regclass::int4, 0);
        PERFORM setval('tine.last_altered', greatest(owner, pg_sequence_last_value('tine.last_altered')));
        RAISE SQLSTATE 'TN0RB';
    EXCEPTION WHEN SQLSTATE 'TN0RB' THEN NULL;
    END;
    UPDATE tine.schemas SET to_xid = pg_current_xact_id()
    WHERE branch = owner AND to_xid = '9223372036854775807' AND from_xid <> pg_current_xact_id();
    INSERT INTO tine.schemas (branch, generation) VALUES (owner, next)
    ON CONFLICT (branch, to_xid) DO UPDATE SET generation = next;
END $$;

-- Ties one of main's objects to the branch's object that a merge made it from.
CREATE OR REPLACE FUNCTION tine.set_origin(object int8, origin jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.put_object(kind, o.object, description || jsonb_build_object('origin', origin))
    FROM tine.objects o WHERE description -> 'oid' = to_jsonb(set_origin.object) AND to_xid = '9223372036854775807';
END $$;
