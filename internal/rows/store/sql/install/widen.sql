-- A longer varchar, a more precise numeric and their like, while cuts read the column.
--
-- PostgreSQL changes only the column's modifier and touches no row. So does Tine: the side tables' fields get the new modifier, and
-- serve earlier cuts and later ones. A branch meets a modifier only in its generated views, and a view keeps the one that it was
-- made with. So an earlier cut's views are made while the catalog, in that transaction's eyes alone, has the earlier modifier.

-- The numbers in a type's name, as in numeric(12,2), or NULL.
CREATE OR REPLACE FUNCTION tine.limits(type text) RETURNS int[]
LANGUAGE sql IMMUTABLE RETURN string_to_array(substring(type FROM '\(([-\d,]+)\)'), ',')::int[];

-- A type's name without them, if a greater first number only admits more values. A collation may follow the name.
CREATE OR REPLACE FUNCTION tine.unlimited(type text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN CASE WHEN type ~ '^(character varying|bit varying|numeric|time|timestamp)(\([-\d,]+\))?( with(out)? time zone)?( COLLATE .*)?$'
    THEN regexp_replace(type, '^([a-z ]+)\([-\d,]+\)', '\1') END;

-- Whether a column can go from one type to another with no change to its values.
CREATE OR REPLACE FUNCTION tine.widens(was text, now text) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN was = now OR coalesce(tine.unlimited(was) = tine.unlimited(now) AND (
    tine.limits(now) IS NULL OR (tine.limits(now))[1] >= (tine.limits(was))[1] AND (tine.limits(now))[2:] = (tine.limits(was))[2:]), false);

CREATE OR REPLACE FUNCTION tine.modifier(type oid, limits int[], OUT modifier int)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    EXECUTE (SELECT format('SELECT coalesce(%s($1::text::cstring[]), -1)', typmodin) FROM pg_type WHERE oid = type) INTO modifier USING limits;
END $$;

-- Gives a relation's fields the modifiers of some types. ALTER TABLE would refuse, for the sake of the views that read them.
CREATE OR REPLACE FUNCTION tine.set_modifiers(relation regclass, types jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_attribute SET atttypmod = tine.modifier(atttypid, tine.limits(types ->> attname))
    WHERE attrelid = relation AND attnum > 0 AND CASE WHEN tine.unlimited(types ->> attname) ^@ format_type(atttypid, NULL) THEN
        tine.limits(types ->> attname) IS DISTINCT FROM tine.limits(format_type(atttypid, atttypmod)) END;
END $$;

-- Gives a table a TOAST table if its rows may now be long. PostgreSQL sees to that after any ALTER TABLE that locks it whole, and this one does nothing else.
CREATE OR REPLACE FUNCTION tine.ensure_toast(relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r' AND reltoastrelid = 0) THEN
        EXECUTE format('ALTER TABLE %s SET WITHOUT OIDS', relation);
    END IF;
END $$;

-- Does for good all that ALTER TABLE would. The caller has locked the relation.
CREATE OR REPLACE FUNCTION tine.widen_fields(relation regclass, types jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.set_modifiers(relation, types);
    PERFORM tine.ensure_toast(relation);
END $$;

-- The type of each field.
CREATE OR REPLACE FUNCTION tine.field_types(columns jsonb) RETURNS jsonb
LANGUAGE sql IMMUTABLE RETURN (SELECT jsonb_object_agg(field, stored) FROM tine.columns(columns));

-- Has the side tables that branches read seem to have some types. With none, gives them back their own, as must be done before the commit.
CREATE OR REPLACE FUNCTION tine.show_types(id int8, types jsonb DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK TABLE tine_rows.v%s IN ACCESS SHARE MODE', id); -- so that no widening comes between
    PERFORM tine.set_modifiers(to_regclass('tine_rows.' || side || $1), coalesce(types, tine.field_types(columns)))
    FROM tine.tables t, unnest('{v,l,h}'::text[]) side WHERE t.id = $1;
END $$;

-- What a table's columns now are, as far as widening goes.
CREATE OR REPLACE FUNCTION tine.real_columns(t tine.tables) RETURNS TABLE (field text, name name, was text, now text, "collation" oid, virtual bool)
LANGUAGE sql STABLE AS $$
    SELECT field, attname, stored, tine.base_type(atttypid, atttypmod), attcollation, attgenerated = 'v'
    FROM tine.columns(t.columns) c JOIN pg_attribute ON (attrelid, attnum) = (t.relation, substr(field, 2)::int2)
    WHERE c.name IS NOT NULL AND NOT attisdropped
$$;

-- Whether a statement has at most widened some fields.
CREATE OR REPLACE FUNCTION tine.only_widened(t tine.tables, fields text[]) RETURNS bool
LANGUAGE sql STABLE RETURN NOT EXISTS (
    SELECT FROM tine.real_columns(t) c JOIN pg_attribute ON (attrelid, attname) = (('tine_rows.h' || t.id)::regclass, field::name)
    WHERE field = ANY (fields) AND (virtual OR c."collation" <> attcollation OR NOT tine.widens(was, now)));

-- Frees live views of the fields that the coming statement will widen, which are listed by the side tables' id. Nothing may read them until tine.finish_widening.
CREATE OR REPLACE FUNCTION tine.begin_widening(fields jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    t tine.tables;
BEGIN
    FOR t IN SELECT * FROM tine.tables WHERE id IN (SELECT jsonb_object_keys(fields)::int8) ORDER BY id LOOP
        PERFORM tine.exclude_readers(t.id);
        EXECUTE format('LOCK TABLE %s', t.relation::regclass);
        SELECT * INTO STRICT t FROM tine.tables WHERE id = t.id AND relation IS NOT NULL; -- others may have altered it meanwhile
        t.columns := ( -- a kept field's lookup names the key
            SELECT jsonb_agg(c || CASE WHEN fields -> t.id::text ? (c ->> 'field') OR c ->> 'name' IS NULL THEN '{"name": null, "default": "NULL"}'::jsonb ELSE '{}' END ORDER BY n)
            FROM jsonb_array_elements(t.columns) WITH ORDINALITY l (c, n));
        PERFORM tine.create_live(t);
    END LOOP;
    PERFORM set_config('tine.widening', fields::text, true);
END $$;

-- The side tables for which that has been done.
CREATE OR REPLACE FUNCTION tine.being_widened() RETURNS TABLE (t tine.tables, fields text[])
LANGUAGE sql STABLE AS $$
    SELECT t, ARRAY(SELECT jsonb_array_elements_text(value))
    FROM jsonb_each(nullif(current_setting('tine.widening', true), '')::jsonb) listed JOIN tine.tables t ON id = listed.key::int8
$$;

CREATE OR REPLACE FUNCTION tine.finish_widening(t tine.tables, fields text[]) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    types CONSTANT jsonb := (SELECT jsonb_object_agg(field, now) FROM tine.real_columns(t) WHERE field = ANY (fields) AND was <> now);
    side regclass;
BEGIN
    IF NOT tine.only_widened(t, fields) THEN -- it was not the statement that was rehearsed
        PERFORM tine.refuse_loss(t.name);
    END IF;
    IF types IS NOT NULL THEN
        t.columns := (SELECT jsonb_agg(c || jsonb_strip_nulls(jsonb_build_object('stored', types -> (c ->> 'field'))) ORDER BY n)
            FROM jsonb_array_elements(t.columns) WITH ORDINALITY l (c, n));
        UPDATE tine.tables SET columns = t.columns WHERE id = t.id;
        FOREACH side IN ARRAY ARRAY['tine_rows.v' || t.id, 'tine_rows.h' || t.id, 'tine_rows.o' || t.id] LOOP
            CONTINUE WHEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = side AND types ? attname);
            PERFORM tine.seize(side::text);
            IF tine.managed() THEN -- where no view reads them
                EXECUTE (SELECT format('ALTER TABLE %s %s', side, string_agg(format('ALTER %s TYPE %s%s', attname, types ->> attname,
                    ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ')) FROM pg_attribute WHERE attrelid = side AND types ? attname);
            ELSE
                PERFORM tine.widen_fields(side, types);
            END IF;
        END LOOP;
        IF tine.managed() THEN
            EXECUTE format('DROP VIEW tine_rows.l%s', t.id);
        ELSE
            PERFORM tine.widen_fields(('tine_rows.l' || t.id)::regclass, types);
        END IF;
    END IF;
    PERFORM tine.create_live(t);
END $$;
