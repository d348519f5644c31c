{{- /*
Stand-ins for the functions that look objects up. Each has the name and the
arguments of PostgreSQL's own, and asks that one about common objects.
*/ -}}
{{$s := .Schema}}{{$common := .Common}}
CREATE FUNCTION {{$s}}.fact(oid, text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS
$$ BEGIN RETURN (SELECT answer FROM {{$s}}.facts WHERE object = $1 AND question = $2); END $$;

{{range .Lookups}}
CREATE FUNCTION {{$s}}.{{.Name}}({{.Arguments}}) RETURNS {{.Result}} LANGUAGE sql STABLE AS $$
    SELECT coalesce({{$s}}.fact($1, {{.Question}})::{{.Result}}, CASE WHEN {{$common}}.common($1) THEN
        {{if eq .Result "text"}}{{$common}}.untranslated{{end}}(pg_catalog.{{.Name}}({{.Passed}}))
        {{- if eq .Name "pg_column_is_updatable"}} ELSE $2 > 0 AND {{$s}}.fact($1, 'updatable false') = '28'{{/* of a table */}}{{end}} END)
$$;
{{end}}

-- The copies hold expressions as text.
CREATE FUNCTION {{$s}}.pg_get_expr(text, oid, bool = false) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT coalesce(CASE WHEN $3 THEN {{$s}}.fact($2, 'pretty ' || pg_catalog.md5($1)) END, $1) $$;

-- Only PostgreSQL knows how to spell a modifier.
CREATE FUNCTION {{$s}}.format_type(oid, int) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN $1 < 16384 OR $2 >= 0 AND {{$s}}.fact($1, 'type name') IS NOT NULL THEN pg_catalog.format_type($1, $2)
                ELSE coalesce({{$s}}.fact($1, 'type name'), CASE WHEN {{$common}}.common($1) THEN pg_catalog.format_type($1, $2) END,
                              CASE WHEN $1 IS NOT NULL THEN '???' END) END
$$;

CREATE FUNCTION {{$s}}.current_schemas(bool) RETURNS name[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT s FROM pg_catalog.unnest(pg_catalog.current_schemas($1)) s WHERE $1 AND s ~ '^pg_' AND s <> ALL (path)) || path
    FROM CAST({{$s}}.fact(0, 'schemas') AS name[]) path
$$;
CREATE FUNCTION {{$s}}."current_schema"() RETURNS name LANGUAGE sql STABLE AS $$ SELECT ({{$s}}.current_schemas(false))[1] $$;

CREATE FUNCTION {{$s}}.comment(oid, int, catalog oid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN (SELECT description FROM {{$s}}.pg_description WHERE objoid = $1 AND objsubid = $2 AND $3 IN (0, classoid)
            UNION ALL SELECT description FROM {{$common}}.pg_description WHERE objoid = $1 AND objsubid = $2 AND $3 IN (0, classoid) LIMIT 1);
END $$;
CREATE FUNCTION {{$s}}.obj_description(oid, name = NULL) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT {{$s}}.comment($1, 0, CASE WHEN $2 IS NULL THEN 0 ELSE pg_catalog.to_regclass('pg_catalog.' || pg_catalog.quote_ident($2))::oid END) $$;
CREATE FUNCTION {{$s}}.col_description(oid, int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT {{$s}}.comment($1, $2, 'pg_catalog.pg_class'::pg_catalog.regclass) $$;

-- From a name to the object, or NULL.
{{range .Named}}
CREATE FUNCTION {{$s}}.find_{{.Alias}}(text) RETURNS oid LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    parts name[] := pg_catalog.parse_ident($1, false);
    path name[] := {{$s}}.current_schemas(true);
BEGIN
    IF cardinality(parts) > 1 AND parts[cardinality(parts) - 1] = 'pg_temp' THEN
        path := ARRAY[pg_my_temp_schema()::regnamespace::name];
    ELSIF cardinality(parts) > 1 THEN
        path := ARRAY[parts[cardinality(parts) - 1]];
    END IF;
    RETURN (SELECT o.oid FROM (TABLE {{$common}}.{{.Table}} UNION ALL TABLE {{$s}}.{{.Table}}) o
            JOIN (TABLE {{$common}}.pg_namespace UNION ALL TABLE {{$s}}.pg_namespace) n ON n.oid = {{.Prefix}}namespace
            WHERE {{.Prefix}}name = parts[cardinality(parts)] AND nspname = ANY (path)
            ORDER BY array_position(path, nspname) LIMIT 1);
END $$;
{{end}}

CREATE FUNCTION {{$s}}.to_regclass(text) RETURNS regclass LANGUAGE sql STABLE AS $$ SELECT {{$s}}.find_regclass($1)::regclass $$;
CREATE FUNCTION {{$s}}.to_regproc(text) RETURNS regproc LANGUAGE sql STABLE AS $$ SELECT {{$s}}.find_regproc($1)::regproc $$;

CREATE FUNCTION {{$s}}.to_regtype(text) RETURNS regtype LANGUAGE sql STABLE AS $$
    SELECT coalesce(
        CASE WHEN $1 !~ '\.' AND pg_catalog.to_regtype($1)::oid < 16384 THEN pg_catalog.to_regtype($1)::oid END,
        (SELECT CASE WHEN $1 ~ '\]\s*$' THEN typarray ELSE oid END
         FROM (TABLE {{$common}}.pg_type UNION ALL TABLE {{$s}}.pg_type) t WHERE oid = (SELECT {{$s}}.find_regtype($1))))::regtype
$$;

CREATE FUNCTION {{$s}}.to_regprocedure(text) RETURNS regprocedure LANGUAGE sql STABLE AS $$
    SELECT p.oid::regprocedure FROM (TABLE {{$common}}.pg_proc UNION ALL TABLE {{$s}}.pg_proc) p
    WHERE (proname, pronamespace) IN (
            SELECT proname, pronamespace FROM (TABLE {{$common}}.pg_proc UNION ALL TABLE {{$s}}.pg_proc) p
            WHERE oid = (SELECT {{$s}}.find_regproc($1)))
      AND array_to_string(proargtypes, ' ') = (
            SELECT coalesce(string_agg({{$s}}.to_regtype(type)::oid::text, ' '), '')
            FROM string_to_table(trim(substring($1 FROM '\((.*)\)')), ',') type)
$$;

CREATE FUNCTION {{$s}}.to_regnamespace(text) RETURNS regnamespace LANGUAGE sql STABLE AS $$
    SELECT oid::regnamespace FROM (TABLE {{$common}}.pg_namespace UNION ALL TABLE {{$s}}.pg_namespace) n
    WHERE nspname = (pg_catalog.parse_ident($1))[1]
$$;

-- The casts to each alias of oid, and from it to text. Others' objects become 0, which has no name.
{{range .Aliases}}
CREATE FUNCTION {{$s}}.{{.Type}}(oid) RETURNS {{.Type}} LANGUAGE sql STABLE STRICT AS $$
    SELECT (CASE WHEN $1 < 16384 OR {{$s}}.fact($1, '{{.Question}}') IS NOT NULL OR {{$common}}.common($1) THEN $1 ELSE 0 END)::{{.Type}}
$$;
CREATE FUNCTION {{$s}}.{{.Type}}(text) RETURNS {{.Type}} LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    object oid := CASE WHEN $1 ~ '^\d+$' THEN {{$s}}.{{.Type}}($1::oid)::oid WHEN $1 = '-' THEN 0 ELSE {{$s}}.to_{{.Type}}($1)::oid END;
BEGIN
    IF object IS NULL THEN
        RAISE '{{.Noun}} "%" does not exist', replace($1, '"', '') USING ERRCODE = '{{.Code}}';
    END IF;
    RETURN object;
END $$;
CREATE FUNCTION {{$s}}.spell({{.Type}}) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT coalesce({{$s}}.fact($1, '{{.Question}}'), CASE WHEN {{$common}}.common($1) THEN $1::text ELSE $1::oid::text END)
$$;
CREATE FUNCTION {{$s}}.{{.Type}}_array(text[]) RETURNS {{.Type}}[] LANGUAGE sql STABLE STRICT AS
$$ SELECT ARRAY(SELECT {{$s}}.{{.Type}}(name) FROM pg_catalog.unnest($1) name) $$;
CREATE FUNCTION {{$s}}.spell({{.Type}}[]) RETURNS text[] LANGUAGE sql STABLE STRICT AS
$$ SELECT ARRAY(SELECT {{$s}}.spell(object) FROM pg_catalog.unnest($1) object) $$;
{{end}}

-- Types that can be cast to an alias need a function of their own.
{{range .Unspelled}}
CREATE FUNCTION {{$s}}.spell({{.}}) RETURNS {{.}} LANGUAGE sql IMMUTABLE AS 'SELECT $1';
{{- end}}

CREATE FUNCTION {{$s}}.pg_get_viewdef(text, bool = false) RETURNS text LANGUAGE sql STABLE AS
$$ SELECT {{$s}}.pg_get_viewdef({{$s}}.regclass($1)::oid, $2) $$;
CREATE FUNCTION {{$s}}.pg_get_viewdef(oid, int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT {{$s}}.pg_get_viewdef($1, true) $$;
CREATE FUNCTION {{$s}}.pg_get_serial_sequence(text, text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN {{$common}}.common(relation) THEN pg_catalog.pg_get_serial_sequence($1, $2)
                ELSE {{$s}}.fact(relation, 'sequence ' || $2) END
    FROM {{$s}}.regclass($1) relation
$$;

-- A branch acts as the owner of every table.
CREATE FUNCTION {{$s}}.row_security_active(regclass) RETURNS bool LANGUAGE sql STABLE STRICT AS $$
    SELECT EXISTS (SELECT FROM (TABLE {{$common}}.pg_class UNION ALL TABLE {{$s}}.pg_class) c WHERE oid = $1 AND relrowsecurity AND relforcerowsecurity)
$$;

-- The server may not have the branch's partitions, or on a row host any of the user's.
CREATE FUNCTION {{$s}}.pg_partition_ancestors(regclass, OUT relid regclass) RETURNS SETOF regclass LANGUAGE sql STABLE STRICT AS $$
    WITH RECURSIVE up (relation, nested) AS (
        SELECT oid, relispartition FROM {{$s}}.pg_class WHERE oid = $1 AND (relispartition OR relkind IN ('p', 'I'))
        UNION ALL
        SELECT c.oid, relispartition FROM up JOIN {{$s}}.pg_inherits ON nested AND inhrelid = relation JOIN {{$s}}.pg_class c ON c.oid = inhparent)
    SELECT relation::regclass FROM up UNION ALL SELECT pg_catalog.pg_partition_ancestors($1) WHERE {{$common}}.common($1)
$$;
CREATE FUNCTION {{$s}}.pg_partition_root(regclass) RETURNS regclass LANGUAGE sql STABLE STRICT AS
$$ SELECT relid FROM {{$s}}.pg_partition_ancestors($1) WITH ORDINALITY ORDER BY ordinality DESC LIMIT 1 $$;
CREATE FUNCTION {{$s}}.pg_partition_tree(regclass, OUT relid regclass, OUT parentrelid regclass, OUT isleaf bool, OUT level int)
RETURNS SETOF record LANGUAGE sql STABLE STRICT AS $$
    WITH RECURSIVE down (relation, level) AS (
        SELECT oid, 0 FROM {{$s}}.pg_class WHERE oid = $1 AND (relispartition OR relkind IN ('p', 'I'))
        UNION ALL
        SELECT inhrelid, level + 1 FROM down JOIN {{$s}}.pg_inherits ON inhparent = relation)
    (SELECT relation::regclass, inhparent::regclass, relkind NOT IN ('p', 'I'), level
     FROM down JOIN {{$s}}.pg_class c ON c.oid = relation LEFT JOIN {{$s}}.pg_inherits ON inhrelid = relation ORDER BY level, relation)
    UNION ALL SELECT * FROM pg_catalog.pg_partition_tree($1) WHERE {{$common}}.common($1)
$$;

GRANT USAGE ON SCHEMA {{$s}} TO {{.Role}};
GRANT SELECT ON ALL TABLES IN SCHEMA {{$s}} TO {{.Role}};
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {{$s}} TO {{.Role}};
