-- Keeping what main's DDL is about to destroy.
--
-- Before a statement, an event trigger is told nothing; after it, the rows are gone. So a statement that may destroy any is
-- first run in a subtransaction, as far as its changes to the catalogs, and rolled back. Three triggers take turns:
-- before_ddl finds the statement, rehearse_ddl runs it with the caller's own rights, and preserve acts on what that showed.
-- Whatever escapes is stopped by the dependencies of the live view, or by after_ddl.

-- Whether the running DDL is a rehearsal. A statement that merely seems one is rolled back like one. Tine's own, inside a rehearsal, is none.
CREATE OR REPLACE FUNCTION tine.rehearsing() RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN pg_catalog.textregexeq(stack, 'rehearse_ddl"?[(][)]') AND NOT tine.own_ddl();
END $$;

-- Says what to do about each statement that may be running: whether to rehearse it, and which tables it will lock exclusively.
CREATE OR REPLACE FUNCTION tine.plan_ddl(tag text, path name[], backslashes bool) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    s record;
    shape text;
    named oid[];
    converts bool;
    concurrent bool;
    retypes bool;
    plan jsonb := '[]';
BEGIN
    FOR s IN SELECT * FROM jsonb_to_recordset(tine.running_statements(tag, backslashes)) AS (statement text, words text[]) LOOP
        shape := (SELECT string_agg(CASE WHEN word ^@ '"' THEN '"' ELSE word END, ' ' ORDER BY n) FROM unnest(s.words[3:]) WITH ORDINALITY w (word, n));
        shape := ' ' || regexp_replace(shape, 'u & "( uescape '')?', '"', 'g') || ' ';
        named := CASE WHEN tag IN ('ALTER TABLE', 'DROP TABLE', 'DROP INDEX') THEN ARRAY(SELECT r.named FROM tine.named_relations(s.words, path) r) END;
        converts := shape ~ ' alter (column |attribute )?[^ ]+ (set data type|type|set expression) ';
        concurrent := shape ~ '^ concurrently | detach partition .* concurrently $';
        retypes := CASE
            WHEN tag IN ('ALTER TYPE', 'ALTER DOMAIN', 'ALTER COLLATION', 'ALTER SCHEMA') THEN shape !~ ' (add value|owner to|set default|drop default|refresh version) '
            WHEN tag = 'CREATE VIEW' THEN s.words[2] = 'or' -- a replacement can add columns
            WHEN tag = 'ALTER EXTENSION' THEN shape ~ ' set schema '
            WHEN tag IN ('ALTER TABLE', 'DROP TABLE') THEN NOT concurrent AND (tag = 'DROP TABLE' OR shape ~ ' (add|drop|rename|type) ') AND (
                array_position(named, NULL) IS NOT NULL OR shape ~ ' cascade '
                OR EXISTS (SELECT FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = ANY (named) AND tine.is_named_type(t)))
            WHEN tag ^@ 'ALTER' THEN shape ~ ' (add|drop|rename|type) '
            ELSE tag ~ '^DROP (TYPE|DOMAIN|COLLATION|EXTENSION|FUNCTION|ROUTINE|AGGREGATE|OPERATOR|TEXT SEARCH|OWNED|.*(VIEW|TABLE))' OR tag <> 'DROP INDEX' AND shape ~ ' cascade $' END;
        plan := plan || jsonb_build_object(
            'retypes', retypes,
            'hasty', tine.managed(), -- see tine.clear_the_way
            -- An update's script cannot be rehearsed, and may drop any of the extension's functions and operators.
            'changed', CASE WHEN tag = 'ALTER EXTENSION' AND shape ~ ' update ' THEN tine.held_members() END,
            'rehearsal', CASE WHEN retypes OR CASE tag
                WHEN 'ALTER TABLE' THEN converts OR shape ~ ' drop (?!(not|default|constraint) |(identity|expression) (,|if |$))' OR shape ~ ' drop (identity|expression) '
                ELSE tag = 'DROP TABLE' END THEN s.statement END,
            'named', CASE WHEN array_position(named, NULL) IS NULL THEN named END,
            'converts', converts,
            'confined', tag = 'ALTER TABLE' AND shape !~ ' cascade ',
            'recomputes', shape ~ ' set expression ',
            -- Every type that the statement may name, if that is plain. See tine.loosen.
            'types', CASE WHEN tag IN ('ALTER TYPE', 'ALTER DOMAIN') AND '&' <> ALL (s.words) THEN (
                SELECT array_agg(t.oid)::text FROM unnest(s.words[3:]) word JOIN pg_type t
                ON typname = (CASE WHEN word ~ '^([a-z_"]|[^\x01-\x7f])' THEN parse_ident(word, false) END)[1]::name) END,
            -- These take only locks that let readers pass.
            'exclusive', NOT concurrent AND (tag <> 'ALTER TABLE'
                OR regexp_replace(shape, ' add (constraint [^ ]+ )?foreign key ', ' ', 'g') ~ ' (add|drop|alter(?! (column )?[^ ]+ set statistics )|rename|detach|schema) '),
            -- Describing the table will read partitions that PostgreSQL leaves alone.
            'partitions', tag = 'ALTER TABLE' AND shape ~ '^ (if exists )?only .* (add|alter) ' AND shape !~ ' (foreign key|set statistics) ',
            'detached', CASE WHEN concurrent AND tag = 'ALTER TABLE' THEN ARRAY(
                SELECT r.named FROM tine.named_relations(s.words, path) r WHERE is_partition AND (r.named IS NOT NULL OR '&' = ANY (s.words))) END);
    END LOOP;
    RETURN plan;
END $$;

-- False only if a plan is sure to name no relation but temporary ones.
CREATE OR REPLACE FUNCTION tine.concerns_main(plan jsonb) RETURNS bool
LANGUAGE sql STABLE RETURN plan = '[]' OR EXISTS (
    SELECT FROM jsonb_to_recordset(plan) AS (named oid[])
    WHERE named IS NULL OR EXISTS (SELECT unnest(named) EXCEPT SELECT oid FROM pg_class WHERE oid = ANY (named) AND relpersistence = 't'));

-- It is no definer, and keeps the caller's search_path.
CREATE OR REPLACE FUNCTION tine.rehearse_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET client_min_messages = error AS $$
DECLARE
    plan pg_catalog.text := pg_catalog.current_setting('tine.plan', true);
    step pg_catalog.jsonb;
    statement pg_catalog.text;
    finding pg_catalog.text;
    again pg_catalog.jsonb;
    findings pg_catalog.jsonb := '[]';
BEGIN
    IF pg_catalog.starts_with(plan, '[') IS NOT TRUE THEN
        RETURN;
    END IF;
    PERFORM pg_catalog.set_config('tine.plan', '', true);
    FOR step IN SELECT pg_catalog.jsonb_array_elements(plan::pg_catalog.jsonb) LOOP
        statement := pg_catalog.jsonb_object_field_text(step, 'rehearsal');
        again := pg_catalog.jsonb_build_object('hasty', pg_catalog.jsonb_object_field(step, 'hasty'));
        WHILE statement IS NOT NULL LOOP
            BEGIN
                PERFORM pg_catalog.set_config('tine.step', pg_catalog.jsonb_concat(step, again)::pg_catalog.text, true);
                EXECUTE statement;
                RAISE SQLSTATE 'TN0R1' USING DETAIL = '{}';
            EXCEPTION WHEN SQLSTATE 'TN0R1' THEN
                GET STACKED DIAGNOSTICS finding = PG_EXCEPTION_DETAIL;
                step := pg_catalog.jsonb_concat(step, finding::pg_catalog.jsonb);
                EXIT;
            WHEN SQLSTATE 'TN0R2' THEN -- see tine.loosen
                GET STACKED DIAGNOSTICS finding = PG_EXCEPTION_DETAIL;
                again := finding::pg_catalog.jsonb;
            WHEN OTHERS THEN
                -- Nothing of Tine's causes a wrong name or a lack of rights, so the way need not be cleared for those.
                IF pg_catalog.jsonb_object_field_text(again, 'hasty')::pg_catalog.bool
                   AND NOT (pg_catalog.jsonb_object_field_text(step, 'hasty')::pg_catalog.bool AND pg_catalog.starts_with(SQLSTATE, '42')) THEN
                    again := pg_catalog.jsonb_concat(again, '{"hasty": false}');
                ELSIF pg_catalog.int4eq(pg_catalog.jsonb_array_length(plan::pg_catalog.jsonb), 1) THEN
                    RAISE; -- the statement's own error, with no mention of Tine's views
                ELSE
                    EXIT;
                END IF;
            END;
        END LOOP;
        findings := pg_catalog.jsonb_concat(findings, step);
    END LOOP;
    PERFORM pg_catalog.set_config('tine.findings', findings::pg_catalog.text, true);
END $$;

-- Drops what of Tine's would stop a rehearsal, on a managed main. Most statements are stopped only by the live views of the tables that they
-- name, and dropping more would hold up writers. So the rest goes only once a hasty try has failed.
CREATE OR REPLACE FUNCTION tine.clear_the_way(named jsonb, ties tid[], hasty bool) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    held record;
BEGIN
    PERFORM tine.enter();
    EXECUTE coalesce((SELECT 'DROP VIEW IF EXISTS ' || string_agg('tine_rows.l' || id, ', ' ORDER BY id) || ' CASCADE' FROM tine.tables
        WHERE relation IS NOT NULL AND coalesce(named ? relation::text, NOT hasty)), '');
    FOR held IN SELECT DISTINCT holder_class, holder, relkind, CASE WHEN relkind = 'r' THEN attname END AS field
        FROM ONLY pg_depend d, tine.holds_on(refclassid, refobjid) LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (holder_class, holder)
        LEFT JOIN pg_attribute ON (attrelid, attnum) = (c.oid, part)
        WHERE NOT hasty AND d.ctid = ANY (ties) AND (class, dependant, part) = (classid, objid, objsubid) ORDER BY holder DESC
    LOOP
        EXECUTE coalesce((SELECT CASE WHEN held.relkind = 'r' THEN 'ALTER TABLE ' || identity || ' DROP IF EXISTS ' || quote_ident(held.field)
            ELSE concat_ws(' ', 'DROP', CASE WHEN held.relkind = 'c' THEN 'TYPE' ELSE type END, identity) END || ' CASCADE'
            FROM pg_identify_object(held.holder_class, held.holder, 0) WHERE identity IS NOT NULL), '');
    END LOOP;
    PERFORM tine.leave();
END $$;

-- Some types, and all that is made of them.
CREATE OR REPLACE FUNCTION tine.made_of(types oid[]) RETURNS TABLE (catalog oid, object oid)
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE found (catalog, object) AS (
        SELECT 'pg_type'::regclass::oid, unnest(types)
        UNION
        SELECT coalesce(whole.tableoid, classid), coalesce(whole.oid, objid) FROM found,
            LATERAL (SELECT classid, objid FROM ONLY pg_depend WHERE (refclassid, refobjid) = (found.catalog, found.object) OFFSET 0) part
            LEFT JOIN LATERAL (SELECT c.tableoid, c.oid FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class WHERE (r.tableoid, r.oid) = (classid, objid) OFFSET 0) whole ON true)
    TABLE found
$$;

DROP FUNCTION IF EXISTS tine.loosen();
-- Lets a rehearsal ignore the live views, which it then neither trips over nor locks, by deleting their rows of pg_depend.
--
-- Unrelated DDL deletes some of the same rows, in its own order. So if one is busy the rehearsal is rolled back, and the next waits
-- for it with none. No inner block may take them: once it had ended, whoever wanted one would wait for the whole transaction.
-- Before it waits, a DROP is tried in haste without the busy rows. If it needs one, it meets their holder and fails.
-- A change of a type would not fail so. It waits, but only for the rows of what is made of that type.
CREATE OR REPLACE FUNCTION tine.loosen(tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_tidscan = on AS $$
DECLARE
    step CONSTANT jsonb := current_setting('tine.step');
    named CONSTANT jsonb := nullif(step -> 'named', 'null');
    hasty CONSTANT bool := step @> '{"hasty": true}';
    target regclass;
    ties tid[];
    first_ties tid[] := step ->> 'first_ties';
    busy tid := step ->> 'busy';
BEGIN
    -- A cascade can lock a partition before its table: see tine.exclude_readers.
    PERFORM set_config('deadlock_timeout', '10s', true) WHERE NOT tine.managed();
    IF hasty AND NOT tine.managed() THEN
        PERFORM set_config('lock_timeout', '100ms', true);
    ELSIF busy IS NOT NULL THEN
        PERFORM set_config('tine.step', (step - 'busy')::text, true); -- the user's event triggers may run DDL too
        BEGIN
            PERFORM FROM ONLY pg_depend WHERE ctid = busy FOR UPDATE;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
            PERFORM pg_sleep(pg_backend_pid() % 16 / 1000.0); -- lest two keep meeting
        END;
    END IF;
    -- The statement would wait for this lock anyway, while its holder replaced the view.
    FOR target IN SELECT relation FROM tine.tables JOIN pg_class c ON c.oid = relation WHERE named ? relation::text AND relkind <> 'm' ORDER BY id LOOP
        BEGIN
            EXECUTE format('LOCK TABLE ONLY %s', target);
        EXCEPTION WHEN undefined_table OR syntax_error THEN
            NULL; -- it has been dropped or renamed, which the statement will find for itself
        END;
    END LOOP;
    ties := CASE WHEN step -> 'retypes' = 'true' THEN tine.note_holds() END;
    IF tine.managed() THEN
        PERFORM tine.clear_the_way(named, ties, hasty);
        RETURN;
    END IF;
    ties := ties || ARRAY(SELECT ctid FROM ONLY pg_depend WHERE classid = 'pg_rewrite'::regclass AND deptype = 'n' AND objid = ANY (ARRAY(
        SELECT r.oid FROM tine.tables t JOIN pg_rewrite r ON ev_class = to_regclass('tine_rows.l' || t.id)
        WHERE relation IS NOT NULL AND (named IS NULL OR named ? relation::text))));
    DELETE FROM ONLY pg_depend WHERE ctid = ANY (ARRAY(SELECT ctid FROM ONLY pg_depend WHERE ctid = ANY (ties) FOR UPDATE SKIP LOCKED));
    -- It waits only for the rows that it first found, since each migration leaves new ones for the next to hold.
    first_ties := coalesce(first_ties, ties);
    SELECT ctid INTO busy FROM ONLY pg_depend WHERE ctid = ANY (ARRAY(SELECT unnest(ties) INTERSECT SELECT unnest(first_ties)))
      AND (step ->> 'types' IS NULL OR (refclassid, refobjid) IN (SELECT * FROM tine.made_of((step ->> 'types')::oid[])));
    IF FOUND AND NOT hasty THEN
        RAISE SQLSTATE 'TN0R2' USING DETAIL = jsonb_build_object('busy', busy, 'first_ties', first_ties::text, 'hasty', tag ^@ 'DROP');
    END IF;
END $$;

-- Ends a rehearsal, with what the catalogs now say of types, and of the tables that it has locked. An ALTER TABLE that names its
-- tables changes no other's columns, whatever the transaction's earlier statements have locked.
CREATE OR REPLACE FUNCTION tine.end_rehearsal(rewrites bool) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    step CONSTANT jsonb := current_setting('tine.step');
    converts CONSTANT bool := step -> 'converts';
    locked CONSTANT oid[] := CASE WHEN step @> '{"confined": true, "retypes": false, "named": []}'
        THEN ARRAY(SELECT jsonb_array_elements_text(step -> 'named')::oid)
        ELSE ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock') END;
BEGIN
    RAISE SQLSTATE 'TN0R1' USING DETAIL = jsonb_build_object('changed', tine.changed_objects(), 'losses', (
        SELECT coalesce(jsonb_agg(jsonb_build_object(
            'relation', t.relation,
            'whole', NOT EXISTS (SELECT FROM pg_class WHERE oid = t.relation),
            -- These include what earlier statements wrote: see tine.converted.
            'written', (SELECT jsonb_agg(jsonb_build_object('relation', attrelid, 'number', attnum, 'writer', xmin))
                FROM pg_attribute WHERE converts AND attrelid = ANY (t.relation || t.leaves) AND attnum > 0 AND NOT attisdropped AND tine.wrote(xmin)),
            'altered', ARRAY(SELECT field FROM tine.real_columns(t) WHERE converts AND (rewrites OR step -> 'recomputes' = 'true' OR NOT tine.only_widened(t, ARRAY[field]))),
            'columns', ARRAY(
                SELECT c.name FROM tine.columns(t.columns) c JOIN pg_attribute ON attrelid = t.relation AND 'c' || attnum = field
                WHERE attisdropped AND c.name IS NOT NULL),
            'leaves', ARRAY(SELECT unnest(t.leaves) EXCEPT SELECT oid FROM pg_class WHERE oid = ANY (t.leaves))) ORDER BY t.id), '[]')
        FROM tine.tables t WHERE relation = ANY (locked) OR leaves && locked));
END $$;

-- The fields that a rehearsal has written, given those that its transaction had by its end. The rollback has left the others as they were.
CREATE OR REPLACE FUNCTION tine.converted(t tine.tables, written jsonb) RETURNS text[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT DISTINCT 'c' || root.attnum FROM jsonb_to_recordset(written) AS w (relation oid, number int2, writer xid)
    JOIN pg_attribute a ON (a.attrelid, a.attnum) = (relation, number) JOIN pg_attribute root ON (root.attrelid, root.attname) = (t.relation, a.attname)
    WHERE NOT a.xmin = writer);

-- Waits for the branches that use a table, and holds up new ones. A branch locks the versions before it locks main's
-- table, so DDL must too. If this transaction has locked main's table already, the branch is to lose the deadlock.
CREATE OR REPLACE FUNCTION tine.exclude_readers(id int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.seize('tine_rows.v' || id), tine.tell_writers(id);
END $$;

-- Waits for other DDL of a table, and with whole for its branches too. Returns its side tables, which that DDL may have replaced, or NULL.
-- A rehearsal lets go of its locks, so two statements can both be rehearsed. Neither may copy anything before its turn, or each would wait for the other's copy.
CREATE OR REPLACE FUNCTION tine.take_turn(target oid, whole bool) RETURNS tine.tables
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
    tried int8;
    had bool;
BEGIN
    LOOP
        SELECT * INTO t FROM tine.tables WHERE relation = target;
        IF t.id IS NULL OR t.id = tried AND had THEN
            RETURN t;
        ELSIF t.id = tried THEN -- this transaction's snapshot is older
            RAISE 'could not serialize access due to a concurrent change of %', t.name USING ERRCODE = 'serialization_failure';
        END IF;
        tried := t.id;
        BEGIN
            IF whole THEN
                PERFORM tine.exclude_readers(t.id);
            ELSE
                EXECUTE format('LOCK TABLE tine_rows.v%s IN SHARE UPDATE EXCLUSIVE MODE', t.id);
            END IF;
            had := true;
        EXCEPTION WHEN undefined_table THEN
            had := false;
        END;
    END LOOP;
END $$;

-- Locks a side table. If this transaction has a weaker lock already, for which one of the table's holders waits, PostgreSQL
-- calls that a deadlock at once, whatever the timeout. A branch then gives way, and Tine's own work soon gives up by itself.
CREATE OR REPLACE FUNCTION tine.seize(side text) RETURNS void
LANGUAGE plpgsql SET deadlock_timeout = '10s' AS $$
DECLARE
    deadline CONSTANT timestamptz := clock_timestamp() + interval '5 seconds';
BEGIN
    PERFORM tine.dismiss_vacuum(side::regclass);
    LOOP
        BEGIN
            EXECUTE 'LOCK TABLE ' || side;
            RETURN;
        EXCEPTION WHEN deadlock_detected THEN
            IF clock_timestamp() > deadline THEN
                RAISE;
            END IF;
        END;
        PERFORM tine.signal(pid, true) FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE relation = side::regclass AND database = datid AND NOT granted AND starts_with(usename, 'tine_branch');
        PERFORM pg_sleep(0.05), pg_stat_clear_snapshot();
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.lock_soon(target regclass, mode text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', target, mode);
END $$;

-- Locks a partitioned table together with its partitions. Whoever has a partition may go on to want the table, as pg_restore does,
-- so a busy partition is waited for with nothing held. If they are never all free, the statement waits for them as it goes.
CREATE OR REPLACE FUNCTION tine.lock_partitions(named oid[], mode text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    top CONSTANT regclass := (SELECT oid FROM pg_class c WHERE oid = ANY (named) AND relkind = 'p'
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent = ANY (named)) LIMIT 1);
    side CONSTANT int8 := (SELECT id FROM tine.tables WHERE relation = pg_partition_root(top));
    busy regclass;
BEGIN
    IF side IS NULL THEN
        RETURN;
    END IF;
    FOR attempt IN 1 .. 20 + cardinality(named) LOOP
        busy := NULL;
        BEGIN
            PERFORM tine.exclude_readers(side);
            EXECUTE format('LOCK TABLE ONLY %s', top);
            FOR busy IN SELECT oid FROM pg_class WHERE oid = ANY (named) AND oid <> top AND relkind IN ('r', 'p') ORDER BY oid LOOP
                PERFORM tine.lock_soon(busy, mode);
            END LOOP;
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            IF busy IS NULL THEN
                RAISE; -- the caller's own lock_timeout
            END IF;
        END;
        BEGIN
            EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', busy, mode);
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
            NULL;
        END;
    END LOOP;
EXCEPTION WHEN undefined_table OR syntax_error THEN
    NULL; -- one has been dropped or renamed, which the statement will find for itself
END $$;

-- Attaching the last partition's index can give a table its key, and it then gets new side tables, for which it is locked whole.
CREATE OR REPLACE FUNCTION tine.before_attaching_key(path name[], backslashes bool) RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    unfinished CONSTANT oid[] := ARRAY(SELECT indrelid FROM pg_index i WHERE indisunique AND NOT indisvalid
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = i.indrelid AND indisprimary AND indisvalid));
    root oid;
BEGIN
    IF unfinished = '{}' THEN
        RETURN;
    ELSIF NOT tine.enter() THEN
        RETURN;
    END IF;
    FOR root IN SELECT DISTINCT pg_partition_root(named)::oid
        FROM jsonb_to_recordset(tine.running_statements('ALTER INDEX', backslashes)) AS s (words text[]), tine.named_relations(s.words, path)
        WHERE is_partition AND pg_partition_root(named) = ANY (unfinished) ORDER BY 1
    LOOP
        PERFORM tine.lock_partitions(ARRAY(
            WITH RECURSIVE tree (part) AS (SELECT root UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part) TABLE tree), 'ACCESS EXCLUSIVE');
    END LOOP;
    PERFORM tine.leave();
END $$;

-- A transaction with one snapshot can copy a table only if nobody has written it since. This keeps writers out, and
-- asks the history by building an index on it, which reads the rows that the snapshot hides, deleted ones too.
CREATE OR REPLACE FUNCTION tine.require_seen(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT relkind FROM pg_class WHERE oid = t.relation) <> 'm' THEN -- a refresh waits for the entry instead
        EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', t.relation::regclass);
    END IF;
    PERFORM FROM tine.tables WHERE id = t.id FOR UPDATE;
    BEGIN
        IF t.id = ANY (tine.unseen_rewrites()) THEN
            RAISE division_by_zero;
        END IF;
        EXECUTE format('CREATE INDEX ON tine_rows.h%s ((tine_order / 0)) WHERE tine_to <> %L AND NOT pg_visible_in_snapshot(tine_to, %L)',
            t.id, pg_current_xact_id(), pg_current_snapshot());
        RAISE SQLSTATE 'TN0RB';
    EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
        NULL;
    WHEN division_by_zero THEN
        RAISE 'could not serialize access due to a concurrent change of %', t.name USING ERRCODE = 'serialization_failure',
            HINT = 'Forks need a copy of the table. Lock it before the first query of the transaction, or use READ COMMITTED.';
    END;
END $$;

-- Has after_ddl look at a table again, whatever the statement turns out to do.
CREATE OR REPLACE FUNCTION tine.disturb(relation oid) RETURNS text
LANGUAGE sql RETURN set_config('tine.disturbed', concat_ws(',', nullif(current_setting('tine.disturbed', true), ''), relation), true);

-- Cuts refuse partitions whose rows have left their table, and that are not yet tables of their own.
CREATE OR REPLACE FUNCTION tine.describe_detaching(relation oid, detached oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was CONSTANT jsonb := tine.current_description('table', relation);
BEGIN
    PERFORM tine.share_schema();
    PERFORM tine.put_object('table', relation::int8, jsonb_set(was, '{partitions}', jsonb_agg(
        p || CASE WHEN (p ->> 'oid')::oid = ANY (detached) THEN '{"refused": "an unfinished DETACH PARTITION CONCURRENTLY"}'::jsonb ELSE '{}' END ORDER BY n)))
    FROM jsonb_array_elements(was -> 'partitions') WITH ORDINALITY l (p, n);
END $$;

CREATE OR REPLACE FUNCTION tine.preserve() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = warning SET jit = off SET constraint_exclusion = off
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    findings CONSTANT text := current_setting('tine.findings', true);
    step record;
    loss record;
    t tine.tables;
    fields text[];
    locked oid[]; -- the tables that a step keeps readers from
    widened jsonb := '{}'; -- the fields of each set of side tables
BEGIN
    IF findings ^@ '[' IS NOT TRUE OR tine.rehearsing() THEN
        RETURN;
    END IF;
    PERFORM set_config('tine.findings', '', true);
    UPDATE tine.cells SET statements = statements - 1; -- see tine.before_ddl
    IF NOT tine.enter() THEN
        RETURN;
    END IF;
    FOR step IN SELECT * FROM jsonb_to_recordset(findings::jsonb) AS (changed jsonb, losses jsonb, named oid[], exclusive bool, partitions bool, detached oid[]) LOOP
        locked := ARRAY(SELECT coalesce(pg_partition_root(named), named) FROM unnest(step.named) named WHERE step.exclusive);
        PERFORM tine.dismiss_side_vacuums(id) FROM tine.tables WHERE relation = ANY (locked);
        PERFORM tine.lock_partitions(step.named, 'ACCESS SHARE') WHERE step.partitions;
        PERFORM tine.set_aside(step.changed) WHERE step.changed IS NOT NULL;
        FOR loss IN SELECT * FROM jsonb_to_recordset(step.losses) AS (relation oid, whole bool, written jsonb, altered text[], columns name[], leaves oid[]) LOOP
            SELECT * INTO t FROM tine.tables WHERE relation = loss.relation;
            CONTINUE WHEN NOT FOUND;
            fields := tine.converted(t, loss.written);
            CONTINUE WHEN NOT loss.whole AND fields = '{}' AND loss.columns = '{}' AND loss.leaves = '{}';
            t := tine.take_turn(loss.relation, false);
            CONTINUE WHEN t.id IS NULL;
            PERFORM tine.disturb(t.relation);
            -- Of several statements that may be the running one, none is taken at its word.
            IF loss.whole OR fields && loss.altered OR fields <> '{}' AND jsonb_array_length(findings::jsonb) > 1 OR NOT tine.keep_columns(t, loss.columns) THEN
                PERFORM tine.copy_ahead(t.id);
                PERFORM tine.retire(now) FROM tine.tables now WHERE now.relation = t.relation; -- other DDL may have gone first
            ELSIF fields <> '{}' THEN
                widened := widened || jsonb_build_object(t.id, fields);
            ELSIF loss.leaves <> '{}' THEN
                PERFORM tine.exclude_readers(t.id);
                PERFORM tine.unwatch(now, leaf) FROM tine.tables now, unnest(loss.leaves) leaf WHERE now.id = t.id AND leaf = ANY (now.leaves) AND leaf <> now.relation;
            END IF;
        END LOOP;
        IF array_position(step.detached, NULL) IS NOT NULL AND tine.must_preserve('a partition') THEN
            RAISE 'Tine cannot tell which partition this statement would hide from the forks that read it'
            USING ERRCODE = 'feature_not_supported', HINT = 'Leave out CONCURRENTLY.';
        END IF;
        -- DETACH CONCURRENTLY takes the rows away when this transaction commits, yet a plan made about then may still read them.
        FOR t IN SELECT * FROM tine.tables WHERE leaves && step.detached AND relation <> ALL (step.detached) LOOP
            PERFORM tine.exclude_readers(t.id);
            PERFORM tine.unwatch(t, leaf) FROM unnest(t.leaves) leaf WHERE leaf = ANY (step.detached);
            PERFORM tine.create_live(t, step.detached), tine.describe_detaching(t.relation, step.detached);
        END LOOP;
        PERFORM tine.take_turn(relation, true) FROM (SELECT relation FROM tine.tables WHERE relation = ANY (locked) ORDER BY id) used;
    END LOOP;
    PERFORM tine.begin_widening(widened) WHERE widened <> '{}';
    PERFORM tine.let_go() WHERE TG_TAG <> 'ALTER TABLE' AND findings::jsonb @? '$[*].losses[*]';
    PERFORM tine.leave();
END $$;
