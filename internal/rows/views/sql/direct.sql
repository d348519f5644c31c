{{/* An UPDATE, as an INSERT of its rows' next versions. See direct.go. A row that the branch has written
before must have that version closed first. For one row that is a function, which costs nothing unless it is called. */}}
{{define "direct update"}}{{$r := .Arg.Read}}{{$c := $r.Source}}{{$u := .Arg.Row}}
{{- $lock := printf "tine_run.lock_directly(%s, %d, pg_catalog.%s)" $c.Branch .ID (.Hash $u)}}
{{- if $r.Key}}
{{template "direct target" .}}
SELECT CASE WHEN {{$lock}} AND ({{$u}}.tine_place IS NULL OR {{.Need "close"}}({{$u}}.tine_place)) AND tine_run.lock_commit() IS NOT NULL
       THEN {{$c.Branch}} END {{template "direct values" .}}
{{template "direct source" .}}
{{- else}}{{$last := "pg_catalog.lead(true) OVER () IS NULL"}}
WITH tine_old AS MATERIALIZED (SELECT {{$u}}.* {{template "direct source" .}}), tine_closed AS (
    UPDATE {{.Need "closable"}} SET tine_to = pg_catalog.pg_current_xact_id()
    WHERE (tine_to = '{{open}}') IS TRUE AND tine_place = ANY (ARRAY(
        SELECT (SELECT r.tine_place FROM {{.Need "sealed versions"}} r
                WHERE r.tine_branch = {{$c.Branch}} AND {{all .Keys "r.@field @equal tine_old.@name"}} AND r.tine_to = '{{open}}') FROM tine_old))
    RETURNING 1)
{{template "direct target" .}}
SELECT CASE WHEN CASE WHEN pg_catalog.row_number() OVER () <= 200 THEN {{$lock}} WHEN {{$last}} THEN tine_run.write_alone({{$c.Branch}}) ELSE true END
             AND (NOT {{$last}} OR tine_run.lock_commit() IS NOT NULL)
       THEN {{$c.Branch}} END {{template "direct values" .}}
FROM tine_old {{$u}} WHERE (SELECT pg_catalog.count(*) FROM tine_closed) >= 0
{{- end}}
{{end}}

{{define "direct target"}}INSERT INTO {{.Need "direct" .Arg.Limit}} AS {{.Arg.Row}} (tine_branch {{each .Fields ", @name"}} {{if .Extras}}, tine_extra{{end}}){{end}}

{{/* The caller puts each assigned value in the place of tine_set's column. */}}
{{define "direct values"}}
{{- range .Fields}}, {{$.Arg.Source .}}.{{quote .Name}}{{end}}
{{- with .Extras}}, pg_catalog.jsonb_object(ARRAY[
    {{- range $i, $c := .}}{{if $i}}, {{end}}'{{.Field}}', tine_run.pack({{$.Need "typed" ($.TypeOf .)}}({{$.Arg.Source .}}.{{quote .Name}})){{end}}])
{{- end}}
{{- end}}

{{/* Gives a value a column's type, by a cast that an assignment would make too. It is inlined. */}}
{{define "typed"}}CREATE FUNCTION {{.Self}}({{.Arg}}) RETURNS {{.Arg}} LANGUAGE sql IMMUTABLE RETURN $1{{end}}

{{define "direct source"}}{{$r := .Arg.Read}}{{$c := $r.Source}}
FROM ({{.Arg.Rows}}) {{.Arg.Row}}
WHERE (SELECT {{$r.Marked}} AND tine_run.begin_directly({{$c.Branch}}, {{.ID}}, {{$r.Generation}}, {{$r.Discards}})
       OR tine_run.lost_race() OR false AND pg_catalog.num_nulls({{$c.Cut}}) = 0)
{{end}}

{{define "closable"}}
CREATE VIEW {{.Self}} AS SELECT ctid AS tine_place, tine_to FROM {{.Versions}} WHERE tine_run.sealed();
GRANT SELECT, UPDATE ON {{.Self}} TO {{.Role}}
{{end}}

{{/* Takes versions from a sealed statement. The check option runs once the row has its columns' types.
A statement that has lost a race names no branch, and must fail here: a row host's side tables have no NOT NULL. */}}
{{define "direct"}}
CREATE VIEW {{.Self}}_named AS SELECT tine_branch, tine_extra {{each .All ", @version AS @name"}} FROM {{.Versions}} r;
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Self}}_named tine_new
WHERE tine_run.sealed() AND tine_branch IS NOT NULL {{range .Breaches}} AND ({{.}}) IS NOT TRUE{{end}}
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
