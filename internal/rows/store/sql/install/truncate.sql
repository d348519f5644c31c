-- TRUNCATE of a large table, while cuts read it.
--
-- Copying its rows to the history would take as long as loading them. TRUNCATE is about to throw the table's files away,
-- so its trigger first trades them for those of an empty twin, f<id>, as VACUUM FULL and pg_repack trade files. The old
-- side tables then read the twin, which never changes, and the table gets new ones. A rollback undoes it all.
--
-- What must hold: the twin lays out a row exactly as the table does, and nothing reads the table between the trade and the truncation.

-- The twin that has the live rows of retired side tables, if any.
CREATE OR REPLACE FUNCTION tine.twin(id int8) RETURNS regclass
LANGUAGE sql STABLE RETURN to_regclass('tine_rows.f' || id);

-- Whether the user's own BEFORE TRUNCATE triggers, of any table in the statement, may have yet to fire.
CREATE OR REPLACE FUNCTION tine.truncation_has_triggers() RETURNS bool
LANGUAGE sql RETURN EXISTS (
    SELECT FROM pg_trigger WHERE CASE WHEN tgtype & 34 = 34 AND tgenabled <> 'D' AND tgname <> 'tine_truncate'
    THEN tgrelid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) END);

-- A small table is cheaper to copy, and forks then merge across the statement row by row.
CREATE OR REPLACE FUNCTION tine.can_hand_over(t tine.tables) RETURNS bool
LANGUAGE sql RETURN pg_table_size(t.relation) >= 2 << 20 AND t.created <> pg_current_xact_id() AND tine.read_committed() AND tine.any_cut()
    AND NOT tine.managed() -- which may write no catalog
    AND current_setting('wal_level') <> 'minimal' -- under which a new table's writes go unlogged
    AND NOT EXISTS (SELECT FROM tine.cells) -- a merge relies on the side tables that it found
    AND EXISTS (SELECT FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE c.oid = t.relation AND (relkind, relpersistence, amname) = ('r', 'p', 'heap'))
    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.relation AND attgenerated = 'v')
    AND NOT tine.truncation_has_triggers();

-- Dropped columns still take room in old rows, and added ones have a value for the rows that lack them. A last column makes sure of a TOAST table.
-- One that is to get copies of the rows, and not the table's files, needs only the same numbers for its columns.
DROP FUNCTION IF EXISTS tine.create_twin(tine.tables);
CREATE OR REPLACE FUNCTION tine.create_twin(t tine.tables, same_files bool) RETURNS void
LANGUAGE plpgsql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET lc_monetary = 'C' SET array_nulls = on SET xmloption = content AS $$
DECLARE
    twin CONSTANT text := 'tine_rows.f' || t.id;
BEGIN
    PERFORM tine.use_tablespace_of(t.relation);
    EXECUTE (SELECT format('CREATE TABLE %1$s () USING heap; ALTER TABLE %1$s %2$s ADD tine_toast text; ALTER TABLE %1$s %3$s DROP tine_toast', twin,
        string_agg(concat_ws(' ', 'ADD', quote_ident(attname), CASE WHEN attisdropped THEN 'bool' ELSE tine.base_type(atttypid, atttypmod) END,
            'COLLATE ' || CASE WHEN NOT attisdropped THEN nullif(attcollation, 0)::regcollation END,
            'DEFAULT ' || CASE WHEN atthasmissing AND same_files THEN quote_literal(array_to_string(attmissingval, '')) END, ','), ' ' ORDER BY attnum),
        string_agg(format(CASE WHEN attisdropped THEN 'DROP %I,' ELSE 'ALTER %I DROP DEFAULT,' END, attname), ' '))
        FROM (SELECT CASE WHEN attisdropped THEN 'tine_' || attnum ELSE attname END AS attname, attnum, attisdropped, atttypid, atttypmod, attcollation, atthasmissing, attmissingval
              FROM pg_attribute WHERE attrelid = t.relation AND attnum > 0) a);
    IF NOT same_files THEN
        RETURN;
    END IF;
    UPDATE pg_attribute a SET (attlen, attalign, attbyval, attstorage) = (was.attlen, was.attalign, was.attbyval, was.attstorage)
    FROM pg_attribute was WHERE a.attrelid = twin::regclass AND (was.attrelid, was.attnum) = (t.relation, a.attnum) AND was.attisdropped;
END $$;

CREATE OR REPLACE FUNCTION tine.use_tablespace_of(relation oid) RETURNS text
LANGUAGE sql RETURN set_config('default_tablespace', coalesce((SELECT spcname FROM pg_class JOIN pg_tablespace s ON s.oid = reltablespace WHERE pg_class.oid = relation), ''), true);

-- Gives the twin the table's indexes, bar those that would have a superuser run the user's code, and lists the pairs.
CREATE OR REPLACE FUNCTION tine.create_twin_indexes(t tine.tables) RETURNS TABLE (original oid, twin oid)
LANGUAGE plpgsql AS $$
DECLARE
    i record;
BEGIN
    FOR i IN SELECT indexrelid, format('f%s_i%s', t.id, indexrelid) || CASE WHEN indisunique AND indpred IS NULL AND indexprs IS NULL THEN '_key' ELSE '' END AS name,
            CASE WHEN indisunique THEN 'UNIQUE ' ELSE '' END AS uniqueness, relname, indisexclusion
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = t.relation AND indisvalid AND NOT tine.is_prepared(relname) AND NOT tine.may_measure(indexrelid) AND NOT EXISTS (
            SELECT FROM ONLY pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND NOT tine.is_extensions_code(refclassid, refobjid)
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_opclass'::regclass, 'pg_type'::regclass))
    LOOP
        PERFORM tine.use_tablespace_of(i.indexrelid);
        EXECUTE format('CREATE %sINDEX %I ON tine_rows.f%s', CASE WHEN NOT i.indisexclusion THEN i.uniqueness END, i.name, t.id) -- only a constraint can make GiST unique
            || substr(pg_get_indexdef(i.indexrelid), 1 + length(format('CREATE %sINDEX %I ON %s%s', i.uniqueness, i.relname,
                CASE WHEN tine.is_partitioned(t) THEN 'ONLY ' END, t.relation::regclass)));
        original := i.indexrelid;
        twin := ('tine_rows.' || i.name)::regclass;
        RETURN NEXT;
    END LOOP;
END $$;

-- Trades the files of two relations, with what the catalog says of their contents.
CREATE OR REPLACE FUNCTION tine.trade_files(one oid, other oid) RETURNS void
LANGUAGE sql AS $$
    UPDATE pg_class c SET (relfilenode, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible)
        = (o.relfilenode, o.reltoastrelid, o.relfrozenxid, o.relminmxid, o.relpages, o.reltuples, o.relallvisible)
    FROM pg_class o WHERE (c.oid, o.oid) IN ((one, other), (other, one))
$$;

-- A long value's pointer names its TOAST table, so that goes to the twin whole, and the two trade names and owners.
CREATE OR REPLACE FUNCTION tine.trade_heaps(original oid, twin oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    full_toast CONSTANT pg_class := (SELECT toast FROM pg_class c JOIN pg_class toast ON toast.oid = c.reltoastrelid WHERE c.oid = original);
    empty_toast CONSTANT pg_class := (SELECT toast FROM pg_class c JOIN pg_class toast ON toast.oid = c.reltoastrelid WHERE c.oid = twin);
BEGIN
    PERFORM tine.trade_files(original, twin);
    IF full_toast.oid IS NULL THEN
        UPDATE pg_class SET reltoastrelid = CASE oid WHEN twin THEN empty_toast.oid ELSE 0 END WHERE oid IN (original, twin);
        RETURN;
    END IF;
    PERFORM tine.name_toast(full_toast.oid, full_toast.relname || '_traded', full_toast),
        tine.name_toast(empty_toast.oid, full_toast.relname, full_toast), tine.name_toast(full_toast.oid, empty_toast.relname, empty_toast);
    UPDATE ONLY pg_depend SET refobjid = CASE refobjid WHEN twin THEN original ELSE twin END
    WHERE classid = 'pg_class'::regclass AND objid IN (full_toast.oid, empty_toast.oid) AND deptype = 'i';
END $$;

CREATE OR REPLACE FUNCTION tine.name_toast(toast oid, name text, model pg_class) RETURNS void
LANGUAGE sql AS $$
    UPDATE pg_class SET (relname, relowner, reloptions) = (name, model.relowner, model.reloptions) WHERE oid = toast;
    UPDATE pg_class SET (relname, relowner) = (name || '_index', model.relowner) WHERE oid = (SELECT indexrelid FROM pg_index WHERE indrelid = toast AND indisvalid)
$$;

-- Returns false if the rows must be copied instead. None of the user's event triggers hears of its DDL.
CREATE OR REPLACE FUNCTION tine.hand_over_files(t tine.tables) RETURNS bool
LANGUAGE plpgsql SET session_replication_role = replica SET default_tablespace = '' SET deadlock_timeout = '1500ms' SET quote_all_identifiers = off
SET client_min_messages = warning SET enable_seqscan = on SET jit = off SET constraint_exclusion = off SET standard_conforming_strings = on AS $$
DECLARE
    entered bool;
    original CONSTANT oid := t.relation;
    frozen tine.tables := t;
    indexes oid[];
    twins oid[];
BEGIN
    -- Giving the twin a column's missing value would run the checks of the domains in it, as a superuser.
    IF tine.checked_parts(ARRAY(SELECT tine.base_type(atttypid, NULL)::regtype::oid FROM pg_attribute WHERE attrelid = original AND atthasmissing)) <> '{}' THEN
        RETURN false;
    END IF;
    entered := tine.enter();
    PERFORM pg_advisory_xact_lock_shared(tine.schema_lock());
    PERFORM tine.create_twin(t, true);
    frozen.relation := tine.twin(t.id);
    PERFORM tine.create_live(frozen); -- a reader that has the view and waits for the table loses the deadlock, and is run again
    SELECT array_agg(pair.original), array_agg(twin) INTO indexes, twins FROM tine.create_twin_indexes(t) pair;
    UPDATE pg_index i SET indcheckxmin = true FROM unnest(indexes, twins) pair (one, other), pg_index was WHERE (was.indexrelid, i.indexrelid) = (one, other) AND was.indcheckxmin;
    PERFORM set_config('default_tablespace', '', true);
    PERFORM tine.trade_heaps(original, frozen.relation);
    PERFORM tine.trade_files(one, other) FROM unnest(indexes, twins) pair (one, other);

    UPDATE tine.tables SET relation = NULL, leaves = '{}', retired = pg_current_xact_id(), copied = tine.next_order() WHERE id = t.id;
    PERFORM tine.refresh('table', original);
    PERFORM tine.leave() WHERE entered;
    RETURN true;
EXCEPTION WHEN OTHERS THEN -- such as a deadlock, or a shape that the twin cannot take
    RETURN false;
END $$;

-- The triggers of a table that is being truncated cannot be replaced, so new side tables take over the function that they call.
CREATE OR REPLACE FUNCTION tine.take_over_recorder(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE coalesce((SELECT format('ALTER FUNCTION %s RENAME TO record%s', tgfoid::regprocedure, t.id) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE (tgrelid, tgname) = (t.relation, 'tine_truncate') AND tine.twin(substring(proname FROM '^record(\d+)$')::int8) IS NOT NULL), '');
END $$;

CREATE OR REPLACE FUNCTION tine.before_truncate(t tine.tables, leaf regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.vet_planned(); -- the statement may be inside DDL that has not ended
    IF leaf = t.relation AND tine.can_hand_over(t) THEN
        IF tine.hand_over_files(t) THEN
            RETURN;
        END IF;
    END IF;
    -- A file that is new in this transaction is emptied where it is, and its places come again.
    DELETE FROM tine.doubts WHERE (xact, file) = (pg_current_xact_id(), pg_relation_filenode(leaf));
    PERFORM tine.record_leaf_removed(t, leaf);
    IF tine.is_known(t) AND tine.any_cut() AND tine.truncation_has_triggers() THEN
        INSERT INTO tine.doubts SELECT pg_current_xact_id(), pg_relation_filenode(leaf), '(0,0)', pg_trigger_depth() * CASE WHEN tine.wrote(xmin) THEN -1 ELSE 1 END
        FROM pg_class WHERE oid = leaf;
        PERFORM set_config('tine.doubting', 'on', true);
    END IF;
END $$;

-- Whether a write is by a BEFORE TRUNCATE trigger that fired after Tine's. The history has every row as gone already, and must hear no more.
-- tine.before_truncate leaves a doubt at a place that no row has. Its entry is the depth of triggers, negative if the file may outlast the statement.
CREATE OR REPLACE FUNCTION tine.is_being_truncated(leaf regclass) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    depth int8;
BEGIN
    DELETE FROM tine.doubts WHERE (xact, file, place) = (pg_current_xact_id(), pg_relation_filenode(leaf), '(0,0)') AND abs(entry) >= pg_trigger_depth();
    SELECT entry INTO depth FROM tine.doubts WHERE (xact, file, place) = (pg_current_xact_id(), pg_relation_filenode(leaf), '(0,0)');
    IF depth < 0 THEN
        RAISE 'Tine cannot tell whether this trigger writes % before or after its truncation', leaf
        USING ERRCODE = 'feature_not_supported', HINT = 'Commit the transaction''s earlier TRUNCATE or ALTER of that table first.';
    END IF;
    RETURN FOUND;
END $$;
