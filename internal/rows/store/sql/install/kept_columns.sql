-- DROP COLUMN on main, while cuts read the column.
--
-- Its values go, by key, to a table k<id>_<field>, and the table keeps its side tables. There the field becomes a
-- nameless virtual column that looks its value up. No cut that reads it sees a later write, so the values never change.

-- Whether a field can be kept that way. One of the user's own types could never be dropped afterwards.
CREATE OR REPLACE FUNCTION tine.can_keep(t tine.tables, field text) RETURNS bool
LANGUAGE sql STABLE RETURN t.key <> '{}' AND field <> ALL (t.key) AND NOT EXISTS (
    SELECT FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
    WHERE attrelid = to_regclass('tine_rows.h' || t.id) AND attname = field AND y.oid >= 16384
      AND NOT tine.in_extension('pg_type', coalesce(nullif(typelem, 0), y.oid)));

CREATE OR REPLACE FUNCTION tine.keeping_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine keeping', 0);

-- The rows of the live view that a field's copy holds.
CREATE OR REPLACE FUNCTION tine.unusual_rows(t tine.tables, field text, usual text) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT format('SELECT %s, %s FROM tine_rows.l%s WHERE NOT record_image_eq(ROW(%2$s), ROW(%4$L::%5$s))', array_to_string(t.key, ', '), c.field, t.id, usual, stored)
    FROM tine.columns(t.columns) c WHERE c.field = $2);

-- Copies a field, and holds up no reader or writer meanwhile. tine.keep_column brings the copy up to date.
CREATE OR REPLACE FUNCTION tine.copy_column(t tine.tables, field text) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on SET constraint_exclusion = off SET client_min_messages = warning AS $$
#variable_conflict use_variable
DECLARE
    usual text;
BEGIN
    IF EXISTS (SELECT FROM tine.kept k WHERE (k.id, k.field, made) = (t.id, field, pg_current_xact_id())) THEN
        RETURN;
    END IF;
    PERFORM tine.forget_column(t.id, field);
    PERFORM pg_advisory_xact_lock_shared(tine.keeping_lock()); -- the history must stay, for the catching up
    -- These types read the same under any settings. The value goes into a function's body, which anyone can read.
    IF NOT tine.has_row_security(t.id) AND (SELECT stored ~ '^(boolean|smallint|integer|bigint|numeric|text|character varying|jsonb)\M' FROM tine.columns(t.columns) c WHERE c.field = field) THEN
        EXECUTE format('SELECT value FROM (SELECT %s::text FROM tine_rows.l%s LIMIT 1000) sample (value) GROUP BY 1 ORDER BY count(*) DESC LIMIT 1', field, t.id) INTO usual;
    END IF;
    INSERT INTO tine.kept VALUES (t.id, field, usual, pg_current_snapshot());
    -- It gets its rows only once it is concealed, or logical decoding would send them.
    EXECUTE format('CREATE TABLE tine_rows.k%1$s_%2$s AS %3$s WITH NO DATA', t.id, field, tine.unusual_rows(t, field, usual));
    EXECUTE format('INSERT INTO tine_rows.k%1$s_%2$s %3$s; ALTER TABLE tine_rows.k%1$s_%2$s ADD PRIMARY KEY (%4$s)',
        t.id, field, tine.unusual_rows(t, field, usual), array_to_string(t.key, ', '));
    PERFORM tine.guard_history(t) WHERE tine.managed();
END $$;

DROP FUNCTION IF EXISTS tine.create_lookup(tine.tables, text, text);
-- Defines the function that gives a kept field's value for a key, or with a suffix one that it calls.
CREATE OR REPLACE FUNCTION tine.create_lookup(t tine.tables, field text, suffix text, definition text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION %1$s(%2$s) RETURNS %3$s STABLE PARALLEL SAFE %4$s; GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC',
        format('tine_rows.kept%s_%s%s', t.id, field, suffix), tine.each(tine.key_columns(t), 'tine_%1$s %3$s'),
        (SELECT stored FROM tine.columns(t.columns) c WHERE c.field = $2), definition);
END $$;

-- Has that function read the field's copy. A role that reads all data can call it directly (see privacy.sql), and so with row security must be refused.
-- But a definer knows only the session's role, and Tine's own triggers run in that session too. So those read the copy by their own right.
CREATE OR REPLACE FUNCTION tine.look_up_kept(t tine.tables, k tine.kept) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    plpgsql CONSTANT text := 'LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET row_security = off AS ';
    declarations CONSTANT text := format('DECLARE value tine_rows.k%1$s_%2$s.%2$s%%TYPE; BEGIN ', t.id, k.field);
    refusal CONSTANT text := $sql$
        IF pg_has_role(session_user, 'pg_read_all_data', 'MEMBER') AND NOT pg_has_role(session_user, current_user, 'USAGE') THEN
            RAISE insufficient_privilege;
        END IF;$sql$;
    search CONSTANT text := format($sql$
        SELECT %2$s INTO value FROM tine_rows.k%1$s_%2$s WHERE %3$s;
        RETURN CASE WHEN FOUND THEN value ELSE %4$L END;
    END$sql$, t.id, k.field, tine.each(tine.key_columns(t), '%1$s %5$s tine_%1$s%4$s', ' AND '), k.usual);
BEGIN
    IF NOT tine.has_row_security(t.id) THEN
        PERFORM tine.create_lookup(t, k.field, '', 'SECURITY DEFINER ' || plpgsql || quote_literal(declarations || search));
        RETURN;
    END IF;
    PERFORM tine.create_lookup(t, k.field, '_own', plpgsql || quote_literal(declarations || search));
    PERFORM tine.create_lookup(t, k.field, '_lent', 'SECURITY DEFINER ' || plpgsql || quote_literal(declarations || refusal || search));
    PERFORM tine.create_lookup(t, k.field, '', format($sql$LANGUAGE sql RETURN
        CASE WHEN has_schema_privilege('tine_rows', 'CREATE') THEN tine_rows.kept%1$s_%2$s_own(%3$s) ELSE tine_rows.kept%1$s_%2$s_lent(%3$s) END
    $sql$, t.id, k.field, tine.each(tine.key_columns(t), 'tine_%1$s')));
END $$;

-- A table's columns as described, with some of its side tables' fields kept among them.
CREATE OR REPLACE FUNCTION tine.with_kept(t tine.tables, columns jsonb, fields text[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    earlier jsonb := t.columns;
BEGIN
    t.columns := columns; -- for the names that the key has now
    RETURN (SELECT coalesce(jsonb_agg(c ORDER BY substr(c ->> 'field', 2)::int), '[]') FROM (
        SELECT c FROM jsonb_array_elements(columns) c WHERE c ->> 'field' <> ALL (fields)
        UNION ALL
        SELECT c || jsonb_build_object('name', NULL, 'generated', 'v',
            'default', format('tine_rows.kept%s_%s(%s)', t.id, c ->> 'field', tine.each(tine.key_columns(t), '%2$s')))
        FROM jsonb_array_elements(earlier) c WHERE c ->> 'field' = ANY (fields)) every (c));
END $$;

-- Frees the live view of the named columns. Returns false if that cannot be done.
CREATE OR REPLACE FUNCTION tine.keep_columns(t tine.tables, names name[]) RETURNS bool
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    fields text[] := ARRAY(SELECT field FROM tine.columns(t.columns) c WHERE c.name = ANY (names));
    k tine.kept;
    changed text;
BEGIN
    IF fields = '{}' THEN
        RETURN true;
    ELSIF t.created = pg_current_xact_id() OR EXISTS (SELECT FROM unnest(fields) f WHERE NOT tine.can_keep(t, f)) OR NOT tine.must_preserve(t.name) THEN
        RETURN false;
    END IF;
    PERFORM tine.copy_column(t, f) FROM unnest(fields) f;
    PERFORM tine.exclude_readers(t.id);
    EXECUTE format('LOCK TABLE %s', t.relation::regclass);
    PERFORM tine.note_rewrite(t.id);
    SELECT * INTO STRICT t FROM tine.tables WHERE id = t.id AND relation IS NOT NULL; -- others may have altered it meanwhile
    FOR k IN SELECT * FROM tine.kept WHERE id = t.id AND field = ANY (fields) LOOP
        changed := format('EXISTS (SELECT FROM tine_rows.h%2$s h WHERE %1$s AND (tine_to = pg_current_xact_id() '
            'OR tine_to >= pg_snapshot_xmin(%3$L) AND NOT pg_visible_in_snapshot(tine_to, %3$L)))',
            tine.each(tine.key_columns(t), 'h.%1$s %5$s r.%1$s', ' AND '), t.id, k.as_of);
        EXECUTE format('DELETE FROM tine_rows.k%1$s_%2$s r WHERE %3$s; INSERT INTO tine_rows.k%1$s_%2$s SELECT * FROM (%4$s) r WHERE %3$s',
            t.id, k.field, changed, tine.unusual_rows(t, k.field, k.usual));
        PERFORM tine.look_up_kept(t, k);
    END LOOP;
    t.columns := tine.with_kept(t, t.columns, fields);
    UPDATE tine.tables SET columns = t.columns WHERE id = t.id;
    PERFORM tine.create_live(t), tine.create_recorder(t);
    RETURN true;
END $$;

-- Once no cut reads a kept field, it is NULL. Its table stays for a while, for transactions that have not heard yet.
CREATE OR REPLACE FUNCTION tine.release_column(id int8, field text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.create_lookup(t, field, '', $sql$LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'$sql$) FROM tine.tables t WHERE t.id = $1;
    DELETE FROM tine.kept k WHERE (k.id, k.field) = ($1, $2);
END $$;

CREATE OR REPLACE FUNCTION tine.forget_column(id int8, field text) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    EXECUTE format('DROP FUNCTION IF EXISTS tine_rows.kept%1$s_%2$s, tine_rows.kept%1$s_%2$s_own, tine_rows.kept%1$s_%2$s_lent; DROP TABLE IF EXISTS tine_rows.k%1$s_%2$s', id, field);
    DELETE FROM tine.kept k WHERE (k.id, k.field) = ($1, $2);
END $$;
