{{- /* The user's rows of a catalog, perhaps after the common ones. The test is outside the union, so that a join can use the base's indexes.
For that the planner must also be able to give each arm parameters, which it can to a subquery and not to a function. */ -}}
SELECT {{.Columns "layered."}} FROM (
    {{if .WithCommon}}SELECT *, 0::pg_catalog.int8 AS tine_owner FROM {{.Common}}.{{.Name}}_builtin
    UNION ALL SELECT *, 0::pg_catalog.int8 FROM {{.Common}}.{{.Name}}_live UNION ALL{{end}}
    SELECT * FROM {{.Base}}.{{.Name}}
    {{- with .Rows}} UNION ALL (SELECT *, 0::pg_catalog.int8 FROM pg_catalog.unnest(({{.}})::{{$.Common}}.{{$.Name}}[]) OFFSET 0){{end}}
) layered {{with .Shown}}WHERE {{.}}{{end}}
