{{/* Running a statement as one of the user's roles. SET ROLE alone would not do, because a function can undo it.
     While PostgreSQL fills a materialized view, it forbids a change of role, deferred triggers
     and temporary objects, and takes back every setting afterwards. */}}

{{define "open cell"}}
{{if .StandIn}}CREATE ROLE {{.Owner}} BYPASSRLS;{{end}}
CREATE SCHEMA {{.Schema}};
GRANT USAGE, CREATE ON SCHEMA {{.Schema}} TO {{quote .Owner}};
{{- if .Listens}}
CREATE FUNCTION {{.Schema}}.listen() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'SET LOCAL session_replication_role = origin';
GRANT EXECUTE ON FUNCTION {{.Schema}}.listen TO {{quote .Owner}};
{{- end}}
CREATE FUNCTION {{.Schema}}.run() RETURNS TABLE (key text, identity text, holder json)
LANGUAGE plpgsql SET search_path = pg_catalog, public, pg_temp SET row_security = off AS $$
BEGIN
    -- As PostgreSQL prints them, IS DISTINCT FROM and its like have no place for their operator's schema.
    PERFORM set_config('search_path', concat_ws(',', 'pg_catalog', 'public', string_agg(DISTINCT extnamespace::regnamespace::text, ','), 'pg_temp'), true)
    FROM pg_extension WHERE EXISTS (SELECT FROM pg_operator WHERE oprname = '=' AND oprnamespace = extnamespace);
    IF current_setting('tine.statement_kind') = 'query' THEN
        RETURN QUERY EXECUTE current_setting('tine.statement');
        RETURN;
    ELSIF current_setting('tine.statement_kind') = 'ddl' THEN
        SET LOCAL enable_seqscan = on;
        SET LOCAL enable_hashjoin = on;
        SET LOCAL enable_sort = on;
        SET LOCAL check_function_bodies = off;
        {{- if .Listens}}
        PERFORM {{.Schema}}.listen() WHERE NOT starts_with(current_setting('tine.statement'), 'TRUNCATE '); -- which would fire a table's triggers
        {{- end}}
    END IF;
    EXECUTE current_setting('tine.statement');
    GET DIAGNOSTICS key = ROW_COUNT;
    RETURN NEXT;
END $$;
GRANT EXECUTE ON FUNCTION {{.Schema}}.run TO {{quote .Owner}}
{{end}}

{{/* Not REFRESH, which hides nested DDL from event triggers. */}}
{{define "run in cell"}}
DROP MATERIALIZED VIEW IF EXISTS {{.Schema}}.result;
INSERT INTO tine.cells VALUES ({{.Statements}} + 1);
SET LOCAL ROLE {{quote .Owner}};
CREATE MATERIALIZED VIEW {{.Schema}}.result AS SELECT * FROM {{.Schema}}.run();
SET LOCAL ROLE NONE;
DELETE FROM tine.cells
{{end}}

{{define "close cell"}}
DROP SCHEMA {{.Schema}} CASCADE
{{- if .StandIn}}; DROP OWNED BY {{.Owner}}; DROP ROLE {{.Owner}}{{end}}
{{end}}
