{{/* Queries that the rewriter puts in place of a keyed table. They take the
lineage as parameters, so they need no token, and each suits one shape of
statement. A short statement's cost is mostly the setting up of its scans, so
each form has as few as it can. */}}

{{/* These show every branch's versions, so only a sealed statement can be planned over them. See seal.go. */}}
{{define "sealed live"}}{{template "sealed" .With (printf "(SELECT * FROM %s WHERE %s) r" .Live .CheckRecorded)}}{{end}}
{{define "sealed history"}}{{template "sealed" .With (printf "%s r" .History)}}{{end}}
{{define "sealed versions"}}{{template "sealed" .With (printf "(SELECT ctid AS tine_place, * FROM %s) r" .Versions)}}{{end}}
{{define "sealed layers"}}
CREATE VIEW {{.Self}} AS SELECT * FROM ({{template "all layers" .}}) r WHERE tine_run.sealed() AND {{.CheckRecorded}};
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}
{{define "sealed"}}
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Arg}} WHERE tine_run.sealed();
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* One key. The layers are tried nearest first, and the first answer stands.
A live row that has come this far with a recent xmin is rare, so its probe is a
function, which costs nothing until it is called. */}}
{{define "point"}}{{$c := .Arg.Source}}{{$key := .Arg.Matches .Keys}}
SELECT {{list .All "@field AS @name"}} {{if .Arg.Own}}, tine_place{{end}} FROM (
    (SELECT r.tine_deleted {{if .Arg.Own}}, CASE WHEN r.tine_branch = {{$c.Branch}} THEN r.tine_place END AS tine_place{{end}} {{each .All ", @version AS @field"}} FROM {{.Need "sealed versions"}} r
     WHERE {{$key}} AND {{$c.Sees "r"}} ORDER BY r.tine_branch DESC LIMIT 1)
{{- if not .Private}}
    UNION ALL
    SELECT false {{if .Arg.Own}}, NULL{{end}}{{with .Recorded}}, {{.}}{{end}} FROM {{.Need "sealed history"}} r WHERE {{$key}} AND {{$c.Kept "r"}} AND NOT r.tine_absent
    UNION ALL
    SELECT NOT {{$c.Old "r"}} AND {{.Need "changed"}}({{list .Keys "r.@field"}}, {{$c.Cut}}) {{if .Arg.Own}}, NULL{{end}} {{each .All ", @main"}}
    FROM {{.Need "sealed live"}} r WHERE {{$key}}
    LIMIT 1
{{- end}}
) r WHERE NOT tine_deleted
{{end}}

{{define "changed"}}
CREATE FUNCTION {{.Self}}({{list .Keys "tine_@field @type"}}, tine_cut pg_snapshot) RETURNS bool {{template "definer"}} STABLE COST 1 AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    RETURN tine_run.outermost(tine_stack) AND EXISTS (SELECT FROM {{.History}} h WHERE {{all .Keys "h.@field @equal tine_@field"}} AND {{.Variables.After "h"}});
END $$
{{end}}

{{/* A few rows, found by an index: each is probed for what would hide it. */}}
{{define "few"}}
SELECT {{list .All "u.@field AS @name"}} FROM {{.Need "sealed layers"}} u WHERE {{template "visible" .With (.Arg.Of "u" "@field")}}{{template "layers within end" .}}
{{- range .Arg.Searches}}
AND (u.tine_layer <> 0 OR NOT tine_run.indexed({{$.ID}}, {{literal .Expression}}
    {{- range .Columns}}, {{literal .Name}}, {{literal .Field}}{{end}}) OR {{.Condition}})
{{- end}}
{{end}}

{{define "visible"}}{{$c := .Arg.Source}}{{$u := .Arg.Row}}
NOT {{$u}}.tine_deleted AND CASE {{$u}}.tine_layer
{{- if not .Private}}
    WHEN 0 THEN {{$c.Old $u}} OR NOT {{if $c.Sealed}}{{.Need "changed"}}({{.Arg.Key .Keys "" ", "}}, {{$c.Cut}}){{else}}EXISTS (
        SELECT FROM {{.History}} tine_h WHERE {{.Arg.Key .Keys "tine_h.@field @equal " " AND "}} AND {{$c.After "tine_h"}} OFFSET 0){{end}}
    WHEN 1 THEN {{$c.AllKept $u}}
{{- end}}
    WHEN 2 THEN {{$c.Sees $u}}{{.Arg.Steer .}} END
AND ({{$u}}.tine_branch = {{$c.Branch}}
{{- if or .Arg.Several .Arg.Walk}} OR (SELECT tine_branch FROM {{.Window $c "versions"}} tine_s WHERE tine_branch = ANY ({{$c.Branches}}) ORDER BY 1 LIMIT 1) IS NULL{{end}} OR NOT EXISTS (
    SELECT FROM {{.Window $c "versions"}} tine_s
    WHERE {{.Arg.Key .Keys "tine_s.@field @equal " " AND "}} AND {{$c.Sees "tine_s"}} AND tine_s.tine_branch > {{$u}}.tine_branch))
{{end}}

{{/* The same for a write by key. It goes straight to the nearest version, past any that the branch has closed. */}}
{{define "nearest"}}{{$c := .Arg.Source}}{{$u := .Arg.Row}}
NOT {{$u}}.tine_deleted AND {{$u}}.tine_place = coalesce((
    SELECT r.tine_place FROM {{.Need "sealed versions"}} r WHERE {{.Arg.Matches .Keys}} AND {{$c.Sees "r"}} ORDER BY r.tine_branch DESC LIMIT 1), '(0,0)')
{{- if not .Private}}
AND CASE {{$u}}.tine_layer
    WHEN 0 THEN {{$c.Old $u}} OR NOT {{.Need "changed"}}({{.Arg.Key .Keys "" ", "}}, {{$c.Cut}})
    WHEN 1 THEN {{$c.Kept $u}}
    ELSE true END
{{- end}}
{{end}}

{{/* A table that is read from end to end. Main's rows are joined with the keys that hide them, which PostgreSQL can do by hashing, in several
processes, and on disk if need be. Those keys are a flat union, so that it can search their indexes instead if it expects few rows.
The coalesce keeps it from reading main's rows in the order of their key, for a merge join, and on the other side from searching. */}}
{{define "whole"}}{{$c := .Arg.Source}}
SELECT {{list .All "@version AS @name"}} FROM {{.Need "sealed versions"}} r
WHERE {{$c.Sees "r"}} AND NOT r.tine_deleted AND
{{- if .Arg.IsShaded}} nullif(r.tine_place IN (SELECT * FROM {{.Need "shadowed"}}({{$c.Branches}}, {{$c.Snapshots}})), true) IS NOT NULL
{{- else}} NOT EXISTS ({{template "versions of row" .With $c}} AND s.tine_branch > r.tine_branch AND pg_catalog.cardinality({{$c.Branches}}) > 1)
{{- end}}
{{- if not .Private}}
UNION ALL
SELECT {{.Recorded}} FROM {{.Need "sealed history"}} r WHERE {{$c.AllKept "r"}} AND NOT r.tine_absent AND NOT EXISTS ({{template "versions of row" .With $c}})
UNION ALL
SELECT {{list .All "@main"}} FROM {{.Need "sealed live"}} r WHERE NOT EXISTS (
    SELECT FROM {{.Need "sealed layers"}} s WHERE CASE s.tine_layer WHEN 0 THEN false WHEN 1 THEN {{$c.Typical.After "s"}} ELSE {{$c.Typical.Sees "s"}} END
      AND {{if and .Arg.Dense .HashesKeys}}{{all .Keys "coalesce(s.@field, s.@field) @equal coalesce(r.@field, r.@field)"}}{{else}}{{all .Keys "s.@field @equal coalesce(r.@field, r.@field)"}}{{end}})
{{- end}}
{{end}}

{{/* The lineage's versions that have the key of a row r, for a join. The statistics may not know the lineage's branches. The planner would then expect one
version of theirs, and read them all for each row. So the branches are made to depend on r, which leaves it a search by branch and key, or one hash of the table. */}}
{{define "versions of row"}}{{$c := .Arg.Beside (printf "r.%s" (index .Keys 0).Field)}}
SELECT FROM {{.Window $c "versions"}} s WHERE {{$c.Sees "s"}} AND {{all .Keys "s.@field @equal r.@field"}}
{{- end}}

{{define "many"}}{{template "keyed rows" .With .Arg.Source}}{{template "layers within end" .}}{{end}}
