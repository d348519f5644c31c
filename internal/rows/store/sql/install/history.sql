-- What main writes to its history.
--
-- Every transaction that changes a key leaves a row for it. The first holds the
-- row that it replaced, from the transaction that left the key's previous
-- history row; any other is marked absent. So at most one history row of a key
-- is visible in a cut, and it can tell by itself.

-- False if this transaction did not write a visible row, whose xmin may be a savepoint's. True is only a hint:
-- a frozen row keeps its xmin while those 32 bits come round again, and a rewrite stamps every row of a table.
CREATE OR REPLACE FUNCTION tine.wrote(writer xid) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    me int8 := pg_current_xact_id()::text::int8;
    ahead int8 := (writer::text::int8 - me) & 4294967295;
BEGIN
    RETURN ahead = 0 OR (ahead < 2147483648 AND pg_xact_status((me + ahead)::text::xid8) = 'in progress');
EXCEPTION WHEN invalid_parameter_value THEN
    RETURN false; -- a frozen row, whose old id now lies in the future
END $$;

CREATE OR REPLACE FUNCTION tine.refuse_branch() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'a branch cannot write to main' USING ERRCODE = 'insufficient_privilege';
END $$;

-- The values of a trigger's OLD or NEW, which leave virtual columns empty.
CREATE OR REPLACE FUNCTION tine.trigger_values(columns jsonb, source text) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT string_agg(CASE WHEN name IS NULL THEN format(', (SELECT %s FROM (SELECT %s.*) r)', "default", source)
                      WHEN generated = 'v' THEN format(', tine_%s_%s', source, field)
                      ELSE format(', %s."%s"', source, replace(name, '"', '""')) END, '' ORDER BY ordinal)
    FROM tine.columns(columns));

-- Puts a trigger's body in a block that computes those. PostgreSQL lets a row be written whose virtual column
-- cannot be read, so the history takes it too, with a NULL.
CREATE OR REPLACE FUNCTION tine.with_virtual_values(t tine.tables, body text) RETURNS text
LANGUAGE sql STABLE RETURN coalesce((
    SELECT 'DECLARE ' || string_agg(format('tine_%s_%s tine_rows.h%s.%2$s%%TYPE;', source, field, t.id), ' ') || ' BEGIN ' || string_agg(format(
        'BEGIN tine_%1$s_%2$s := (SELECT %3$s FROM (SELECT %1$s.*, TG_RELID AS tableoid) r); EXCEPTION WHEN OTHERS THEN NULL; END;', source, field, "default"), ' ') || body || 'END;'
    FROM tine.columns(t.columns), unnest('{OLD,NEW}'::text[]) source
    WHERE generated = 'v' AND name IS NOT NULL AND (source = 'OLD' OR t.key = '{}')), body);

CREATE OR REPLACE FUNCTION tine.is_partitioned(t tine.tables) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_class WHERE oid = t.relation AND relkind = 'p');

-- How a recorder ends: it marks the key that a row leaves, and the one that it takes. See marks.go in package land.
-- A row that changes partition fires a DELETE and then an INSERT. So a deletion leaves its command's id and the place of its
-- record in a setting. The id of one that deletes the transaction's own row cannot be read, and any of that statement will do.
CREATE OR REPLACE FUNCTION tine.move_records(t tine.tables) RETURNS text
LANGUAGE sql STABLE RETURN (SELECT format($sql$
    IF TG_OP = 'UPDATE' AND NOT (%3$s) THEN
        %2$s VALUES (-2, 1, pg_current_xact_id() %4$s), (-3, 1, pg_current_xact_id() %5$s) ON CONFLICT DO NOTHING;
    END IF;
$sql$ || CASE WHEN tine.is_partitioned(t) THEN $sql$
    DECLARE
        tine_statement text := concat(%1$s, '@', extract(epoch FROM statement_timestamp()));
        tine_deleted text[] := string_to_array(current_setting('tine.deleted', true), ' ');
    BEGIN
        IF TG_OP = 'INSERT' AND tine_deleted[1] = tine_statement AND tine_deleted[2] IN ('any', NEW.cmin::text) THEN
            %2$s SELECT -2, 1, pg_current_xact_id() %6$s FROM tine_rows.h%1$s h WHERE h.ctid = tine_deleted[3]::tid
            UNION ALL SELECT -3, 1, pg_current_xact_id() %5$s ON CONFLICT DO NOTHING;
        END IF;
        PERFORM set_config('tine.deleted', CASE WHEN TG_OP = 'DELETE' THEN concat_ws(' ', tine_statement,
            CASE WHEN age(OLD.xmin) > 0 THEN OLD.cmax::text ELSE 'any' END,
            (SELECT h.ctid FROM tine_rows.h%1$s h WHERE %7$s AND h.tine_to >= pg_current_xact_id() AND (h.tine_to = pg_current_xact_id()) IS TRUE LIMIT 1))
            ELSE '' END, true);
    END;
$sql$ ELSE '' END,
    t.id, format('INSERT INTO tine_rows.o%s (tine_after, tine_origin_branch, tine_origin_from %s)', t.id, tine.each(key, ', %s', '')),
    tine.each(key, 'NEW.%2$s::%3$s %5$s OLD.%2$s::%3$s', ' AND '), tine.trigger_values(key, 'OLD'), tine.trigger_values(key, 'NEW'),
    tine.each(key, ', h.%s', ''), tine.each(key, 'h.%1$s %5$s OLD.%2$s::%3$s', ' AND '))
FROM tine.key_columns(t) key);

-- How a recorder begins. PL/pgSQL compiles each expression that it reaches again in every transaction, so the usual
-- writes get one test and one statement: an insertion, and the update in place or the deletion of a committed row. For
-- those it does what tine.create_recorder's would, if the key has no history or its greatest transaction wrote the row.
-- The key's last column is searched as a range, for an order that only the key's index has.
CREATE OR REPLACE FUNCTION tine.usual_records(t tine.tables) RETURNS text
LANGUAGE sql STABLE RETURN (SELECT format($sql$
    IF (CASE TG_OP WHEN 'UPDATE' THEN %5$s WHEN 'DELETE' THEN %10$s END) AND age(OLD.xmin) > 0 AND %8$s THEN
        INSERT INTO tine_rows.h%1$s (tine_from, tine_file, tine_place, tine_absent %2$s)
        SELECT tine_latest, pg_relation_filenode(TG_RELID), NEW.ctid, false %3$s FROM (SELECT coalesce((
            SELECT CASE WHEN h.xmin = OLD.xmin AND h.tine_to <> pg_current_xact_id()
                        AND h.tine_to > greatest(pg_current_xact_id()::text::int8 - 2147483648, 0)::text::xid8 THEN h.tine_to ELSE '1' END
            FROM tine_rows.h%1$s h WHERE %4$s ORDER BY h.%9$s DESC, h.tine_to DESC LIMIT 1), '0') OFFSET 0) history (tine_latest)
        WHERE tine_latest <> '1';
        IF FOUND THEN
            RETURN NULL;
        END IF;
    ELSIF TG_OP = 'INSERT' AND %8$s AND (%10$s OR coalesce(current_setting('tine.deleted', true), '') = '') THEN
        INSERT INTO tine_rows.h%1$s (tine_file, tine_place, tine_absent %6$s) VALUES (pg_relation_filenode(TG_RELID), NEW.ctid, true %7$s);
        RETURN NULL;
    END IF;
$sql$, t.id, tine.each(t.columns, ', %s', ''), tine.trigger_values(t.columns, 'OLD'),
    concat(tine.each(key - -1, 'h.%1$s %5$s OLD.%2$s::%3$s AND ', ''), tine.each(bounds, 'h.%1$s %5$s OLD.%2$s::%3$s', ' AND ')),
    tine.each(key, 'NEW.%2$s::%3$s %5$s OLD.%2$s::%3$s', ' AND '), tine.each(key, ', %s', ''), tine.trigger_values(key, 'NEW'),
    $sql$NOT starts_with(session_user, 'tine_branch') AND current_setting('tine.doubting', true) IS DISTINCT FROM 'on'$sql$, key -> -1 ->> 'field',
    (NOT tine.is_partitioned(t))::text) -- see tine.move_records
FROM tine.key_columns(t) key, LATERAL (
    SELECT jsonb_agg(key -> -1 || jsonb_build_object('equal', tine.operator(amopopr)) ORDER BY amopstrategy DESC)
    FROM pg_index JOIN pg_opclass c ON c.oid = indclass[indnkeyatts - 2]
    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype) AND amopstrategy IN (2, 4) -- at most, and at least
    WHERE indexrelid = to_regclass(format('tine_rows.h%s_key', t.id))) b (bounds)
WHERE jsonb_array_length(bounds) = 2 AND NOT t.columns @> '[{"generated": "v"}]');

-- A row is this transaction's own only if its history says so: it holds the place of the latest row that each
-- insertion or first update has led to. A rewrite moves them all, but leaves no event queued, so by then the key's
-- committed row has been recorded. Any other row that seems to be its own is recorded under a doubt. Either the hint
-- is wrong, or the event that made the row is still queued, as when one trigger updates a row of the statement
-- that fired it. That event takes the record back.
--
-- A row that the transaction both brings to a key and takes away leaves no record. Under a deferred key
-- another row may hold that key all the while, and the record would say that it had been replaced.
--
-- The writer's history row has the same xmin as the row itself, which finds it near the end of
-- the index even on a hot key. Only ids of the last 2^31 are sure to differ in those 32 bits.
CREATE OR REPLACE FUNCTION tine.create_recorder(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    key jsonb := tine.key_columns(t);
    body text;
    usual text;
BEGIN
    IF key IS NULL THEN
        body := format($sql$
            IF TG_OP <> 'INSERT' THEN
                INSERT INTO tine_rows.h%1$s (tine_absent %2$s) VALUES (false %3$s);
            END IF;
            IF TG_OP <> 'DELETE' THEN
                INSERT INTO tine_rows.h%1$s (tine_absent %2$s) VALUES (true %4$s);
            END IF;
        $sql$, t.id, tine.each(t.columns, ', %s', ''), tine.trigger_values(t.columns, 'OLD'), tine.trigger_values(t.columns, 'NEW'));
    ELSE
        body := format($sql$
            IF TG_OP <> 'DELETE' AND current_setting('tine.doubting', true) = 'on' THEN
                DELETE FROM tine.doubts d WHERE (d.xact, d.file, d.place) = (pg_current_xact_id(), tine_storage, NEW.ctid)
                RETURNING d.entry INTO tine_entry;
                IF FOUND THEN
                    DELETE FROM tine_rows.h%1$s h WHERE %8$s AND %9$s AND h.tine_order = tine_entry
                    RETURNING h.tine_place INTO tine_made;
                END IF;
            END IF;
            IF TG_OP <> 'INSERT' THEN
                IF age(OLD.xmin) <= 0 AND tine.wrote(OLD.xmin) OR current_setting('tine.taken_in', true) = 'on' THEN
                    doubted := true;
                    IF (%5$s AND tine_made IS NOT NULL) IS NOT TRUE THEN
                        DELETE FROM tine_rows.h%1$s h WHERE %4$s AND %9$s AND h.tine_absent AND (h.tine_file, h.tine_place) = (tine_storage, OLD.ctid);
                        replaces := NOT FOUND;
                    END IF;
                    IF replaces THEN
                        UPDATE tine_rows.h%1$s h SET tine_place = CASE WHEN %5$s THEN tine_made END
                        WHERE %4$s AND %9$s AND (h.tine_place = OLD.ctid OR h.tine_file IS DISTINCT FROM tine_storage);
                        replaces := NOT FOUND;
                    END IF;
                END IF;
                IF replaces THEN
                    INSERT INTO tine_rows.h%1$s (tine_from, tine_file, tine_place, tine_absent %2$s) VALUES (coalesce(
                        (SELECT h.tine_to FROM tine_rows.h%1$s h WHERE %4$s AND h.xmin = OLD.xmin AND h.tine_to <> pg_current_xact_id()
                         AND h.tine_to > greatest(pg_current_xact_id()::text::int8 - 2147483648, 0)::text::xid8 ORDER BY h.tine_to DESC LIMIT 1),
                        (SELECT h.tine_to FROM tine_rows.h%1$s h WHERE %4$s AND h.tine_to <> pg_current_xact_id() ORDER BY h.tine_order DESC LIMIT 1),
                        '0'), tine_storage, CASE WHEN %5$s THEN tine_made END, false %3$s)
                    RETURNING tine_order INTO tine_entry;
                    IF doubted THEN
                        INSERT INTO tine.doubts VALUES (pg_current_xact_id(), tine_storage, OLD.ctid, tine_entry);
                        PERFORM set_config('tine.doubting', 'on', true);
                    END IF;
                END IF;
            END IF;
            IF tine_made IS NOT NULL AND (TG_OP = 'INSERT' OR NOT (%5$s)) THEN
                INSERT INTO tine_rows.h%1$s (tine_file, tine_place, tine_absent %6$s) VALUES (tine_storage, tine_made, true %7$s);
            END IF;
        $sql$, t.id, tine.each(t.columns, ', %s', ''), tine.trigger_values(t.columns, 'OLD'),
            tine.each(key, 'h.%1$s %5$s OLD.%2$s::%3$s', ' AND '), tine.each(key, 'NEW.%2$s::%3$s %5$s OLD.%2$s::%3$s', ' AND '),
            tine.each(key, ', %s', ''), tine.trigger_values(key, 'NEW'), tine.each(key, 'h.%1$s %5$s NEW.%2$s::%3$s', ' AND '),
            -- By a plain equality, the index on tine_to would seem as good as the key's, though it holds all that the transaction wrote.
            'h.tine_to >= pg_current_xact_id() AND (h.tine_to = pg_current_xact_id()) IS TRUE') || tine.move_records(t);
        usual := tine.usual_records(t);
    END IF;
    -- Without enable_seqscan, a plan made while the history was empty would scan it for ever. Without
    -- plan_cache_mode, a table with a few hot keys has the trigger's INSERT planned again for every row.
    EXECUTE format($sql$
        CREATE OR REPLACE FUNCTION tine_rows.record%s() RETURNS trigger LANGUAGE plpgsql
        SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS %L
    $sql$, t.id, format($sql$
        #variable_conflict use_column
        BEGIN
        %s
        DECLARE
            replaces bool := true;
            doubted bool;
            tine_entry int8;
            tine_storage oid := pg_relation_filenode(TG_RELID);
            tine_made tid := NEW.ctid;
        BEGIN
            IF starts_with(session_user, 'tine_branch') THEN
                PERFORM tine.refuse_branch();
            END IF;
            IF TG_OP = 'TRUNCATE' THEN
                PERFORM tine.before_truncate(t, TG_RELID) FROM tine.tables t WHERE t.id = %s;
                IF NOT FOUND THEN -- the side tables are newer than the snapshot
                    PERFORM tine.refuse_old_schema();
                END IF;
            ELSIF current_setting('tine.doubting', true) IS DISTINCT FROM 'on' OR NOT tine.is_being_truncated(TG_RELID) THEN
                %s
            END IF;
            RETURN NULL;
        END;
        END
    $sql$, usual, t.id, tine.with_virtual_values(t, body)));
END $$;

-- Whether one of Tine's triggers has been on ever since Tine last saw to it. Turning it off and on again changes only its row's xmin.
-- So that is noted among its arguments, of which it has none and which are never read. A trigger that was made again by a restore has no note.
CREATE OR REPLACE FUNCTION tine.stayed_on(enabled "char", note bytea, writer xid) RETURNS bool
LANGUAGE sql STABLE PARALLEL SAFE RETURN enabled = 'A' AND (note = '' OR note = xidsend(writer));

-- Puts the triggers on a table that holds rows, or back after DISABLE TRIGGER ALL. Each is made
-- its own parent, so that pg_dump takes it for a partition's copy of another and leaves it out.
CREATE OR REPLACE FUNCTION tine.watch(t tine.tables, leaf regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT count(*) FROM pg_trigger WHERE tgrelid = leaf AND tine.stayed_on(tgenabled, tgargs, xmin)
        AND tgfoid = format('tine_rows.record%s', t.id)::regproc) < 2 THEN
        IF NOT tine.managed() THEN
            UPDATE pg_trigger SET tgparentid = 0 WHERE tgrelid = leaf AND tgparentid = oid;
        END IF;
        EXECUTE format($sql$
            CREATE OR REPLACE TRIGGER tine_history AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION tine_rows.record%2$s();
            CREATE OR REPLACE TRIGGER tine_truncate BEFORE TRUNCATE ON %1$s EXECUTE FUNCTION tine_rows.record%2$s()
        $sql$, leaf, t.id);
        IF tine.managed() THEN
            BEGIN
                EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER tine_history, ENABLE ALWAYS TRIGGER tine_truncate', leaf);
            EXCEPTION WHEN object_in_use THEN
                RAISE 'Tine must alter % to follow this statement, and has no superuser here: %', leaf, SQLERRM USING ERRCODE = 'object_in_use',
                    HINT = 'Run SET CONSTRAINTS ALL IMMEDIATE first, or give the statement a transaction of its own.';
            END;
            RETURN;
        END IF;
        -- ALTER TABLE would refuse a table that has deferred events. The second update has every session read the triggers again.
        UPDATE pg_trigger SET tgparentid = oid, tgenabled = 'A', tgargs = xidsend(xmin) WHERE tgrelid = leaf AND tgname IN ('tine_history', 'tine_truncate');
        UPDATE pg_class SET relhastriggers = true WHERE oid = leaf;
    END IF;
END $$;

-- Records the rows of source, whose columns are named by field, as deleted. Virtual columns, which may fail,
-- are left for readers to compute, unless they help to tell the rows apart.
-- Under a deferred key, a row's writer need not have left the key's last record. It is found as a recorder finds it.
-- The statement reads the history that it fills. Planned while that is empty, a scan would read all of it for each row.
CREATE OR REPLACE FUNCTION tine.record_removed(t tine.tables, source text) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off SET row_security = off AS $$
DECLARE
    columns CONSTANT jsonb := CASE WHEN t.key = '{}' THEN t.columns ELSE jsonb_path_query_array(t.columns, '$[*] ? (!(@.generated == "v" && @.name != null))') END;
BEGIN
    EXECUTE format($sql$
        INSERT INTO tine_rows.h%1$s (tine_from, tine_absent %2$s)
        SELECT CASE WHEN previous.xmin <> l.tine_xmin THEN coalesce((
            SELECT tine_to FROM tine_rows.h%1$s h WHERE %5$s AND h.xmin = l.tine_xmin AND tine_to <> pg_current_xact_id()
            AND tine_to > greatest(pg_current_xact_id()::text::int8 - 2147483648, 0)::text::xid8 ORDER BY tine_to DESC LIMIT 1), previous.tine_to)
            ELSE coalesce(previous.tine_to, '0') END, false %3$s FROM %4$s l
        LEFT JOIN LATERAL (SELECT tine_to, xmin FROM tine_rows.h%1$s h WHERE %5$s ORDER BY tine_order DESC LIMIT 1) previous ON true
        WHERE previous.tine_to IS DISTINCT FROM pg_current_xact_id()
    $sql$, t.id, tine.each(columns, ', %s', ''), tine.each(columns, ', l.%s', ''), source,
        coalesce(tine.each(tine.key_columns(t), 'h.%1$s %5$s l.%1$s', ' AND '), 'false'));
END $$;

CREATE OR REPLACE FUNCTION tine.record_leaf_removed(t tine.tables, leaf regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off SET constraint_exclusion = off AS $$
BEGIN
    IF tine.is_known(t) AND tine.must_preserve(t.name) THEN
        EXECUTE format('LOCK TABLE ONLY %s', leaf);
        PERFORM tine.note_rewrite(t.id, leaf);
        PERFORM tine.record_removed(t, format('(SELECT xmin AS tine_xmin %s FROM ONLY %s)', tine.each(t.columns, ', %2$s::%3$s%4$s AS %1$s', ''), leaf));
    END IF;
END $$;

-- Runs a statement that may call the code of a table's owner, with that owner's rights and the caller's search_path. While
-- PostgreSQL fills a materialized view, it forbids deferred triggers and temporary objects, and takes back every setting afterwards.
CREATE OR REPLACE FUNCTION tine.run_as_owner(relation oid, statement text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    name CONSTANT text := 'tine_rows.as_owner' || relation;
BEGIN
    EXECUTE format($sql$
        CREATE FUNCTION %1$s() RETURNS bool LANGUAGE sql SECURITY DEFINER SET search_path = %2$s BEGIN ATOMIC %3$s; SELECT true; END;
        ALTER FUNCTION %1$s OWNER TO %4$I
    $sql$, name, coalesce((SELECT string_agg(quote_ident(schema), ', ') FROM unnest(tine.callers_path()) schema WHERE schema !~ '^pg_temp'), 'pg_catalog') || ', pg_temp',
        statement, (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = relation));
    EXECUTE format('CREATE MATERIALIZED VIEW %1$s AS SELECT tine.call_as_user(%1$L); DROP MATERIALIZED VIEW %1$s; DROP FUNCTION %1$s', name);
END $$;

-- The user's code must not pass for Tine's, nor learn how to.
CREATE OR REPLACE FUNCTION tine.call_as_user(function text) RETURNS bool
LANGUAGE plpgsql SET tine.installing = off SET session_replication_role = origin AS $$
BEGIN
    EXECUTE format('SELECT %s()', function);
    RETURN true;
END $$;

-- Records the rows of a newly attached partition as inserted. Readers take a row
-- older than their cut to be in it, so the rows are written afresh too.
CREATE OR REPLACE FUNCTION tine.record_leaf_added(t tine.tables, leaf regclass) RETURNS void
LANGUAGE plpgsql SET jit = off SET constraint_exclusion = off SET row_security = off AS $$
BEGIN
    PERFORM tine.note_rewrite(t.id);
    PERFORM tine.run_as_owner(leaf, format('UPDATE ONLY %s SET %2$I = %2$I', leaf, attname))
    FROM (SELECT attname FROM pg_attribute WHERE attrelid = leaf AND attnum > 0 AND NOT attisdropped ORDER BY attgenerated <> '' LIMIT 1) first
    WHERE NOT tine.managed(); -- see tine.take_in
    EXECUTE format('INSERT INTO tine_rows.h%s (tine_absent, %s) SELECT true, %s FROM ONLY %s', t.id, tine.each(t.columns, '%s'), tine.each(t.columns, '%2$s'), leaf);
END $$;

CREATE OR REPLACE FUNCTION tine.unwatch(t tine.tables, leaf regclass) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    PERFORM tine.record_leaf_removed(t, leaf);
    EXECUTE format('DROP TRIGGER IF EXISTS tine_history ON %1$s; DROP TRIGGER IF EXISTS tine_truncate ON %1$s', leaf); -- DETACH drops them
    UPDATE tine.tables SET leaves = array_remove(leaves, leaf::oid) WHERE id = t.id;
END $$;
