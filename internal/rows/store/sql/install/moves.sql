-- Keeping for earlier forks the types and collations that main renames, changes or drops.
--
-- Forks use main's own, by name. A move says where what went by some name is now: under main's new name for it, or in a
-- copy that has a hidden name, and a schema tine_was_* to itself. The moves of one statement begin an era, and are an object of kind 'move'.
-- So each generation has an era, and package schema applies the later moves to it.
--
-- What must hold: nothing that was spelled for one era runs in the next. A new era hides every generated schema by renaming
-- it, a statement that uses none asks for the era first, and whoever makes an object for a branch calls tine.stay_in.

-- A function, since every snapshot must see the latest, as it does of the types themselves.
CREATE OR REPLACE FUNCTION tine.set_era(era int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION tine.era() RETURNS int8 LANGUAGE sql STABLE RETURN %s', era);
END $$;
SELECT tine.set_era(0) WHERE to_regproc('tine.era') IS NULL;

CREATE OR REPLACE FUNCTION tine.recorded_era() RETURNS int8
LANGUAGE sql STABLE RETURN (SELECT coalesce(max(object), 0) FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'move'));

CREATE OR REPLACE FUNCTION tine.era_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine era', 0);

-- Holds off the next era until this transaction ends, and says whether none has begun since the given one.
CREATE OR REPLACE FUNCTION tine.stay_in(era int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(tine.era_lock());
    PERFORM setval('tine.last_built', pg_current_xact_id()::text::int8), pg_relation_size('pg_seclabel'); -- a new lock brings news of the catalogs
    RETURN tine.era() <= era;
END $$;

-- Ends the current era, and returns the number of the next.
CREATE OR REPLACE FUNCTION tine.end_era() RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    builder xid8;
    space record;
BEGIN
    PERFORM pg_advisory_xact_lock(tine.era_lock());
    builder := pg_sequence_last_value('tine.last_built')::text::xid8;
    IF NOT tine.read_committed() AND NOT pg_visible_in_snapshot(builder, pg_current_snapshot()) AND pg_xact_status(builder) = 'committed' THEN
        RAISE 'could not serialize access due to a fork''s concurrent use of a type' USING ERRCODE = 'serialization_failure';
    END IF;
    FOR space IN SELECT oid, nspname FROM pg_namespace WHERE nspname ^@ 'tine_g_' AND nspname !~ '^tine_g_[0-9a-f]{16}_past' LOOP
        EXECUTE format('ALTER SCHEMA %I RENAME TO %I', space.nspname, left(space.nspname, 23) || '_past' || space.oid);
    END LOOP;
    RETURN tine.era() + 1;
END $$;

CREATE OR REPLACE FUNCTION tine.spell(name jsonb) RETURNS text
LANGUAGE sql STABLE RETURN format('%I.%I', name ->> 'schema', name ->> 'name');

-- The statements that give an object another schema, another name, or both.
CREATE OR REPLACE FUNCTION tine.moving(kind text, "from" jsonb, "to" jsonb) RETURNS text
LANGUAGE sql STABLE RETURN concat_ws('; ',
    CASE WHEN "from" -> 'schema' <> "to" -> 'schema' THEN format('ALTER %s %s SET SCHEMA %I', kind, tine.spell("from"), "to" ->> 'schema') END,
    CASE WHEN "from" -> 'name' <> "to" -> 'name' THEN format('ALTER %s %I.%I RENAME TO %I', kind, "to" ->> 'schema', "from" ->> 'name', "to" ->> 'name') END);

-- A list of moves. A lost type is one that cannot be copied: its values become text, which no fork may take for what they were.
CREATE OR REPLACE FUNCTION tine.moves_in(list jsonb) RETURNS TABLE (kind text, object oid, "from" jsonb, "to" jsonb, lost bool)
LANGUAGE sql IMMUTABLE AS $$
    SELECT * FROM jsonb_to_recordset(list) AS (kind text, object oid, "from" jsonb, "to" jsonb, lost bool)
$$;

-- The stored columns that some moves concern, with what each is to become.
CREATE OR REPLACE FUNCTION tine.moved_columns(moves jsonb) RETURNS TABLE (side regclass, id int8, field name, type text, conversion text)
LANGUAGE sql STABLE AS $$
    WITH held AS (
        SELECT DISTINCT holder, part FROM tine.moves_in(moves) m LEFT JOIN pg_type t ON kind = 'type' AND t.oid = object, unnest(ARRAY[object, typarray]) needed,
            tine.holds_on(('pg_' || kind)::regclass, needed)
        WHERE schema IN ('tine_rows', 'tine_main') AND part > 0
    )
    SELECT c.oid, substring(relname FROM '\d+')::int8, attname,
        concat(coalesce(target, format_type(atttypid, atttypmod)), ' COLLATE ' || coalesce(
            (SELECT tine.spell("to") FROM tine.moves_in(moves) WHERE (kind, object) = ('collation', attcollation)), nullif(attcollation, 0)::regcollation::text)),
        -- concat calls the type's own output function, where a cast might call the user's code.
        ' USING CASE WHEN num_nulls(' || quote_ident(attname) || ') = 0 THEN concat(' || quote_ident(attname) || ')::' || target || ' END'
    FROM held JOIN pg_class c ON c.oid = holder AND relkind = 'r' JOIN pg_attribute ON (attrelid, attnum) = (holder, part) LEFT JOIN LATERAL (
        SELECT tine.spell("to") || CASE WHEN object = atttypid THEN '' ELSE '[]' END FROM tine.moves_in(moves) JOIN pg_type t ON t.oid = object
        WHERE kind = 'type' AND atttypid IN (object, typarray)) moved (target) ON true
$$;

-- Makes tine.tables say what the fields of side tables now are. tine.adopt does so for those that main still writes.
CREATE OR REPLACE FUNCTION tine.respell_fields(ids int8[]) RETURNS void
LANGUAGE sql AS $$
    UPDATE tine.tables t SET columns = (
        SELECT jsonb_agg(c || CASE WHEN attname IS NULL THEN '{}' ELSE
            jsonb_build_object('stored', format_type(atttypid, atttypmod), 'collation', nullif(attcollation, 0)::regcollation) END
            -- An extension's operators go with its type.
            || CASE WHEN atttypid = 'text'::regtype AND c ->> 'equal' IS NOT NULL AND c ->> 'stored' <> 'text'
                    THEN jsonb_build_object('equal', tine.operator('=(text,text)'::regoperator)) ELSE '{}' END ORDER BY n)
        FROM jsonb_array_elements(columns) WITH ORDINALITY e (c, n) LEFT JOIN pg_attribute ON attrelid = ('tine_rows.v' || id)::regclass AND attname = c ->> 'field')
    WHERE id = ANY (ids) AND relation IS NULL
$$;

-- Converts the columns that some moves concern, and returns the ids of their side tables, which then lack a live view.
CREATE OR REPLACE FUNCTION tine.convert_columns(moves jsonb) RETURNS int8[]
LANGUAGE plpgsql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET lc_monetary = 'C' SET array_nulls = on
SET xmloption = content SET client_min_messages = warning AS $$
DECLARE
    change record;
    ids int8[] := '{}';
BEGIN
    PERFORM tine.release(('pg_' || kind)::regclass, needed)
    FROM tine.moves_in(moves) LEFT JOIN pg_type t ON kind = 'type' AND t.oid = object, unnest(ARRAY[object, typarray]) needed;
    PERFORM tine.release('pg_class'::regclass, typrelid) FROM tine.moves_in(moves) JOIN pg_type t ON kind = 'type' AND t.oid = object WHERE typrelid <> 0;
    FOR change IN SELECT side, id, string_agg(format('ALTER %1$I DROP DEFAULT, ALTER %1$I TYPE %2$s%3$s', field, type, conversion), ', ') AS actions,
            array_agg(field) FILTER (WHERE type ^@ 'pg_catalog.text') AS lost
        FROM tine.moved_columns(moves) GROUP BY 1, 2 ORDER BY id, side::text DESC
    LOOP
        PERFORM tine.release('pg_class'::regclass, change.side), tine.note_rewrite(change.id);
        -- Of the mirrors of the user's indexes, only a plain b-tree is sure to suit text.
        EXECUTE coalesce((SELECT 'DROP INDEX ' || string_agg(indexrelid::regclass::text, ', ') FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
            WHERE indrelid = change.side AND relname ~ '_i\d+' AND (amname <> 'btree' OR indexprs IS NOT NULL OR indpred IS NOT NULL
                OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass) AND NOT opcdefault))
              AND EXISTS (SELECT FROM ONLY pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
                WHERE (classid, objid, refclassid, refobjid) = (c.tableoid, c.oid, c.tableoid, indrelid) AND attname = ANY (change.lost))), '');
        EXECUTE format('DROP VIEW IF EXISTS tine_rows.l%s CASCADE; ALTER TABLE %s %s', change.id, change.side, change.actions);
        ids := ids || change.id;
    END LOOP;
    PERFORM tine.respell_fields(ids);
    RETURN ids;
END $$;

-- The moves that set aside some types and collations, and all that is made of them. Reading a value into a copy would run
-- the checks of the domains in it, as a superuser and on rows that need not pass them. So those get copies too, with no checks at first.
CREATE OR REPLACE FUNCTION tine.plan_moves(types oid[], collations oid[], era int8) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    lost oid[];
BEGIN
    LOOP
        types := tine.with_containers(types, collations);
        EXIT WHEN types @> tine.checked_parts(types);
        types := types || tine.checked_parts(types);
    END LOOP;
    lost := tine.with_containers(ARRAY(
        SELECT t.oid FROM pg_type t LEFT JOIN pg_range ON rngtypid = t.oid WHERE t.oid = ANY (types) AND typsubscript <> 'array_subscript_handler'::regproc
        AND (typtype IN ('b', 'p') OR rngcanonical <> 0 OR tine.in_extension('pg_type', t.oid) OR tine.in_extension('pg_class', typrelid))), '{}');
    RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('kind', kind, 'object', object, 'from', tine.name(namespace, name), 'lost', is_lost, 'definition', definition, 'to',
        CASE WHEN is_lost THEN tine.name(11, 'text') ELSE jsonb_build_object('schema', format('tine_was_%s_%s', era, home), 'name', tine.hidden(name)) END) ORDER BY object), '[]')
    FROM (
        SELECT 'type', t.oid, typnamespace, typname, t.oid = ANY (lost), coalesce((SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid), t.oid),
            CASE typtype WHEN 'r' THEN (SELECT definition FROM tine.unversioned() u WHERE (u.catalog, u.object) = (t.tableoid, t.oid)) END
        FROM pg_type t WHERE t.oid = ANY (types) AND typsubscript <> 'array_subscript_handler'::regproc
        UNION ALL
        SELECT 'collation', oid, collnamespace, collname, false, oid, tine.define_collation(c) FROM pg_collation c WHERE oid = ANY (collations)
    ) moved (kind, object, namespace, name, is_lost, home, definition));
END $$;

CREATE OR REPLACE FUNCTION tine.define_collation(c pg_collation) RETURNS text
LANGUAGE sql STABLE RETURN (SELECT format('CREATE COLLATION %s (provider = %s, deterministic = %s, %s%s)', c.oid::regcollation,
    CASE c.collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END, c.collisdeterministic::text,
    coalesce('locale = ' || quote_literal(coalesce(j ->> 'colllocale', j ->> 'colliculocale')), format('lc_collate = %L, lc_ctype = %L', c.collcollate, c.collctype)),
    ', rules = ' || quote_literal(j ->> 'collicurules')) FROM to_jsonb(c) j);

-- The statements that make the copies, and those that finish them once they hold their values. To have PostgreSQL spell
-- them, the originals take the copies' places for a moment. A check that calls the user's code would read main as it is, and so refuses.
CREATE OR REPLACE FUNCTION tine.define_copies(moves jsonb, OUT making text[], OUT finishing text[])
LANGUAGE plpgsql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET lc_monetary = 'C' AS $$
DECLARE
    types CONSTANT oid[] := ARRAY(SELECT object FROM tine.moves_in(moves) WHERE kind = 'type' AND NOT lost);
BEGIN
    IF tine.managed() THEN
        EXECUTE coalesce((SELECT string_agg(tine.moving(CASE WHEN c.relkind <> 'c' THEN 'TABLE' ELSE kind END, "from", "to"), '; ')
            FROM tine.moves_in(moves) LEFT JOIN pg_class c ON kind = 'type' AND reltype = object WHERE NOT lost), '');
    ELSE
        UPDATE pg_type t SET typnamespace = ("to" ->> 'schema')::regnamespace, typname = "to" ->> 'name'
        FROM tine.moves_in(moves) WHERE kind = 'type' AND NOT lost AND t.oid = object;
        UPDATE pg_collation c SET collnamespace = ("to" ->> 'schema')::regnamespace, collname = "to" ->> 'name'
        FROM tine.moves_in(moves) WHERE kind = 'collation' AND c.oid = object;
    END IF;
    making := ARRAY(
        SELECT tine.define_collation(c) FROM tine.moves_in(moves) JOIN pg_collation c ON kind = 'collation' AND c.oid = object
        UNION ALL
        SELECT format('%s; GRANT USAGE ON TYPE %s TO PUBLIC', CASE typtype
            WHEN 'e' THEN tine.describe_kind('type', t.oid) ->> 'definition'
            WHEN 'r' THEN (SELECT definition FROM tine.unversioned() WHERE (catalog, object) = (t.tableoid, t.oid))
            WHEN 'd' THEN concat_ws(' ', 'CREATE DOMAIN', t.oid::regtype, format_type(typbasetype, typtypmod),
                'COLLATE ' || nullif(typcollation, 0)::regcollation, CASE WHEN typnotnull THEN 'NOT NULL' END)
            ELSE format('CREATE TYPE %s AS (%s)', t.oid::regtype, (
                SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped)) END, t.oid::regtype)
        FROM pg_type t WHERE t.oid = ANY (types) AND typtype <> 'm');
    finishing := ARRAY(
        SELECT CASE WHEN EXISTS (
                SELECT FROM ONLY pg_depend WHERE (classid, objid) = (k.tableoid, k.oid) AND refclassid NOT IN ('pg_type'::regclass, 'pg_class'::regclass, 'pg_collation'::regclass)
                AND NOT tine.in_extension(refclassid, refobjid))
            THEN format('SELECT tine.void_check(%L, %L)', contypid::regtype, tine.hidden(conname))
            ELSE format('ALTER DOMAIN %s ADD CONSTRAINT %I CHECK (%s) NOT VALID', contypid::regtype, tine.hidden(conname), pg_get_expr(conbin, 0)) END
        FROM pg_constraint k WHERE contypid = ANY (types) AND contype = 'c'
        UNION ALL
        SELECT tine.define_cast(c) FROM pg_cast c
        WHERE castmethod = 'i' AND (castsource = ANY (types) AND casttarget < 16384 OR casttarget = ANY (types) AND castsource < 16384));
    RAISE SQLSTATE 'TN0RB';
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    NULL;
END $$;

-- Runs statements that need each other, in an order that works.
CREATE OR REPLACE FUNCTION tine.run_in_any_order(statements text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR spare IN REVERSE cardinality(statements) - 1 .. 0 LOOP
        FOREACH statement IN ARRAY statements LOOP
            BEGIN
                EXECUTE statement;
                statements := array_remove(statements, statement);
            EXCEPTION WHEN undefined_object THEN
                IF spare = 0 THEN
                    RAISE;
                END IF;
            END;
        END LOOP;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.begin_era(era int8, moves jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.share_schema(), tine.set_era(era), tine.put_object('move', era, jsonb_build_object('moves', moves));
END $$;

-- Frees main's objects of every hold, before a statement changes or drops them. changed is a result of tine.changed_objects.
-- A table whose values are of such a type gets new side tables. The old ones keep its rows, as values of the copy.
CREATE OR REPLACE FUNCTION tine.set_aside(changed jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET deadlock_timeout = '10s' SET client_min_messages = warning AS $$
DECLARE
    types CONSTANT oid[] := ARRAY(SELECT object FROM jsonb_to_recordset(changed) AS (catalog oid, object oid) WHERE catalog = 'pg_type'::regclass);
    collations CONSTANT oid[] := ARRAY(SELECT object FROM jsonb_to_recordset(changed) AS (catalog oid, object oid) WHERE catalog = 'pg_collation'::regclass);
    era int8;
    moves jsonb;
    copies record;
    home text;
    t tine.tables;
    converted int8[];
    temporaries jsonb;
BEGIN
    BEGIN -- Whoever is ending the era may go on to use these types.
        PERFORM pg_advisory_xact_lock_shared(tine.era_lock());
        RAISE SQLSTATE 'TN0RB';
    EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    END;
    -- Before the era's lock, so that no fork is held up meanwhile.
    PERFORM tine.exclude_newcomers(ARRAY(SELECT object FROM tine.moves_in(tine.plan_moves(types, collations, 0))));
    era := tine.end_era();
    temporaries := tine.temporaries();
    -- Waits for the statements that name types: see eraQuery in package rewrite. A rename ends an era without waiting for those.
    -- Nobody uses a schema that reclaim is dismantling, and that may go during the wait.
    EXECUTE coalesce((SELECT 'LOCK TABLE ' || string_agg(c.oid::regclass::text, ', ' ORDER BY c.oid) FROM pg_class c
        WHERE relname = 'era' AND relkind = 'v' AND relnamespace::regnamespace::text ~ '^tine_g_(?!.*_past0)'), '');
    moves := tine.plan_moves(types, collations, era);
    FOR home IN SELECT DISTINCT "to" ->> 'schema' FROM tine.moves_in(moves) WHERE NOT lost LOOP
        EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', home);
    END LOOP;
    copies := tine.define_copies(moves);
    PERFORM tine.run_in_any_order(copies.making);

    -- A reader locks its view before the side tables.
    PERFORM tine.release('pg_class'::regclass, side) FROM (SELECT DISTINCT id, side FROM tine.moved_columns(moves) ORDER BY id) sides;
    FOR t IN SELECT * FROM tine.tables WHERE relation IS NOT NULL AND id IN (SELECT id FROM tine.moved_columns(moves)) ORDER BY id LOOP
        PERFORM tine.disturb(t.relation), tine.retire(t);
        UPDATE tine.tables SET former = NULL WHERE id = t.id; -- no earlier fork's value may land in the new type
    END LOOP;
    converted := tine.convert_columns(moves);
    FOR t IN SELECT * FROM tine.tables WHERE id = ANY (converted) AND branch = 1 LOOP
        t.relation := tine.twin(t.id);
        PERFORM CASE WHEN t.relation IS NULL THEN tine.empty_live(t) ELSE tine.create_live(t) END;
    END LOOP;
    PERFORM tine.refuse_reads(id) FROM tine.losses WHERE id = ANY (converted);

    PERFORM tine.run_in_any_order(copies.finishing);
    PERFORM tine.release(catalog, object) FROM jsonb_to_recordset(changed) AS (catalog oid, object oid);
    PERFORM tine.drop_moved(kind, object) FROM tine.moves_in(moves) WHERE "from" ->> 'schema' ^@ 'tine_';
    PERFORM tine.evict(temporaries), tine.begin_era(era, moves);
END $$;

-- Drops a branch's type or an earlier copy, once another has taken its place.
CREATE OR REPLACE FUNCTION tine.drop_moved(kind text, object oid) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
    EXECUTE coalesce((SELECT format('DROP %s %s CASCADE', kind, identity) FROM pg_identify_object(('pg_' || kind)::regclass, object, 0)
        WHERE identity IS NOT NULL AND NOT EXISTS (SELECT FROM pg_range WHERE kind = 'type' AND rngmultitypid = object)), '');
END $$;

-- Drops a schema of copies that no cut is old enough to need, unless a branch has taken them up by a merge.
CREATE OR REPLACE FUNCTION tine.forget_copies(home name) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    statement text;
BEGIN
    IF NOT pg_try_advisory_xact_lock_shared(tine.era_lock()) OR EXISTS (SELECT FROM tine.generations WHERE strpos(changes::text, '"' || home || '"') > 0) THEN
        RETURN;
    END IF;
    FOR statement IN
        SELECT format('DROP CAST (%s AS %s)', castsource::regtype, casttarget::regtype) FROM pg_cast JOIN pg_type t ON t.oid IN (castsource, casttarget)
        WHERE typnamespace = to_regnamespace(home) AND castmethod = 'i'
        UNION ALL
        SELECT format('DROP %s %s', type, identity) FROM ONLY pg_depend, pg_identify_object(classid, objid, 0)
        WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, to_regnamespace(home)) AND classid <> 'pg_proc'::regclass
          AND objid NOT IN (SELECT rngmultitypid FROM pg_range)
    LOOP
        EXECUTE statement;
    END LOOP;
    EXECUTE format('DROP SCHEMA IF EXISTS %I', home);
EXCEPTION WHEN dependent_objects_still_exist THEN
    NULL; -- its last side tables or generated views have yet to go
END $$;

-- What gives a stored value of a described type its meaning.
CREATE OR REPLACE FUNCTION tine.attributes(description jsonb) RETURNS jsonb
LANGUAGE sql IMMUTABLE RETURN jsonb_path_query_array(description, '$.columns[*].name') || jsonb_path_query_array(description, '$.columns[*].field');

-- Follows a statement that has renamed a described type, or a relation whose row type is in use. If it has
-- changed stored values too, it has escaped its rehearsal, as a statement of an extension's script does.
CREATE OR REPLACE FUNCTION tine.follow_rename(kind text, object oid, now jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was CONSTANT jsonb := CASE WHEN kind IN ('type', 'table', 'view') THEN tine.current_description(kind, object) END;
    renamed CONSTANT bool := (was -> 'schema', was -> 'name') <> (now -> 'schema', now -> 'name');
    changed CONSTANT bool := tine.attributes(was) <> tine.attributes(now) OR NOT now -> 'labels' @> (was -> 'labels');
    type oid;
    moves jsonb;
BEGIN
    IF (renamed OR changed) IS NOT TRUE THEN
        RETURN;
    END IF;
    SELECT t.oid INTO type FROM pg_type t WHERE t.oid = CASE kind WHEN 'type' THEN object ELSE (SELECT reltype FROM pg_class WHERE oid = object) END AND tine.is_named_type(t);
    IF NOT FOUND THEN
        RETURN;
    END IF;
    moves := tine.plan_moves(ARRAY[type], '{}', 0);
    IF changed AND EXISTS (SELECT FROM tine.moved_columns(moves) JOIN tine.tables USING (id) WHERE created <> pg_current_xact_id()) THEN
        PERFORM tine.refuse_loss('type ' || type::regtype) WHERE tine.must_preserve('type ' || type::regtype);
    END IF;
    IF renamed THEN
        PERFORM tine.begin_era(tine.end_era(), jsonb_build_array(jsonb_build_object('kind', 'type', 'object', type, 'lost', false,
            'from', jsonb_build_object('schema', was -> 'schema', 'name', was -> 'name'), 'to', jsonb_build_object('schema', now -> 'schema', 'name', now -> 'name'))));
        PERFORM tine.respell_fields(ARRAY(SELECT id FROM tine.moved_columns(moves)));
    END IF;
END $$;

DROP FUNCTION IF EXISTS tine.check_type_change, tine.type_meaning, tine.is_stored, tine.seen_by_cut;
