{{define "schema"}}
CREATE SCHEMA {{.Name}};
GRANT USAGE ON SCHEMA {{.Name}} TO {{.Role}};
GRANT CREATE ON SCHEMA {{.Name}} TO {{.Role}}_indexes;
{{template "usage" .}}
{{end}}

{{/* The role uses the user's schemas for their types, operators and extensions. */}}
{{define "usage"}}
DO $$
DECLARE
    closed name;
BEGIN
    FOR closed IN SELECT nspname FROM pg_namespace
        WHERE (nspname = ANY (ARRAY[''{{range .Users}}, {{literal .Name}}{{end}}]) OR tine.is_users(nspname) AND oid IN (SELECT extnamespace FROM pg_extension))
          AND NOT has_schema_privilege('{{.Role}}', oid, 'USAGE')
    LOOP
        PERFORM pg_advisory_xact_lock(hashtextextended('tine_run', 0));
        EXECUTE format('GRANT USAGE ON SCHEMA %I TO {{.Role}}', closed);
    END LOOP;
END $$;
{{end}}
