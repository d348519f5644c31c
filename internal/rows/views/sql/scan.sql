{{/* Forms for a statement that reads much of a large table. See scan.go. The third, "whole", is in inline.sql. */}}

{{/* Main's own table, with its statistics, if nothing has been written since the cut. The first item locks the versions, and is planned away. */}}
{{define "untouched"}}{{$c := .Arg.Source}}
SELECT {{list .All "@main AS @name"}}
FROM (SELECT WHERE true OR EXISTS (SELECT FROM {{.Need "sealed versions"}})) tine_lock, {{.Need "sealed live"}} r
WHERE (SELECT NOT EXISTS (SELECT FROM {{.Need "sealed versions"}} s WHERE {{$c.Sees "s"}})
          AND NOT EXISTS (SELECT FROM {{.Need "sealed history"}} h WHERE {{$c.After "h"}} OFFSET 0) OR tine_run.overtaken())
{{end}}

{{/* The layers, less what a few keys hide. Nothing is correlated, so workers can test it, and joins can still use indexes. */}}
{{define "hashed"}}{{$c := .Arg.Source}}{{$keys := list .Keys "@field"}}{{$mine := list .Keys "u.@field"}}
{{- $written := printf "SELECT %s FROM %s s WHERE %s" $keys (.Need "sealed versions") ($c.Sees "s")}}
{{- $each := printf "SELECT %s FROM" (list .Keys "pg_catalog.unnest(pg_catalog.array_agg(@field))")}}
SELECT {{list .All "u.@field AS @name"}} FROM {{.Need "sealed layers"}} u
WHERE NOT u.tine_deleted AND CASE u.tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.AllKept "u"}} ELSE {{$c.Sees "u"}} END
  {{- /* An unnest is thought small enough to hash, and a value to be seldom null. */}}
  AND nullif(CASE u.tine_layer
    WHEN 0 THEN ({{$mine}}) IN ({{$each}} ({{$written}} UNION ALL SELECT {{$keys}} FROM {{.Need "sealed history"}} h WHERE {{$c.After "h"}}) hiding)
    WHEN 1 THEN ({{$mine}}) IN ({{$each}} ({{$written}}) hiding)
    ELSE u.tine_place IN (SELECT pg_catalog.unnest(pg_catalog.array_agg(tine_place)) FROM {{.Need "sealed versions"}} r
        WHERE {{$c.Sees "r"}} AND r.tine_branch <> {{$c.Branch}}
          AND EXISTS ({{$written}} AND {{all .Keys "s.@field @equal r.@field"}} AND s.tine_branch > r.tine_branch))
    END, true) IS NOT NULL
{{end}}

{{/* Whether the cut sees a live row, or else one with its key and the same values in some columns. */}}
{{define "alike"}}
CREATE FUNCTION {{.Self}}({{list .Keys "tine_@field @type"}}, tine_cut pg_snapshot {{each .Arg ", tine_live_@field @type"}})
RETURNS bool {{template "definer"}} STABLE COST 1 AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    {{- /* The row that the cut sees is nearly always the first that it finds changed, and a hot key has many. */}}
    RETURN tine_run.outermost(tine_stack) AND coalesce((
        SELECT (NOT h.tine_absent AND {{.Variables.Kept "h"}} AND record_image_eq(ROW({{list .Arg "h.@field"}}), ROW({{list .Arg "tine_live_@field"}}))) IS TRUE
        FROM {{.History}} h WHERE {{all .Keys "h.@field @equal tine_@field"}} AND {{.Variables.After "h"}} LIMIT 1), true);
END $$
{{end}}
