{{/* Forms for a statement that reads much of a large table. See scan.go. The third, "whole", is in inline.sql. */}}

{{/* Main's own table, with its statistics, if nothing has been written since the cut. The first item locks the versions, and is planned away. */}}
{{define "untouched"}}{{$c := .Arg.Source}}
SELECT {{list .All "@main AS @name"}}
FROM (SELECT WHERE true OR EXISTS (SELECT FROM {{.Need "sealed versions"}})) tine_lock, {{.Need "sealed live"}} r
WHERE (SELECT NOT EXISTS (SELECT FROM {{.Need "sealed versions"}} s WHERE {{$c.Sees "s"}})
          AND NOT EXISTS (SELECT FROM {{.Need "sealed history"}} h WHERE {{$c.After "h"}} OFFSET 0) OR tine_run.overtaken())
{{end}}

{{/* The layers, less what a few keys hide. Nothing is correlated, so workers can test it, and joins can still use indexes. */}}
{{define "hashed"}}{{$c := .Arg.Source}}{{$mine := list .Keys "u.@field"}}{{$lineage := printf "%s, %s" $c.Branches $c.Snapshots}}
SELECT {{list .All "u.@field AS @name"}} FROM {{.Need "sealed layers"}} u
WHERE NOT u.tine_deleted AND CASE u.tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.AllKept "u"}} ELSE {{$c.Sees "u"}} END
  {{- /* A value is thought to be seldom null. */}}
  AND nullif(CASE u.tine_layer
    WHEN 0 THEN ({{$mine}}) IN (SELECT * FROM {{.Need "hiding"}}({{$lineage}}, {{$c.Cut}}))
    WHEN 1 THEN ({{$mine}}) IN (SELECT * FROM {{.Need "hiding"}}({{$lineage}}, NULL))
    ELSE u.tine_place IN (SELECT * FROM {{.Need "shadowed"}}({{$lineage}}))
    END, true) IS NOT NULL
{{end}}

{{/* These two are functions so that the planner can be told their size and cost. It hashes only what it thinks will fit, and charges
the building of the hash to each pass of an inner loop. Under tine_run.plan_for, their COST stands for one probe of a layer's index. */}}
{{define "hiding"}}{{$c := .Variables}}{{/* The keys that the lineage has written, and main since any cut. */}}
CREATE FUNCTION {{.Self}}(tine_branches int8[], tine_snapshots pg_snapshot[], tine_cut pg_snapshot)
RETURNS TABLE ({{list .Keys "tine_@field @type"}}) {{template "signed reader" .}}
    RETURN QUERY SELECT {{list .Keys "@field"}} FROM {{.Versions}} s WHERE {{$c.Sees "s"}}
    {{- if not .Private}}
    UNION ALL SELECT {{list .Keys "@field"}} FROM {{.History}} h WHERE {{$c.After "h"}}
    {{- end}};
END $$
{{end}}

{{define "shadowed"}}{{$c := .Variables}}{{/* The places of ancestors' versions that nearer ones hide. */}}
CREATE FUNCTION {{.Self}}(tine_branches int8[], tine_snapshots pg_snapshot[]) RETURNS SETOF tid {{template "signed reader" .}}
    RETURN QUERY SELECT s.ctid FROM {{.Versions}} r, LATERAL (
        SELECT ctid FROM {{.Versions}} s WHERE {{$c.Sees "s"}} AND {{all .Keys "s.@field @equal r.@field"}} AND s.tine_branch < r.tine_branch OFFSET 0) s
    WHERE {{$c.Nearer.Sees "r"}};
END $$
{{end}}

{{define "signed reader"}}{{template "definer"}} STABLE PARALLEL SAFE COST 1000000 ROWS 1 SET enable_seqscan = off AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    PERFORM tine_run.signed(tine_stack);
{{- end}}
