{{/* An UPDATE, as an INSERT of its rows' next versions. See direct.go. */}}
{{define "direct update"}}{{$r := .Arg.Read}}{{$c := $r.Source}}{{$u := .Arg.Row}}
{{- $lock := printf "tine_run.lock_directly(%s, %d, pg_catalog.%s)" $c.Branch .ID (.Hash $u)}}
{{- $last := "pg_catalog.lead(true) OVER () IS NULL"}}
INSERT INTO {{.Need "direct" .Arg.Limit}} AS {{$u}} (tine_branch {{each .All ", @name"}})
SELECT CASE WHEN 
{{- if $r.Key}}
    {{$lock}} AND tine_run.lock_commit() IS NOT NULL
{{- else}}
    CASE WHEN pg_catalog.row_number() OVER () <= 200 THEN {{$lock}} WHEN {{$last}} THEN tine_run.write_alone({{$c.Branch}}) ELSE true END
    AND (NOT {{$last}} OR tine_run.lock_commit() IS NOT NULL)
{{- end}}
    AND ({{$u}}.tine_place IS NULL OR {{.Need "close"}}({{$u}}.tine_place)) THEN {{$c.Branch}} END
    {{range .All}}, {{$u}}.{{quote .Name}}{{end}}
{{if $r.Key -}}
FROM ({{.Arg.Rows}}) {{$u}}
{{- else -}}
FROM (SELECT *, (SELECT r.tine_place FROM {{.Need "sealed versions"}} r
                 WHERE r.tine_branch = {{$c.Branch}} AND {{all .Keys "r.@field @equal tine_t.@name"}} AND r.tine_to = '{{open}}') AS tine_place
      FROM ({{.Arg.Rows}}) tine_t) {{$u}}
{{- end}}
WHERE (SELECT {{$r.Marked}} AND tine_run.begin_directly({{$c.Branch}}, {{.ID}}, {{$r.Generation}}, {{$r.Discards}})
       OR tine_run.lost_race() OR false AND pg_catalog.num_nulls({{$c.Cut}}) = 0)
{{end}}

{{/* Takes versions from a sealed statement. The check option runs once the row has its columns' types. */}}
{{define "direct"}}
CREATE VIEW {{.Self}}_named AS SELECT tine_branch {{each .All ", @field AS @name"}} FROM {{.Versions}};
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Self}}_named tine_new
WHERE tine_run.sealed() {{range .Breaches}} AND ({{.}}) IS NOT TRUE{{end}}
  {{- $bytes := printf "128 + pg_column_size(ROW(%s))" (list .All "tine_new.@name")}}
  AND (tine_run.goes_free({{$bytes}}) OR tine_run.account_directly(tine_branch, {{$bytes}}, {{.Arg}}))
WITH CHECK OPTION;
GRANT SELECT, INSERT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* Ends a version, unless another transaction has. IS TRUE leaves the planner no index to choose. */}}
{{define "close"}}
CREATE FUNCTION {{.Self}}(tine_place tid) RETURNS bool {{template "definer"}} AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    UPDATE {{.Versions}} SET tine_to = pg_current_xact_id() WHERE ctid = tine_place AND (tine_to = '{{open}}') IS TRUE AND tine_run.signed(tine_stack);
    RETURN FOUND;
END $$
{{end}}
