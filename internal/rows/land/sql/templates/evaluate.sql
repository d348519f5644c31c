{{/* Gives a role with no rights a view, and a function of its own that reads it. Inside that, no other role can be assumed. See evaluate.go. */}}
{{define "lend findings"}}
CREATE ROLE tine_{{.}};
GRANT SELECT ON tine.{{.}} TO tine_{{.}};
CREATE FUNCTION tine.{{.}}() RETURNS SETOF tine.{{.}} LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC TABLE tine.{{.}}; END;
ALTER FUNCTION tine.{{.}} OWNER TO tine_{{.}};
SET LOCAL tine.installing = off;
SET LOCAL search_path TO DEFAULT;
SET LOCAL transaction_read_only = on
{{end}}
