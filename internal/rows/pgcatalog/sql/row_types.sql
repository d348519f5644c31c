{{- /* The type of each of the user's relations in the copy, with that of each of its generated views, and the array of that.
The offsets keep each step a lookup, whatever the planner believes of the catalogs. */ -}}
WITH tine_numbers (tine_own, tine_relation, tine_row, tine_rows) AS MATERIALIZED (
    SELECT own.reltype, own.oid, generated.oid, generated.typarray
    FROM pg_catalog.pg_depend member, LATERAL (
        SELECT kind.oid, typarray, {{.Relations}}::pg_catalog.jsonb OPERATOR(pg_catalog.->) pg_catalog.substring(relname::pg_catalog.text, '^[a-z_]+([0-9]+)') AS named
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_type kind ON kind.oid OPERATOR(pg_catalog.=) reltype WHERE c.oid OPERATOR(pg_catalog.=) member.objid OFFSET 0
    ) generated, LATERAL (
        SELECT reltype, oid FROM ({{.Classes}}) c WHERE relname OPERATOR(pg_catalog.=) (named OPERATOR(pg_catalog.->>) 1)::pg_catalog.name
            AND relnamespace OPERATOR(pg_catalog.=) (SELECT oid FROM ({{.Namespaces}}) n WHERE nspname OPERATOR(pg_catalog.=) (named OPERATOR(pg_catalog.->>) 0)::pg_catalog.name) OFFSET 0
    ) own
    WHERE member.refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass AND member.classid OPERATOR(pg_catalog.=) 'pg_catalog.pg_class'::pg_catalog.regclass
      AND member.refobjid OPERATOR(pg_catalog.=) ANY (ARRAY[pg_catalog.to_regnamespace({{.Space}}), pg_catalog.to_regnamespace({{.Shared}}), pg_catalog.to_regnamespace({{.Inherited}})]::pg_catalog.oid[]))
