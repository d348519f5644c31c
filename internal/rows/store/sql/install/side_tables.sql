-- The side tables of one table: l (a view of main's rows), h (history), v (versions)
-- and o (the origins of rows that merges brought to main). Retired ones may have f: see truncate.sql and copy_ahead.sql.

CREATE OR REPLACE FUNCTION tine.columns(columns jsonb)
RETURNS TABLE (name text, field text, stored text, "collation" text, equal text, generated text, "default" text, ordinal int8)
LANGUAGE sql IMMUTABLE AS $$
    SELECT * FROM ROWS FROM (jsonb_to_recordset(columns)
        AS (name text, field text, stored text, "collation" text, equal text, generated text, "default" text)) WITH ORDINALITY
$$;

-- Formats pattern for each column and joins the results. The pattern's arguments
-- are the field, the quoted name or else the expression, the stored type, a COLLATE clause and the equality operator.
-- A name is always quoted, since PL/pgSQL reserves words such as BY and LOOP that quote_ident does not know.
CREATE OR REPLACE FUNCTION tine.each(columns jsonb, pattern text, separator text DEFAULT ', ') RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT string_agg(format(pattern, field, coalesce('"' || replace(name, '"', '""') || '"', "default"), stored, ' COLLATE ' || nullif("collation", ''), equal), separator ORDER BY ordinal)
    FROM tine.columns(columns));

CREATE OR REPLACE FUNCTION tine.key_columns(t tine.tables) RETURNS jsonb
LANGUAGE sql IMMUTABLE RETURN (
    SELECT jsonb_agg(c ORDER BY array_position(t.key, c ->> 'field')) FROM jsonb_array_elements(t.columns) c WHERE c ->> 'field' = ANY (t.key));

CREATE OR REPLACE FUNCTION tine.key_fields(description jsonb) RETURNS text[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(
    SELECT field FROM jsonb_array_elements_text(nullif(description -> 'key', 'null')) WITH ORDINALITY k (name, position)
    JOIN tine.columns(description -> 'columns') c USING (name) ORDER BY k.position);

-- Whether another transaction can have a cut that reads some side tables, or that merges by the record which they took over.
CREATE OR REPLACE FUNCTION tine.is_known(t tine.tables) RETURNS bool
LANGUAGE sql RETURN t.created <> pg_current_xact_id() OR t.family IS NOT NULL;

CREATE OR REPLACE FUNCTION tine.create_versions(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format($sql$
        CREATE TABLE tine_rows.v%1$s (
            tine_branch int8 NOT NULL,
            tine_from xid8 NOT NULL DEFAULT pg_current_xact_id(),
            tine_to xid8 NOT NULL DEFAULT '9223372036854775807',
            tine_deleted bool NOT NULL DEFAULT false,
            tine_origin_branch int8,
            tine_origin_from xid8,
            tine_extra jsonb
            %2$s);
        CREATE %3$s INDEX v%1$s_key ON tine_rows.v%1$s (tine_branch, %4$s tine_to);
        CREATE INDEX v%1$s_closed ON tine_rows.v%1$s (tine_to) WHERE tine_to <> '9223372036854775807'
    $sql$, t.id, tine.each(t.columns, ', %1$s %3$s%4$s', ''), CASE WHEN t.key <> '{}' THEN 'UNIQUE' END,
        tine.each(tine.key_columns(t), '%s,', ' '));
    IF t.key = '{}' THEN
        EXECUTE format('CREATE INDEX v%1$s_removed ON tine_rows.v%1$s (tine_branch, tine_from) WHERE tine_deleted', t.id);
    ELSIF t.branch = 1 THEN -- for what a side index has yet to copy. No other search implies the second condition, and so none can take this index by mistake.
        EXECUTE format($sql$CREATE INDEX v%1$s_written ON tine_rows.v%1$s (tine_branch, tine_from) WHERE NOT tine_deleted AND tine_from < '9223372036854775807'$sql$, t.id);
    END IF;
    PERFORM tine.seclude('tine_rows.v' || t.id);
END $$;

CREATE OR REPLACE FUNCTION tine.create_history(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format($sql$
        CREATE TABLE tine_rows.h%1$s (
            tine_from xid8,
            tine_to xid8 NOT NULL DEFAULT pg_current_xact_id(),
            tine_order int8 NOT NULL DEFAULT tine.next_order(), -- transaction ids are not in commit order
            tine_absent bool NOT NULL,
            tine_place tid, -- these two are of use only to the transaction itself: see tine.create_recorder
            tine_file oid
            %2$s);
        CREATE INDEX h%1$s_to ON tine_rows.h%1$s (tine_to, tine_from)
    $sql$, t.id, tine.each(t.columns, ', %1$s %3$s%4$s', ''));
    IF t.key <> '{}' THEN
        -- Each merge of a key leaves an origin, which holds until the key has history after tine_after, or a later origin.
        -- Its record of the key's past holds until the next. A tine_after of -1 is a mark that format 4 left, and no origin.
        -- Nor is one below that: see marks.go in package land.
        EXECUTE format($sql$
            CREATE INDEX h%1$s_key ON tine_rows.h%1$s (%2$s, tine_to);
            CREATE TABLE tine_rows.o%1$s (
                tine_xid xid8 NOT NULL DEFAULT pg_current_xact_id(),
                tine_after int8 NOT NULL,
                tine_origin_branch int8 NOT NULL,
                tine_origin_from xid8 NOT NULL,
                %3$s,
                tine_past text, -- see pasts.go in package land; NULL before format 6
                PRIMARY KEY (%2$s, tine_xid, tine_after));
            CREATE INDEX o%1$s_xid ON tine_rows.o%1$s (tine_xid)
        $sql$, t.id, array_to_string(t.key, ', '), tine.each(tine.key_columns(t), '%1$s %3$s%4$s'));
    ELSE -- A ledger's say whose entries each merge brought, but not which entry was whose.
        EXECUTE format($sql$
            CREATE TABLE tine_rows.o%1$s (tine_xid xid8 NOT NULL DEFAULT pg_current_xact_id(), tine_origin_branch int8 NOT NULL, tine_origin_from xid8 NOT NULL);
            CREATE INDEX o%1$s_xid ON tine_rows.o%1$s (tine_xid)
        $sql$, t.id);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine.create_live(t tine.tables, hidden oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF tine.has_foreign_rows(t.relation) THEN
        PERFORM tine.empty_live(t);
        RETURN;
    END IF;
    EXECUTE format('CREATE OR REPLACE VIEW tine_rows.l%s AS SELECT xmin AS tine_xmin, ctid AS tine_ctid %s FROM %s %s %s',
        t.id, tine.each(t.columns, CASE WHEN tine.has_row_security(t.id) OR t.retired IS NOT NULL -- see privacy.sql; a WHERE would keep a union from being flattened
            THEN ', CASE WHEN tine_rows.guard() THEN %2$s::%3$s ELSE %2$s::%3$s END%4$s AS %1$s' ELSE ', %2$s::%3$s%4$s AS %1$s' END, ''),
        (SELECT 'ONLY' FROM pg_class WHERE oid = t.relation AND relkind = 'r'), t.relation::regclass, 'WHERE tableoid <> ALL (' || quote_literal(hidden) || ')');
END $$;

CREATE OR REPLACE FUNCTION tine.empty_live(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW tine_rows.l%s AS SELECT NULL::xid AS tine_xmin, NULL::tid AS tine_ctid %s WHERE false',
        t.id, tine.each(t.columns, ', NULL::%3$s%4$s AS %1$s', ''));
END $$;

CREATE OR REPLACE FUNCTION tine.drop_side_tables(id int8) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    EXECUTE format($sql$
        DROP FUNCTION IF EXISTS tine_rows.record%1$s() CASCADE;
        DROP VIEW IF EXISTS tine_rows.l%1$s CASCADE;
        SELECT tine.unseclude(to_regclass('tine_rows.v%1$s'));
        DROP TABLE IF EXISTS tine_rows.h%1$s, tine_rows.v%1$s, tine_rows.o%1$s, tine_rows.f%1$s CASCADE
    $sql$, id);
    PERFORM tine.forget_column($1, field) FROM (
        SELECT field FROM tine.kept k WHERE k.id = $1
        UNION SELECT field FROM tine.tables t, tine.columns(t.columns) c WHERE t.id = $1 AND c.name IS NULL) kept;
    DELETE FROM tine.tables t WHERE t.id = drop_side_tables.id;
    DELETE FROM tine.rewrites WHERE side = drop_side_tables.id;
    DELETE FROM tine.shared_tables t WHERE t.id = drop_side_tables.id;
END $$;

-- Ends a table's side tables. Cuts that do not see this transaction go on
-- reading them, from a full copy: one that was made ahead, or else one in the history.
CREATE OR REPLACE FUNCTION tine.retire(t tine.tables) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    read bool := t.created <> pg_current_xact_id() AND tine.must_preserve(t.name);
    needless CONSTANT bool := NOT read AND t.family IS NULL;
    frozen bool := false;
BEGIN
    -- A set between two conversions in one transaction stays for tine.pass_on_marks.
    IF needless AND (t.key = '{}' OR NOT EXISTS (SELECT FROM tine.tables WHERE name = t.name AND retired = pg_current_xact_id())) THEN
        PERFORM tine.drop_side_tables(t.id);
        RETURN;
    END IF;
    IF read THEN
        IF to_regclass('tine_rows.l' || t.id) IS NULL THEN
            PERFORM tine.refuse_loss(t.name);
        END IF;
        PERFORM tine.exclude_readers(t.id);
        IF (SELECT relkind FROM pg_class WHERE oid = t.relation) IS DISTINCT FROM 'm' THEN -- a refresh waits for the update below instead
            EXECUTE format('LOCK TABLE %s', t.relation::regclass);
        END IF;
        PERFORM tine.note_rewrite(t.id);
        t.columns := (SELECT columns FROM tine.tables WHERE id = t.id); -- others may have altered it meanwhile
        frozen := tine.take_copy(t);
    END IF;
    UPDATE tine.tables SET relation = NULL, former = CASE WHEN NOT needless THEN relation END, leaves = '{}',
        retired = pg_current_xact_id(), copied = tine.next_order()
    WHERE id = t.id;
    IF read AND NOT frozen THEN
        PERFORM tine.record_removed(t, 'tine_rows.l' || t.id);
    END IF;
    EXECUTE format('DROP FUNCTION tine_rows.record%s() CASCADE', t.id);
    PERFORM tine.empty_live(t) WHERE NOT frozen;
END $$;

-- Whether two sets of branches' side tables may be one table's. Each has the name that it was made under, and since 0.6.1 its first column has the table's serial.
CREATE OR REPLACE FUNCTION tine.is_same_table(t tine.tables, earlier tine.tables) RETURNS bool
LANGUAGE sql IMMUTABLE AS $$ SELECT t.name = earlier.name OR (t.columns #> '{0,table}' = earlier.columns #> '{0,table}') IS TRUE $$;

-- Whether some side tables can store any key of an earlier set as it is. A narrower type might refuse one that has since been deleted.
CREATE OR REPLACE FUNCTION tine.holds_keys(t tine.tables, earlier tine.tables) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN cardinality(t.key) = cardinality(earlier.key) AND NOT EXISTS (
        SELECT FROM tine.columns(t.columns) now JOIN tine.columns(earlier.columns) was ON array_position(t.key, now.field) = array_position(earlier.key, was.field)
        WHERE (now.stored, now."collation") IS DISTINCT FROM (was.stored, was."collation")
          AND NOT (now.stored = 'bigint' AND was.stored IN ('smallint', 'integer')));
END $$;

-- Tells new side tables which keys were given a row in the set that they replace, if its values were converted. Reclaim may drop
-- that set, and a merge must still know which parents are others. See "keys without their rows".
CREATE OR REPLACE FUNCTION tine.pass_on_marks(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    before tine.tables;
BEGIN
    SELECT * INTO before FROM tine.tables WHERE name = t.name AND retired = pg_current_xact_id() ORDER BY id DESC LIMIT 1;
    IF NOT FOUND OR before.key = '{}' OR tine.twin(before.id) IS NOT NULL AND NOT EXISTS (SELECT FROM tine.kept WHERE (id, field, made) = (before.id, 'all', before.retired)) THEN -- truncated
        RETURN;
    END IF;
    IF t.key = before.key AND tine.holds_keys(t, before) THEN
        EXECUTE format($sql$
            INSERT INTO tine_rows.o%1$s (tine_xid, tine_after, tine_origin_branch, tine_origin_from, %3$s)
            SELECT tine_xid, tine_after, tine_origin_branch, tine_origin_from, %3$s FROM tine_rows.o%2$s WHERE tine_after BETWEEN -5 AND -2
            UNION ALL
            SELECT tine_to, -5, 1, tine_to, %3$s FROM (
                SELECT tine_to, %3$s FROM tine_rows.h%2$s WHERE tine_absent AND tine_file IS NOT NULL
                EXCEPT SELECT tine_xid, %3$s FROM tine_rows.o%2$s) inserted
            ON CONFLICT DO NOTHING
        $sql$, t.id, before.id, array_to_string(t.key, ', '));
    END IF;
    PERFORM tine.drop_side_tables(before.id) WHERE before.created = before.retired AND before.family IS NULL;
END $$;

-- Hands new side tables the record of which keys changed when, if they replace
-- a set with the same key and values, so that earlier forks can still merge.
-- Every cut that reads the new set sees those transactions, so the rows hide nothing.
CREATE OR REPLACE FUNCTION tine.succeed(t tine.tables) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    before tine.tables;
BEGIN
    SELECT * INTO before FROM tine.tables WHERE former = t.relation AND retired = pg_current_xact_id() ORDER BY id DESC LIMIT 1;
    UPDATE tine.tables SET former = NULL WHERE former = t.relation;
    IF before.id IS NULL OR tine.key_meaning(before.columns, before.key) <> tine.key_meaning(t.columns, t.key) THEN
        PERFORM tine.pass_on_marks(t);
        RETURN NULL;
    END IF;
    IF t.key <> '{}' THEN
        EXECUTE format($sql$
            INSERT INTO tine_rows.h%1$s (tine_to, tine_order, tine_absent, %3$s)
            SELECT DISTINCT ON (%3$s) tine_to, tine_order, true, %3$s FROM tine_rows.h%2$s
            WHERE tine_order < %4$s ORDER BY %3$s, tine_order DESC;
            INSERT INTO tine_rows.o%1$s SELECT * FROM tine_rows.o%2$s;
            -- The new history does not say which keys were deleted and inserted again, so marks must.
            INSERT INTO tine_rows.o%1$s (tine_xid, tine_after, tine_origin_branch, tine_origin_from, %3$s)
            SELECT tine_to, -5, 1, tine_to, %3$s FROM ((
                SELECT DISTINCT ON (%3$s) tine_to, %3$s FROM (
                    SELECT tine_to, tine_order, tine_absent, min(tine_order) OVER (PARTITION BY %3$s) AS tine_first, %3$s FROM tine_rows.h%2$s WHERE tine_order < %4$s) h
                WHERE tine_absent AND tine_order > tine_first ORDER BY %3$s, tine_order DESC)
                EXCEPT SELECT tine_xid, %3$s FROM tine_rows.o%2$s WHERE tine_after < -2) renewed
        $sql$, t.id, before.id, array_to_string(t.key, ', '), before.copied);
    END IF;
    UPDATE tine.tables SET family = coalesce(before.family, before.id) WHERE id = t.id;
    RETURN coalesce(before.family, before.id);
END $$;

CREATE OR REPLACE FUNCTION tine.refuse_loss(name text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'this statement would destroy data of % that forks still read', name
    USING ERRCODE = 'dependent_objects_still_exist',
        HINT = 'Discard the forks that are older than this statement first. A merge into main counts as one until it can no longer be reverted: see tine log.';
END $$;

-- Gives a ledger's earlier entries the values that main's rows got when their columns were added, so that a later
-- removal matches its addition. The catalog is written directly, since reading a value's text may run the user's code.
CREATE OR REPLACE FUNCTION tine.copy_missing_values(t tine.tables) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_attribute h SET atthasmissing = true, attmissingval = m.attmissingval FROM tine.columns(t.columns) c, pg_attribute m
    WHERE (h.attrelid, h.attname) = (('tine_rows.h' || t.id)::regclass, c.field::name) AND NOT h.atthasmissing
      AND (m.attrelid, m.attname) = (t.leaves[1], c.name::name) AND m.atthasmissing AND m.atttypid = h.atttypid;
END $$;

-- Adds columns to a table's history. A managed main gives a ledger those values as defaults, unless reading one would run a domain's checks.
CREATE OR REPLACE FUNCTION tine.add_history_columns(t tine.tables, added jsonb) RETURNS void
LANGUAGE plpgsql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET lc_monetary = 'C' SET array_nulls = on SET xmloption = content AS $$
DECLARE
    c record;
BEGIN
    IF t.key <> '{}' OR NOT tine.managed() THEN
        EXECUTE format('ALTER TABLE tine_rows.h%s %s', t.id, tine.each(added, 'ADD COLUMN %1$s %3$s%4$s'));
        PERFORM tine.copy_missing_values(t) WHERE t.key = '{}';
        RETURN;
    END IF;
    FOR c IN SELECT a.*, CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END AS value
        FROM tine.columns(added) a LEFT JOIN pg_attribute ON (attrelid, attname) = (t.leaves[1], a.name::name) ORDER BY ordinal
    LOOP
        IF c.value IS NOT NULL AND tine.checked_parts(ARRAY[c.stored::regtype]) <> '{}' THEN
            RAISE 'column % cannot be added with this default, since its table has no key and Tine has no superuser here', c.name
            USING ERRCODE = 'feature_not_supported', HINT = 'Add the column, and then set its default and its values.';
        END IF;
        EXECUTE format('ALTER TABLE tine_rows.h%1$s ADD COLUMN %2$s %3$s%4$s%5$s; ALTER TABLE tine_rows.h%1$s ALTER %2$s DROP DEFAULT',
            t.id, c.field, c.stored, ' COLLATE ' || nullif(c."collation", ''), ' DEFAULT ' || quote_literal(c.value));
    END LOOP;
END $$;
