{{- /* The server's roles, and the branch's login, which is like the role that stands for it. */ -}}
SELECT {{.Columns}} FROM (
    SELECT * FROM {{.Relation}}
    UNION ALL
    SELECT login.* FROM {{.Relation}} shared, pg_catalog.jsonb_populate_record(shared, pg_catalog.jsonb_build_object(
        '{{.Role.Name}}', tine_run.login(), '{{.Role.OID}}', 2147483647, '{{.Role.CreatesDatabases}}', true)) login
    WHERE shared.{{.Role.Name}} = session_user
) roles
