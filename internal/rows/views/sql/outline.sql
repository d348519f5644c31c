{{/* See outline.go. The subquery fails before any row is read, and the planner does not evaluate it. */}}
{{define "outline"}}
CREATE VIEW {{.Self}} AS SELECT
{{- if eq (print .Arg) "versions"}} {{list .All "@version AS @name"}} FROM {{.Versions}} r WHERE tine_branch = (SELECT 0::int8) AND NOT tine_deleted AND
{{- else if eq (print .Arg) "history"}} {{list .All "@main AS @name"}} FROM {{.History}} r WHERE
{{- else}} {{list .All "@main AS @name"}} FROM {{.Live}} r WHERE
{{- end}} (SELECT tine_run.unsealed());
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}
