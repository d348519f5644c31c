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
    closed oid;
BEGIN
    FOR closed IN SELECT oid FROM pg_namespace
        WHERE (nspname = ANY (ARRAY[''{{range .Users}}, {{literal .Name}}{{end}}]) OR tine.is_users(nspname) AND oid IN (SELECT extnamespace FROM pg_extension))
          AND NOT has_schema_privilege('{{.Role}}', oid, 'USAGE')
    LOOP
        PERFORM pg_advisory_xact_lock(hashtextextended('tine_run', 0));
        LOOP -- A GRANT fails once another's change to the schema, for which it has waited, commits.
            BEGIN
                EXECUTE coalesce((SELECT format('GRANT USAGE ON SCHEMA %I TO {{.Role}}', nspname) FROM pg_namespace WHERE oid = closed), '');
                EXIT;
            EXCEPTION WHEN internal_error THEN
                IF SQLERRM NOT LIKE 'tuple concurrently %' THEN
                    RAISE;
                END IF;
            END;
        END LOOP;
    END LOOP;
END $$;
{{end}}
