-- Dropping or converting a large table, while cuts read it.
--
-- Its rows are copied to a twin before the statement asks for its lock, with main's writers at work. Under the lock the history
-- says which keys to read again, and the old side tables then read the twin, as after a TRUNCATE. Until then the copy counts as
-- that of a kept field named "all", so that reclaim drops one that nothing has taken.

CREATE OR REPLACE FUNCTION tine.can_copy_ahead(t tine.tables) RETURNS bool
LANGUAGE sql RETURN t.key <> '{}' AND t.created <> pg_current_xact_id() AND tine.read_committed()
    AND NOT t.columns @? '$[*] ? (@.generated == "v" && @.name != null)' -- which may fail to be read
    AND (SELECT sum(pg_table_size(oid)) >= 2 << 20 AND bool_and(relpersistence = 'p') FROM pg_class WHERE oid = ANY (t.leaves)) IS TRUE
    AND NOT tine.has_foreign_rows(t.relation);

-- Adds to a table's twin the rows r of a source, which has them by field.
CREATE OR REPLACE FUNCTION tine.fill_twin(t tine.tables, source text) RETURNS void
LANGUAGE plpgsql SET row_security = off SET constraint_exclusion = off SET jit = off AS $$
BEGIN
    EXECUTE (SELECT format('INSERT INTO tine_rows.f%1$s (%2$s) SELECT %3$s FROM %4$s',
        t.id, string_agg(quote_ident(name), ', '), string_agg('r.' || field, ', '), source) FROM tine.columns(t.columns) WHERE name IS NOT NULL);
END $$;

CREATE OR REPLACE FUNCTION tine.copy_ahead(id int8) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on SET enable_sort = on SET client_min_messages = warning SET default_tablespace = ''
SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    t tine.tables := (SELECT s FROM tine.tables s WHERE s.id = $1 AND relation IS NOT NULL);
    entered bool;
BEGIN
    IF t.id IS NULL OR NOT tine.any_cut() OR NOT tine.can_copy_ahead(t)
       OR EXISTS (SELECT FROM tine.kept k WHERE (k.id, field, made) = (t.id, 'all', pg_current_xact_id())) THEN
        RETURN;
    END IF;
    -- Other DDL waits here, and not at main's table, where writers would queue behind it.
    EXECUTE format('LOCK TABLE tine_rows.v%1$s IN SHARE UPDATE EXCLUSIVE MODE; LOCK TABLE tine_rows.l%1$s IN ACCESS SHARE MODE', id);
    SELECT * INTO t FROM tine.tables s WHERE s.id = $1 AND relation IS NOT NULL;
    IF NOT FOUND OR NOT tine.can_copy_ahead(t) THEN
        RETURN;
    END IF;
    entered := tine.enter();
    PERFORM tine.forget_column(id, 'all'), pg_advisory_xact_lock_shared(tine.keeping_lock()); -- the history must stay, for the catching up
    INSERT INTO tine.kept VALUES (id, 'all', t.leaves::text, pg_current_snapshot());
    PERFORM tine.create_twin(t, false), tine.fill_twin(t, format('tine_rows.l%s r', id));
    PERFORM FROM tine.create_twin_indexes(t);
    EXECUTE format('ALTER TABLE tine_rows.f%1$s RENAME TO k%1$s_all', id);
    PERFORM tine.guard_history(t) WHERE tine.managed();
    PERFORM tine.leave() WHERE entered;
END $$;

-- Gives a twin the names and the columns that this transaction has since given its table. No cut reads the new ones.
CREATE OR REPLACE FUNCTION tine.match_twin(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    changes text;
BEGIN
    SELECT string_agg(format('ALTER TABLE tine_rows.f%s %s;', t.id, change), '' ORDER BY stage, ordinal) INTO changes
    FROM tine.columns(t.columns) LEFT JOIN pg_attribute ON (attrelid, 'c' || attnum) = (tine.twin(t.id), field), LATERAL (
        SELECT 1, format('RENAME %I TO tine_%s', attname, field) WHERE NOT attisdropped
        UNION ALL SELECT 2, format('RENAME tine_%s TO %I', field, name) WHERE attname IS NOT NULL AND name IS NOT NULL
        UNION ALL SELECT 3, format('ADD %I %s', name, stored) WHERE attname IS NULL AND name IS NOT NULL) changes (stage, change)
    WHERE attname::text IS DISTINCT FROM name;
    EXECUTE coalesce(changes, '');
END $$;

-- Brings this transaction's copy up to date, and has the live view read it. Returns false if there is none that can serve.
-- The caller has locked the table.
CREATE OR REPLACE FUNCTION tine.take_copy(t tine.tables) RETURNS bool
LANGUAGE plpgsql SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE
    copy CONSTANT tine.kept := (SELECT k FROM tine.kept k WHERE (id, field, made) = (t.id, 'all', pg_current_xact_id()));
    changed CONSTANT text := format($sql$
        (SELECT DISTINCT %1$s FROM tine_rows.h%2$s WHERE tine_to >= pg_snapshot_xmin(%3$L) AND NOT pg_visible_in_snapshot(tine_to, %3$L)) h
    $sql$, array_to_string(t.key, ', '), t.id, copy.as_of);
BEGIN
    IF copy.id IS NULL OR copy.usual <> (SELECT leaves::text FROM tine.tables WHERE id = t.id) THEN
        RETURN false;
    END IF;
    EXECUTE format('ALTER TABLE tine_rows.k%1$s_all RENAME TO f%1$s', t.id);
    PERFORM tine.match_twin(t);
    EXECUTE format('DELETE FROM tine_rows.f%1$s WHERE ctid = ANY (ARRAY(SELECT place FROM %2$s, LATERAL (SELECT ctid FROM tine_rows.f%1$s r WHERE %3$s OFFSET 0) r (place)))',
        t.id, changed, tine.each(tine.key_columns(t), 'r.%2$s %5$s h.%1$s', ' AND '));
    PERFORM tine.fill_twin(t, format('%s, LATERAL (SELECT * FROM tine_rows.l%s r WHERE %s OFFSET 0) r', changed, t.id, tine.each(tine.key_columns(t), 'r.%1$s %5$s h.%1$s', ' AND ')));
    t.relation := tine.twin(t.id);
    PERFORM tine.create_live(t);
    RETURN true;
EXCEPTION WHEN data_exception OR integrity_constraint_violation THEN -- the transaction has written what the table could not hold when it was copied
    RETURN false;
END $$;
