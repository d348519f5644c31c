-- Giving a host's side tables the layouts of main's.

CREATE OR REPLACE FUNCTION tine.fields_of(list jsonb)
RETURNS TABLE (name text, type text, "default" text, missing jsonb, ordinal int8)
LANGUAGE sql IMMUTABLE AS $$
    SELECT * FROM ROWS FROM (jsonb_to_recordset(list) AS (name text, type text, "default" text, missing jsonb)) WITH ORDINALITY
$$;

-- Takes a table from one list of fields to another. It locks the table only if they differ.
-- An upgrade may have added a field that the earlier list lacks.
CREATE OR REPLACE FUNCTION tine.refit(target text, was jsonb, now jsonb) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    changes text;
BEGIN
    IF EXISTS (SELECT FROM tine.fields_of(was) w JOIN tine.fields_of(now) n USING (name) JOIN pg_attribute ON (attrelid, attname) = (target::regclass, name)
               WHERE NOT tine.widens(w.type, n.type) AND n.type <> concat(format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation)) THEN
        RAISE 'a type that % uses has another name on main', target USING ERRCODE = 'dependent_objects_still_exist';
    END IF;
    SELECT string_agg(CASE WHEN n.type IS NULL THEN format('DROP %I CASCADE', name)
        ELSE format('ADD IF NOT EXISTS %I %s DEFAULT %s', name, n.type, coalesce(n."default", quote_nullable(n.missing ->> 0))) END, ', ' ORDER BY n.ordinal)
    INTO changes FROM tine.fields_of(was) w FULL JOIN tine.fields_of(now) n USING (name) WHERE w.type IS NULL OR n.type IS NULL;
    IF changes IS NOT NULL THEN
        EXECUTE format('ALTER TABLE %s %s', target, changes);
    END IF;
    RETURN changes IS NOT NULL;
END $$;

-- Follows the fields that main has widened. See widen.sql.
CREATE OR REPLACE FUNCTION tine.widen_copy(id int8, was jsonb, now jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    types CONSTANT jsonb := (SELECT jsonb_object_agg(name, n.type) FROM tine.fields_of(was) w JOIN tine.fields_of(now) n USING (name)
        WHERE w.type <> n.type AND tine.widens(w.type, n.type));
    side regclass;
BEGIN
    FOR side IN SELECT to_regclass(name || id) FROM unnest('{tine_rows.v, tine_rows.l, tine_main.t, tine_rows.h, tine_rows.o}'::text[]) name
        WHERE types IS NOT NULL AND to_regclass(name || id) IS NOT NULL
    LOOP
        EXECUTE 'LOCK ' || side;
        PERFORM tine.widen_fields(side, types);
    END LOOP;
END $$;

-- Whether rows copied under one layout, with the missing value in each new field, are main's rows under the next.
-- A ledger's removals are found by the text of whole rows, which only a NULL leaves as it was.
CREATE OR REPLACE FUNCTION tine.still_copied(was jsonb, now jsonb) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN NOT EXISTS (
    SELECT FROM tine.fields_of(now -> 'live') n FULL JOIN tine.fields_of(was -> 'live') w USING (name)
    WHERE (w.type IS NULL OR n.type IS NULL) AND now -> 'key' = 'null' AND n.missing IS DISTINCT FROM '[null]'
       OR w.type IS NULL AND (jsonb_array_length(n.missing) IS DISTINCT FROM 1 OR EXISTS (
            SELECT FROM jsonb_each(was -> 'files') WHERE now -> 'files' -> key <> value)));

CREATE OR REPLACE FUNCTION tine.show_copy(layout jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW tine_rows.l%1$s AS SELECT %2$s AS tine_xmin, ctid AS tine_ctid %3$s FROM tine_main.t%1$s', (layout ->> 'id')::int8,
        CASE WHEN layout -> 'key' <> 'null' THEN 'tine_xmin' ELSE 'NULL::xid8' END,
        (SELECT string_agg(format(CASE WHEN layout -> 'guarded' = 'true' THEN ', CASE WHEN tine_rows.guard() THEN %1$s ELSE %1$s END AS %1$s' ELSE ', %s' END, name), '' ORDER BY ordinal)
         FROM tine.fields_of(layout -> 'live')));
END $$;

-- The layouts of releases up to 0.6.0 do not say which tables have row security.
WITH marked AS (
    UPDATE tine.copies SET layout = layout || '{"guarded": true}'
    WHERE NOT layout ? 'guarded' AND id IN (SELECT (description ->> 'id')::int8 FROM tine.objects WHERE description -> 'row_security' = 'true') RETURNING *
)
SELECT tine.show_copy(layout) FROM marked WHERE refused IS NULL AND layout -> 'lost' <> 'true';

-- Fails if a value names any relation but PostgreSQL's own. A branch knows the others by main's OIDs, and not by the host's.
CREATE OR REPLACE FUNCTION tine.names_alike(relations oid[]) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF 16384 <= ANY (relations) THEN
        RAISE undefined_table USING MESSAGE = format('a regclass names %s, which is not one of PostgreSQL''s own',
            (SELECT max(one)::regclass FROM unnest(relations) one));
    END IF;
    RETURN true;
END $$;

-- Has every read of a table fail, until a change to it on main brings on another copy. It counts as copied meanwhile.
CREATE OR REPLACE FUNCTION tine.refuse_copy(id int8, reason text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tine.copies c SET snapshot = '1:1:', refused = 'its row host could not copy it (' || reason || ')' WHERE c.id = $1;
    PERFORM tine.refuse_reads($1, refused), tine.build_indexes($1, NULL) FROM tine.copies c WHERE c.id = $1;
END $$;

-- Ends a refusal, in the transaction of a copy that succeeded. A snapshot from before would find the old rows behind the view.
CREATE OR REPLACE FUNCTION tine.accept_copy(id int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.show_copy(layout), tine.note_rewrite($1) FROM tine.copies c WHERE c.id = $1 AND refused IS NOT NULL AND layout -> 'lost' <> 'true';
    UPDATE tine.copies c SET refused = NULL WHERE c.id = $1;
END $$;

CREATE OR REPLACE FUNCTION tine.reshape(layout jsonb, unrecorded bool) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
#variable_conflict use_variable
DECLARE
    id CONSTANT int8 := layout ->> 'id';
    keyed CONSTANT bool := layout -> 'key' <> 'null';
    was jsonb := (SELECT c.layout FROM tine.copies c WHERE c.id = id);
    stale jsonb;
BEGIN
    IF was #> '{entry,created}' <> layout #> '{entry,created}' THEN -- main was restored, and has used the id again
        PERFORM tine.drop_copy(id);
        was := NULL;
    END IF;
    IF was IS NULL THEN
        EXECUTE format('CREATE TABLE tine_main.t%1$s (%2$s); CREATE TABLE tine_rows.h%1$s (); CREATE TABLE tine_rows.v%1$s ()',
            id, CASE WHEN keyed THEN 'tine_xmin xid8' ELSE 'tine_digest bytea' END);
        IF layout ? 'origins' THEN
            EXECUTE format('CREATE TABLE tine_rows.o%s ()', id);
            PERFORM tine.refit('tine_rows.o' || id, NULL, layout -> 'origins');
        END IF;
    END IF;
    PERFORM tine.widen_copy(id, was -> 'history', layout -> 'history');
    IF layout -> 'sketch' = 'true' THEN -- the side tables keep the indexes that they have
        layout := jsonb_set(layout, '{indexes}', layout -> 'indexes' || (
            SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(was -> 'indexes') WHERE key ^@ 'tine_rows.'));
    END IF;
    -- The rows to come may be ones that these indexes could not hold.
    SELECT coalesce(jsonb_agg(key), '[]') || coalesce(was -> 'stale', '[]') INTO stale
    FROM jsonb_each(was -> 'indexes') WHERE value IS DISTINCT FROM layout -> 'indexes' -> key;
    IF NOT tine.try_drop_indexes(stale) THEN
        layout := jsonb_set(layout, '{stale}', stale);
    END IF;
    IF to_regclass('tine_rows.l' || id) IS NOT NULL AND jsonb_path_query_array(was, '$.live[*].name') <> jsonb_path_query_array(layout, '$.live[*].name') THEN
        EXECUTE format('LOCK tine_rows.l%s', id); -- the view before its table, as readers do
    END IF;
    IF tine.refit('tine_main.t' || id, was -> 'live', layout -> 'live') OR to_regclass('tine_rows.l' || id) IS NULL
       OR layout -> 'guarded' = 'true' AND was -> 'guarded' IS DISTINCT FROM 'true' THEN
        PERFORM tine.show_copy(layout);
    END IF;
    PERFORM tine.refit('tine_rows.h' || id, was -> 'history', layout -> 'history'), tine.refit('tine_rows.v' || id, was -> 'versions', layout -> 'versions');

    DELETE FROM tine.tables t WHERE t.id = id;
    INSERT INTO tine.tables OVERRIDING SYSTEM VALUE SELECT * FROM jsonb_populate_record(NULL::tine.tables, layout -> 'entry' || '{"relation": null}');
    IF layout -> 'lost' = 'true' THEN
        PERFORM tine.refuse_reads(id);
    ELSE
        PERFORM tine.refuse_reads(id, c.refused) FROM tine.copies c WHERE c.id = id AND c.refused IS NOT NULL;
    END IF;
    INSERT INTO tine.copies AS c VALUES (id, layout) ON CONFLICT ON CONSTRAINT copies_pkey DO UPDATE SET
        layout = layout, indexed = c.indexed AND was -> 'indexes' = layout -> 'indexes',
        snapshot = CASE WHEN NOT unrecorded AND c.refused IS NULL AND tine.still_copied(was, layout) THEN c.snapshot END;
END $$;

-- Whether a merge, or the like, that is older than age uses one of a table's side tables.
CREATE OR REPLACE FUNCTION tine.in_long_use(id int8, age interval DEFAULT '1s') RETURNS bool
LANGUAGE sql RETURN tine.held_by_merges(
    ARRAY(SELECT to_regclass(name || id)::oid FROM unnest('{tine_rows.v, tine_rows.l, tine_main.t, tine_rows.h, tine_rows.o}'::text[]) name), clock_timestamp() - age);

CREATE OR REPLACE FUNCTION tine.try_reshape(layout jsonb, unrecorded bool, patience text) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM set_config('lock_timeout', patience, true);
    PERFORM tine.reshape(layout, unrecorded);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Leaves a table unshaped if a merge stands in the way. See unshaped.go. Branches' transactions are waited for, since that ends them.
CREATE OR REPLACE FUNCTION tine.reshape_or_defer(layout jsonb, unrecorded bool, may_defer bool) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    id CONSTANT int8 := layout ->> 'id';
BEGIN
    IF may_defer AND tine.in_long_use(id, '0') THEN
        IF tine.try_reshape(layout, unrecorded, CASE WHEN tine.in_long_use(id) THEN '1ms' ELSE '1s' END) THEN
            RETURN;
        ELSIF tine.in_long_use(id) THEN
            UPDATE tine.copies c SET layout = c.layout || '{"sketch": true, "unshaped": true}', snapshot = CASE WHEN NOT unrecorded THEN c.snapshot END WHERE c.id = id;
            RETURN;
        END IF;
    END IF;
    PERFORM tine.reshape(layout, unrecorded);
END $$;

CREATE OR REPLACE FUNCTION tine.drop_copy(id int8) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    PERFORM tine.clear_stages(id), tine.drop_side_tables(id);
    EXECUTE format('DROP TABLE IF EXISTS tine_main.t%s CASCADE', id);
    DELETE FROM tine.copies c WHERE c.id = drop_copy.id;
END $$;

-- Drops the copies that use the user's types, so that those can be made anew. No cut may read them.
CREATE OR REPLACE FUNCTION tine.drop_typed_copies() RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    typed int8;
    written bool;
BEGIN
    FOR typed IN SELECT id FROM tine.copies WHERE EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = ('tine_main.t' || id)::regclass AND greatest(atttypid, attcollation) >= 16384)
    LOOP
        EXECUTE format('LOCK tine_rows.v%s', typed);
        EXECUTE format('SELECT EXISTS (SELECT FROM tine_rows.v%s)', typed) INTO written;
        IF written THEN
            RAISE 'a type has changed on main, and branches have rows that use it' USING ERRCODE = 'object_in_use';
        END IF;
        PERFORM tine.drop_copy(typed);
        UPDATE tine.following SET described = NULL;
    END LOOP;
    RETURN FOUND;
END $$;

-- Takes main's descriptions: those that changed, and the ids of all.
CREATE OR REPLACE FUNCTION tine.take_objects(changed jsonb, kept int8[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.follow_renames(changed);
    DELETE FROM tine.objects WHERE id NOT IN (SELECT unnest(kept)) OR id IN (SELECT (o ->> 'id')::int8 FROM jsonb_array_elements(changed) o);
    INSERT INTO tine.objects OVERRIDING SYSTEM VALUE SELECT * FROM jsonb_populate_recordset(NULL::tine.objects, changed);
    PERFORM tine.note_redefinition() FROM jsonb_populate_recordset(NULL::tine.objects, changed)
    WHERE kind IN ('function', 'type', 'shared') AND to_xid <> '9223372036854775807' LIMIT 1;
    PERFORM tine.follow_eras();
    UPDATE tine.following SET revision = DEFAULT;
END $$;
