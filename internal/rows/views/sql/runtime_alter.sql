-- Schema changes. See package ddl.

CREATE OR REPLACE FUNCTION tine_run.trusted(statement text, signature text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF signature IS DISTINCT FROM encode(sha256(textsend(tine_run.verified_branch() || ' ' || statement) || tine_run.key()), 'hex') THEN
        RAISE 'permission denied' USING ERRCODE = 'insufficient_privilege';
    END IF;
    IF tine_run.recall('tine.adding') = '' THEN -- see tine_run.begin_addition
        -- Before the shared lock, or two changes at once would deadlock.
        PERFORM pg_advisory_xact_lock(tine.lock_key(tine_run.branch()));
        PERFORM set_config('tine.locks', '256,*,', true); -- nobody else can lock a row now
    END IF;
    PERFORM tine_run.begin_write();
    EXECUTE statement;
    IF tine_run.recall('tine.adding') <> '' AND tine_run.generation(tine_run.branch()) <> tine_run.field(6) THEN
        INSERT INTO tine_run.additions AS a VALUES (tine_run.branch(), tine_run.generation(tine_run.branch()), ARRAY[tine_run.field(6)])
        ON CONFLICT (branch) DO UPDATE SET generation = excluded.generation, since = excluded.since || CASE WHEN a.generation = tine_run.field(6) THEN a.since END;
    END IF;
END $$;

-- It belongs to the branch role, and inside it no other role can be assumed.
CREATE OR REPLACE FUNCTION tine_run.as_branch(statement text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE statement;
END $$;

-- Runs the statement that creates a branch's type or table in an annex, with the rights of a branch. The object is then the caller's.
CREATE OR REPLACE FUNCTION tine_run.create_in_annex(kind text, annex name, name name, statement text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    role regrole := (SELECT proowner FROM pg_proc WHERE oid = 'tine_run.as_branch'::regproc);
BEGIN
    EXECUTE format('GRANT CREATE ON SCHEMA %I TO %s', annex, role);
    PERFORM tine_run.as_branch(statement);
    EXECUTE format('ALTER %s %2$I.%3$I OWNER TO CURRENT_USER; REVOKE CREATE ON SCHEMA %2$I FROM %4$s', kind, annex, name, role);
END $$;

-- Whether another transaction has written the branch's table since a snapshot.
CREATE OR REPLACE FUNCTION tine_run.written_after(id int8, snapshot pg_snapshot) RETURNS bool
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    written bool;
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM tine_rows.v%s WHERE tine_branch = $1 AND NOT pg_visible_in_snapshot(tine_from, $2) AND tine_from <> $3)', id)
    INTO written USING tine_run.verified_branch(), snapshot, pg_current_xact_id();
    RETURN written;
END $$;

-- Whether the transaction's snapshot lacks a committed write of the branch's table.
CREATE OR REPLACE FUNCTION tine_run.misses_writes(id int8) RETURNS bool
LANGUAGE sql RETURN NOT tine_run.read_committed() AND tine_run.latest(format('SELECT tine_run.written_after(%s, %L)::text', id, pg_current_snapshot()))::bool;

-- For tine.is_registered.
CREATE OR REPLACE FUNCTION tine_run.is_registered(name text) RETURNS bool
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN EXISTS (SELECT FROM tine.generations WHERE generation = name);

-- Runs the steps of a change, and returns the number of rows that its tag counts.
CREATE OR REPLACE FUNCTION tine_run.alter(steps jsonb) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    step record;
    counted int8 := 0;
    failed bool;
BEGIN
    FOR step IN SELECT * FROM jsonb_to_recordset(steps)
        AS s (sql text, signature text, token text, counts bool, moves int8, begins bool, adds bool, alters int8[], touches int8[],
              code text, message text, detail text, "table" text, "constraint" text)
    LOOP
        IF step.begins THEN
            CONTINUE WHEN step.adds IS TRUE AND tine_run.begin_addition();
            PERFORM tine_run.begin_change(step.alters, step.touches);
        ELSIF step.sql IS NULL AND step.code ^@ '01' THEN
            RAISE WARNING USING MESSAGE = step.message, ERRCODE = step.code;
        ELSIF step.sql IS NULL AND step.detail IS NULL THEN
            RAISE NOTICE USING MESSAGE = step.message;
        ELSIF step.sql IS NULL THEN
            RAISE NOTICE USING MESSAGE = step.message, DETAIL = step.detail;
        ELSIF step.signature IS NOT NULL THEN
            PERFORM tine_run.trusted(step.sql, step.signature);
            PERFORM tine_run.bind(step.token) WHERE step.token IS NOT NULL;
        ELSIF step.code IS NULL THEN
            IF step.moves IS NOT NULL AND tine_run.misses_writes(step.moves) THEN
                RAISE 'could not serialize access due to concurrent update' USING ERRCODE = 'serialization_failure';
            END IF;
            EXECUTE step.sql;
            IF step.counts THEN
                GET DIAGNOSTICS counted = ROW_COUNT;
            END IF;
        ELSE
            -- A new constraint must also hold for rows that the transaction's snapshot does not show.
            IF tine_run.read_committed() THEN
                EXECUTE 'SELECT EXISTS (' || step.sql || ')' INTO failed;
            ELSE
                failed := tine_run.latest('SELECT EXISTS (' || step.sql || ')::text');
            END IF;
            IF failed THEN
                RAISE USING ERRCODE = step.code, MESSAGE = step.message, TABLE = coalesce(step."table", ''), CONSTRAINT = coalesce(step."constraint", '');
            END IF;
        END IF;
    END LOOP;
    RETURN counted;
END $$;

-- After a rollback to a savepoint, the transaction's own context knows its schema and the token may not.
CREATE OR REPLACE FUNCTION tine_run.may_commit(token text) RETURNS bool
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tine_run.recall('tine.context') = '' THEN
        PERFORM set_config('tine.context', split_part(token, E'\n', 1), true);
    END IF;
    RETURN tine.check_open(tine_run.verified_branch());
END $$;

CREATE OR REPLACE FUNCTION tine_run.bind_session(context text, translations text) RETURNS bool
LANGUAGE sql RETURN num_nulls(set_config('tine.context', context, false), set_config('tine.translations', translations, false),
    set_config('tine.began', '', false), context = '' AND set_config('tine.drawn', '', false) = '') = 0;

-- Precedes a procedure's COMMIT, as the door's own statements precede a client's.
CREATE OR REPLACE FUNCTION tine_run.before_commit() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    began CONSTANT pg_catalog.text := tine_run.recall('tine.began');
BEGIN
    PERFORM tine_run.may_commit(''), tine_run.bind_session(tine_run.recall('tine.context'), -- the mark is for tine_run.translated
            pg_catalog.jsonb_set(coalesce(nullif(tine_run.recall('tine.translations'), ''), '{}')::jsonb, '{committed}', '""')::text),
        pg_catalog.set_config('tine.began', began, true), -- for deferred triggers
        set_config('synchronous_commit', 'on', true), tine_run.lock_commit(),
        CASE current_setting('client_min_messages') WHEN 'error' THEN set_config('client_min_messages', 'warning', true) END;
    RAISE INFO SQLSTATE 'TN006';
END $$;
