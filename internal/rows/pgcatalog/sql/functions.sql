{{- /*
Stand-ins for the functions that look objects up. Each has the name of PostgreSQL's own, and asks that
one about common objects. It takes a layer, as layer.go spells it, and then the same arguments.
*/ -}}
{{$s := .Schema}}{{$common := .Common}}
CREATE FUNCTION {{$s}}.fact(jsonb, oid, text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS
$$ BEGIN
    RETURN coalesce($1 #>> ARRAY['facts', $2::text, $3], (
        SELECT answer FROM {{$s}}.facts WHERE object = $2 AND question = $3 AND NOT $1 -> 'hidden' ? tine_owner::text LIMIT 1));
END $$;

{{range .Lookups}}
CREATE FUNCTION {{$s}}.{{.Name}}(jsonb, {{.Arguments}}) RETURNS {{.Result}} LANGUAGE sql STABLE AS $$
    SELECT coalesce({{if .IsDeparsed}}{{$common}}.restyled{{end}}({{$s}}.fact($1, $2, {{.Question}}))::{{.Result}}, CASE WHEN {{$common}}.common($2) THEN
        {{if eq .Result "text"}}{{$common}}.untranslated{{end}}(pg_catalog.{{.Name}}({{.Passed}}))
        {{- if eq .Name "pg_column_is_updatable"}} ELSE $3 > 0 AND {{$s}}.fact($1, $2, 'updatable false') = '28'{{/* of a table */}}{{end}} END)
$$;
{{end}}

-- The copies hold expressions as text.
CREATE FUNCTION {{$s}}.pg_get_expr(jsonb, text, oid, bool = false) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT {{$common}}.restyled(coalesce(CASE WHEN $4 THEN {{$s}}.fact($1, $3, 'pretty ' || pg_catalog.md5($2)) END, $2)) $$;

-- Only PostgreSQL knows how to spell a modifier.
CREATE FUNCTION {{$s}}.format_type(jsonb, oid, int) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN $2 < 16384 OR $3 >= 0 AND {{$s}}.fact($1, $2, 'type name') IS NOT NULL THEN pg_catalog.format_type($2, $3)
                ELSE coalesce({{$s}}.fact($1, $2, 'type name'), CASE WHEN {{$common}}.common($2) THEN pg_catalog.format_type($2, $3) END,
                              CASE WHEN $2 IS NOT NULL THEN '???' END) END
$$;

CREATE FUNCTION {{$s}}.current_schemas(jsonb, bool) RETURNS name[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT s FROM pg_catalog.unnest(pg_catalog.current_schemas($2)) s WHERE $2 AND s ~ '^pg_' AND s <> ALL (path)) || path
    FROM CAST({{$s}}.fact($1, 0, 'schemas') AS name[]) path
$$;
CREATE FUNCTION {{$s}}."current_schema"(jsonb) RETURNS name LANGUAGE sql STABLE AS $$ SELECT ({{$s}}.current_schemas($1, false))[1] $$;

CREATE FUNCTION {{$s}}.comment(jsonb, oid, int, catalog oid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN (SELECT description FROM ({{$.Own "pg_description"}}) pg_description WHERE objoid = $2 AND objsubid = $3 AND $4 IN (0, classoid)
            UNION ALL SELECT description FROM {{$common}}.pg_description WHERE objoid = $2 AND objsubid = $3 AND $4 IN (0, classoid) LIMIT 1);
END $$;
CREATE FUNCTION {{$s}}.obj_description(jsonb, oid, name = NULL) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT {{$s}}.comment($1, $2, 0, CASE WHEN $3 IS NULL THEN 0 ELSE pg_catalog.to_regclass('pg_catalog.' || pg_catalog.quote_ident($3))::oid END) $$;
CREATE FUNCTION {{$s}}.col_description(jsonb, oid, int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT {{$s}}.comment($1, $2, $3, 'pg_catalog.pg_class'::pg_catalog.regclass) $$;

-- From a name to the object, or NULL.
{{range .Named}}
CREATE FUNCTION {{$s}}.find_{{.Alias}}(jsonb, text) RETURNS oid LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    parts name[] := pg_catalog.parse_ident($2, false);
    path name[] := {{$s}}.current_schemas($1, true);
BEGIN
    IF cardinality(parts) > 1 AND parts[cardinality(parts) - 1] = 'pg_temp' THEN
        path := ARRAY[pg_my_temp_schema()::regnamespace::name];
    ELSIF cardinality(parts) > 1 THEN
        path := ARRAY[parts[cardinality(parts) - 1]];
    END IF;
    RETURN (SELECT o.oid FROM (TABLE {{$common}}.{{.Table}} UNION ALL {{$.Own .Table}}) o
            JOIN (TABLE {{$common}}.pg_namespace UNION ALL {{$.Own "pg_namespace"}}) n ON n.oid = {{.Prefix}}namespace
            WHERE {{.Prefix}}name = parts[cardinality(parts)] AND nspname = ANY (path)
            ORDER BY array_position(path, nspname) LIMIT 1);
END $$;
{{end}}

-- Returns a relation. If the statement stores or reads one in a row, it must be of a kind whose OID is the same in every copy of the catalogs.
CREATE FUNCTION {{$s}}.lasting(jsonb, oid) RETURNS oid LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF $1 ? 'stores' AND NOT {{$common}}.common($2) THEN
        PERFORM FROM ({{$.Own "pg_class"}}) c WHERE oid = $2 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S');
        IF NOT FOUND THEN
            RAISE 'a stored regclass that names no table, view or sequence is not supported in a branch'
            USING ERRCODE = 'TN004', HINT = 'Store the name as text, or read the column as an oid.';
        END IF;
    END IF;
    RETURN $2;
END $$;

CREATE FUNCTION {{$s}}.to_regclass(jsonb, text) RETURNS regclass LANGUAGE sql STABLE AS $$ SELECT {{$s}}.lasting($1, {{$s}}.find_regclass($1, $2))::regclass $$;
CREATE FUNCTION {{$s}}.to_regproc(jsonb, text) RETURNS regproc LANGUAGE sql STABLE AS $$ SELECT {{$s}}.find_regproc($1, $2)::regproc $$;

CREATE FUNCTION {{$s}}.to_regtype(jsonb, text) RETURNS regtype LANGUAGE sql STABLE AS $$
    SELECT coalesce(
        CASE WHEN $2 !~ '\.' AND pg_catalog.to_regtype($2)::oid < 16384 THEN pg_catalog.to_regtype($2)::oid END,
        (SELECT CASE WHEN $2 ~ '\]\s*$' THEN typarray ELSE oid END
         FROM (TABLE {{$common}}.pg_type UNION ALL {{$.Own "pg_type"}}) t WHERE oid = (SELECT {{$s}}.find_regtype($1, $2))))::regtype
$$;

CREATE FUNCTION {{$s}}.to_regprocedure(jsonb, text) RETURNS regprocedure LANGUAGE sql STABLE AS $$
    SELECT p.oid::regprocedure FROM (TABLE {{$common}}.pg_proc UNION ALL {{$.Own "pg_proc"}}) p
    WHERE (proname, pronamespace) IN (
            SELECT proname, pronamespace FROM (TABLE {{$common}}.pg_proc UNION ALL {{$.Own "pg_proc"}}) p
            WHERE oid = (SELECT {{$s}}.find_regproc($1, $2)))
      AND array_to_string(proargtypes, ' ') = (
            SELECT coalesce(string_agg({{$s}}.to_regtype($1, type)::oid::text, ' '), '')
            FROM string_to_table(trim(substring($2 FROM '\((.*)\)')), ',') type)
$$;

CREATE FUNCTION {{$s}}.to_regnamespace(jsonb, text) RETURNS regnamespace LANGUAGE sql STABLE AS $$
    SELECT oid::regnamespace FROM (TABLE {{$common}}.pg_namespace UNION ALL {{$.Own "pg_namespace"}}) n
    WHERE nspname = (pg_catalog.parse_ident($2))[1]
$$;

-- Gives a list the dimensions and bounds of an array.
CREATE FUNCTION {{$s}}.shaped(shape anyarray, list text[]) RETURNS text[] LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    dimensions CONSTANT int := pg_catalog.array_ndims(shape);
BEGIN
    IF dimensions IS NULL OR dimensions = 1 AND pg_catalog.array_lower(shape, 1) = 1 THEN
        RETURN list;
    END IF;
    RETURN pg_catalog.format(
        (SELECT pg_catalog.array_fill('%s'::text, pg_catalog.array_agg(pg_catalog.array_length(shape, n)), pg_catalog.array_agg(pg_catalog.array_lower(shape, n)))::text
         FROM pg_catalog.generate_series(1, dimensions) n),
        VARIADIC ARRAY(SELECT pg_catalog.left(pg_catalog.substr(ARRAY[element]::text, 2), -1) FROM pg_catalog.unnest(list) element));
END $$;

-- The casts to each alias of oid, and from it to text. Others' objects become 0, which has no name.
{{range .Aliases}}{{$object := "$2"}}{{if eq .Type "regclass"}}{{$object = printf "%s.lasting($1, $2)" $s}}{{end}}
CREATE FUNCTION {{$s}}.{{.Type}}(jsonb, oid) RETURNS {{.Type}} LANGUAGE sql STABLE STRICT AS $$
    SELECT (CASE WHEN $2 < 16384 OR {{$s}}.fact($1, {{$object}}, '{{.Question}}') IS NOT NULL OR {{$common}}.common($2) THEN $2 ELSE 0 END)::{{.Type}}
$$;
CREATE FUNCTION {{$s}}.{{.Type}}(jsonb, text) RETURNS {{.Type}} LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    object oid := CASE WHEN $2 ~ '^\d+$' THEN {{$s}}.{{.Type}}($1, $2::oid)::oid WHEN $2 = '-' THEN 0 ELSE {{$s}}.to_{{.Type}}($1, $2)::oid END;
BEGIN
    IF object IS NULL THEN
        RAISE '{{.Noun}} "%" does not exist', replace($2, '"', '') USING ERRCODE = '{{.Code}}';
    END IF;
    RETURN object;
END $$;
CREATE FUNCTION {{$s}}.spell(jsonb, {{.Type}}) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT coalesce({{$s}}.fact($1, {{$object}}, '{{.Question}}'), CASE WHEN {{$common}}.common($2) THEN $2::text ELSE $2::oid::text END)
$$;
CREATE FUNCTION {{$s}}.{{.Type}}_array(jsonb, text[]) RETURNS {{.Type}}[] LANGUAGE sql STABLE STRICT AS
$$ SELECT {{$s}}.shaped($2, ARRAY(SELECT {{$s}}.{{.Type}}($1, name)::oid::text FROM pg_catalog.unnest($2) name))::oid[]::{{.Type}}[] $$;
CREATE FUNCTION {{$s}}.spell(jsonb, {{.Type}}[]) RETURNS text[] LANGUAGE sql STABLE STRICT AS
$$ SELECT {{$s}}.shaped($2, ARRAY(SELECT {{$s}}.spell($1, object) FROM pg_catalog.unnest($2) object)) $$;
{{end}}

-- Types that can be cast to an alias need a function of their own.
{{range .Unspelled}}
CREATE FUNCTION {{$s}}.spell(jsonb, {{.}}) RETURNS {{.}} LANGUAGE sql IMMUTABLE AS 'SELECT $2';
{{- end}}

CREATE FUNCTION {{$s}}.pg_get_viewdef(jsonb, text, bool = false) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT {{$s}}.pg_get_viewdef($1, {{$s}}.regclass($1, $2)::oid, $3) $$;
CREATE FUNCTION {{$s}}.pg_get_viewdef(jsonb, oid, int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT {{$s}}.pg_get_viewdef($1, $2, true) $$;
CREATE FUNCTION {{$s}}.pg_get_serial_sequence(jsonb, text, text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN {{$common}}.common(relation) THEN pg_catalog.pg_get_serial_sequence($2, $3)
                ELSE {{$s}}.fact($1, relation, 'sequence ' || $3) END
    FROM {{$s}}.regclass($1, $2) relation
$$;

-- A branch acts as the owner of every table.
CREATE FUNCTION {{$s}}.row_security_active(jsonb, regclass) RETURNS bool LANGUAGE sql STABLE STRICT AS $$
    SELECT EXISTS (SELECT FROM (TABLE {{$common}}.pg_class UNION ALL {{$.Own "pg_class"}}) c WHERE oid = $2 AND relrowsecurity AND relforcerowsecurity)
$$;

-- has_column_privilege. The server judges only the privilege's name.
CREATE FUNCTION {{$s}}.owns_column(jsonb, regclass, int2, text) RETURNS bool LANGUAGE sql STABLE STRICT AS $$
    SELECT true FROM (TABLE {{$common}}.pg_attribute UNION ALL {{$.Own "pg_attribute"}}) a
    WHERE attrelid = $2 AND attnum = $3 AND NOT attisdropped AND pg_catalog.has_column_privilege('pg_catalog.pg_class', 'oid', $4) IS NOT NULL
$$;
CREATE FUNCTION {{$s}}.owns_column(jsonb, regclass, text, text) RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    number CONSTANT int2 := (SELECT attnum FROM (TABLE {{$common}}.pg_attribute UNION ALL {{$.Own "pg_attribute"}}) a WHERE attrelid = $2 AND attname = $3 AND NOT attisdropped);
    relation name;
BEGIN
    SELECT relname INTO relation FROM (TABLE {{$common}}.pg_class UNION ALL {{$.Own "pg_class"}}) c WHERE number IS NULL AND oid = $2;
    IF FOUND THEN
        RAISE 'column "%" of relation "%" does not exist', $3, relation USING ERRCODE = 'undefined_column';
    END IF;
    RETURN {{$s}}.owns_column($1, $2, number, $4);
END $$;

-- The server may not have the branch's partitions, or on a row host any of the user's.
CREATE FUNCTION {{$s}}.pg_partition_ancestors(jsonb, regclass, OUT relid regclass) RETURNS SETOF regclass LANGUAGE sql STABLE STRICT AS $$
    WITH RECURSIVE up (relation, nested) AS (
        SELECT oid, relispartition FROM ({{$.Own "pg_class"}}) pg_class WHERE oid = $2 AND (relispartition OR relkind IN ('p', 'I'))
        UNION ALL
        SELECT c.oid, relispartition FROM up JOIN ({{$.Own "pg_inherits"}}) pg_inherits ON nested AND inhrelid = relation JOIN ({{$.Own "pg_class"}}) c ON c.oid = inhparent)
    SELECT relation::regclass FROM up UNION ALL SELECT pg_catalog.pg_partition_ancestors($2) WHERE {{$common}}.common($2)
$$;
CREATE FUNCTION {{$s}}.pg_partition_root(jsonb, regclass) RETURNS regclass LANGUAGE sql STABLE STRICT AS
$$ SELECT relid FROM {{$s}}.pg_partition_ancestors($1, $2) WITH ORDINALITY ORDER BY ordinality DESC LIMIT 1 $$;
CREATE FUNCTION {{$s}}.pg_partition_tree(jsonb, regclass, OUT relid regclass, OUT parentrelid regclass, OUT isleaf bool, OUT level int)
RETURNS SETOF record LANGUAGE sql STABLE STRICT AS $$
    WITH RECURSIVE down (relation, level) AS (
        SELECT oid, 0 FROM ({{$.Own "pg_class"}}) pg_class WHERE oid = $2 AND (relispartition OR relkind IN ('p', 'I'))
        UNION ALL
        SELECT inhrelid, level + 1 FROM down JOIN ({{$.Own "pg_inherits"}}) pg_inherits ON inhparent = relation)
    (SELECT relation::regclass, inhparent::regclass, relkind NOT IN ('p', 'I'), level
     FROM down JOIN ({{$.Own "pg_class"}}) c ON c.oid = relation LEFT JOIN ({{$.Own "pg_inherits"}}) pg_inherits ON inhrelid = relation ORDER BY level, relation)
    UNION ALL SELECT * FROM pg_catalog.pg_partition_tree($2) WHERE {{$common}}.common($2)
$$;

GRANT USAGE ON SCHEMA {{$s}} TO {{.Role}};
GRANT SELECT ON ALL TABLES IN SCHEMA {{$s}} TO {{.Role}};
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {{$s}} TO {{.Role}};
