-- Forks use main's own enums, composite types and row types, by name. So while a fork holds values of one, it may only gain labels.

-- Whether a cut may see a transaction. If not, none can until this one ends.
CREATE OR REPLACE FUNCTION tine.seen_by_cut(xid xid8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    FOR locked IN 0 .. 1 LOOP
        PERFORM pg_advisory_xact_lock(tine.lock_key(0)) WHERE locked = 1;
        IF NOT tine.read_committed() OR EXISTS (SELECT FROM tine.followers) -- a row host remakes all its typed tables at once
           OR EXISTS (SELECT FROM tine.markers WHERE read AND pg_visible_in_snapshot(xid, snapshot)) THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- Whether side tables hold values of a type, or of one that contains it.
CREATE OR REPLACE FUNCTION tine.is_stored(type oid) RETURNS bool
LANGUAGE sql AS $$
    WITH RECURSIVE holders (type, relation) AS (
        SELECT type, NULL::oid
        UNION
        SELECT coalesce(c.reltype, objid), c.oid FROM holders JOIN ONLY pg_depend ON (refclassid, refobjid) = ('pg_type'::regclass, holders.type)
        LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) WHERE classid = 'pg_type'::regclass OR objsubid > 0
    )
    SELECT EXISTS (SELECT FROM holders JOIN pg_class c ON c.oid = holders.relation JOIN tine.tables t ON relname = 'v' || t.id
                   WHERE relnamespace = 'tine_rows'::regnamespace AND t.created <> pg_current_xact_id())
$$;

-- What gives a stored value of a type its meaning.
CREATE OR REPLACE FUNCTION tine.type_meaning(kind text, description jsonb) RETURNS jsonb
LANGUAGE sql IMMUTABLE RETURN jsonb_build_array(description -> 'schema', description -> 'name', CASE
    WHEN kind = 'table' THEN jsonb_path_query_array(description, '$.columns[*].name') || jsonb_path_query_array(description, '$.columns[*].field')
    WHEN description ->> 'kind' = 'c' THEN description -> 'definition' END);

CREATE OR REPLACE FUNCTION tine.check_type_change(kind text, object oid, now jsonb) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    was CONSTANT jsonb := tine.current_description(kind, object);
    type oid;
BEGIN
    IF kind NOT IN ('type', 'table') OR was IS NULL OR now IS NULL OR now ->> 'kind' = 'd'
       OR tine.type_meaning(kind, was) = tine.type_meaning(kind, now) AND (now -> 'labels' @> (was -> 'labels')) IS NOT FALSE THEN
        RETURN;
    END IF;
    type := CASE kind WHEN 'type' THEN object ELSE (SELECT reltype FROM pg_class WHERE oid = object) END;
    -- A column that a branch adds holds its values as text, and so depends on nothing.
    IF NOT tine.is_stored(type) AND (kind = 'table' OR NOT EXISTS (
        SELECT FROM tine.generations, jsonb_path_query(changes, 'strict $.**.stored') stored
        WHERE rtrim(stored #>> '{}', '[]') = format('%I.%I', was ->> 'schema', was ->> 'name'))) THEN
        RETURN;
    END IF;
    IF EXISTS (SELECT FROM tine.objects o WHERE CASE WHEN (o.kind, o.object) = (kind, object::int8) THEN tine.seen_by_cut(from_xid) END) THEN
        PERFORM tine.refuse_loss('type ' || type::regtype) WHERE tine.must_preserve('type ' || type::regtype);
    END IF;
END $$;
