{{/* A table in the order of an index. See walk.go.

Nothing reads tine_fence or tine_ballast, and neither is computed. The first lets through only conditions on the columns that it is partitioned by.
The second makes a row seem so wide that the planner takes an index over any sort, however few rows it expects.

In the order of the key, all that could hide a row lies beside it. So there the fence is read, and takes the place of the searches. */}}
{{define "walk"}}{{$c := .Arg.Source}}{{$w := .Arg.Walk}}{{$first := $w.First.Field}}
SELECT {{list .All "u.@field AS @name"}} FROM (
    SELECT {{template "walked" .}},
    {{- if $w.MeetsPeers .Table}}
        pg_catalog.max(CASE tine_layer WHEN 2 THEN CASE WHEN {{$c.Sees "u"}} THEN tine_branch END WHEN 1 THEN CASE WHEN {{$c.After "u"}} THEN {{template "main"}} END END)
        OVER (PARTITION BY {{list $w.Open "@field"}} ORDER BY {{$w.By}})
    {{- else}} pg_catalog.row_number() OVER (PARTITION BY {{list $w.Open "@field"}})
    {{- end}} AS tine_fence, {{template "ballast"}} FROM (
    {{- if .Private}}
        SELECT {{template "walked" .}}, {{template "ballast"}} FROM {{.Window $c "layers"}} u WHERE false
    {{- else}}
        (SELECT {{template "walked" .}}, {{template "ballast"}} FROM {{.Window $c "layers"}} u WHERE tine_layer <> 2
        {{- /* An insert leaves only its key in the history. */}} AND {{$first}} IS DISTINCT FROM NULL
        {{- if .Arg.Appended}} AND u.{{template "within end" .}}{{end}} ORDER BY {{$w.By}})
        {{- if .Arg.MayBeNull}}
        UNION ALL
        (SELECT {{template "walked" .}}, {{template "ballast"}} FROM {{.Window $c "layers"}} u
         WHERE CASE tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.AllKept "u"}} ELSE false END AND {{$first}} IS NOT DISTINCT FROM NULL ORDER BY {{$w.By}})
        {{- end}}
    {{- end}}
    {{- range $w.Places}}
        UNION ALL
        (SELECT {{template "walked version" $}}, {{template "ballast"}} FROM {{$.Window $c "versions"}} r WHERE tine_branch = ({{$c.Branches}})[{{.}}]
    {{- if not ($w.FollowsKey $.Table)}} AND NOT tine_deleted AND r.{{$first}} IS DISTINCT FROM NULL{{/* as a mirror's predicate asks */}}{{end}} ORDER BY {{$w.By}})
    {{- end}}
    {{- with $w.Rest}}
        UNION ALL
        (SELECT {{template "walked version" $}}, NULL FROM {{$.Window $c "versions"}} r
         WHERE pg_catalog.cardinality({{$c.Branches}}) >= {{.}} AND tine_branch = ANY (({{$c.Branches}})[{{.}}:])
    {{- if not ($w.FollowsKey $.Table)}} AND NOT tine_deleted AND r.{{$first}} IS DISTINCT FROM NULL{{end}} ORDER BY {{$w.By}})
    {{- end}}
    {{- if .Arg.MayBeNull}}{{/* No index has these. */}}
        UNION ALL
        (SELECT {{template "walked version" .}}, NULL FROM {{.Window $c "versions"}} r
         WHERE {{$c.Sees "r"}} AND NOT tine_deleted AND r.{{$first}} IS NOT DISTINCT FROM NULL ORDER BY {{$w.By}})
    {{- end}}
    ) u ORDER BY {{$w.By}}
) u WHERE {{$c.Gate}}{{if not $w.Rest}} AND (pg_catalog.cardinality({{$c.Branches}}) <= {{$w.Layers}} OR tine_run.overtaken()) IS NOT NULL{{end}}
{{- /* A value is thought to be seldom null, so the planner expects as many rows as main has. */}}
  AND nullif(({{if $w.MeetsPeers .Table}}{{template "nearest peer" .}}{{else}}{{template "visible" .With (.Arg.Of "u" "@field")}}{{end}}) IS TRUE, {{if $w.Brief}}true) IS NULL{{else}}false) IS NOT NULL{{end}}
{{end}}

{{/* The fence is the nearest branch of the lineage that has a version of the key, or else main if that has changed it since the cut. */}}
{{define "nearest peer"}}{{$c := .Arg.Source}}
NOT u.tine_deleted AND CASE u.tine_layer
    WHEN 0 THEN u.tine_fence IS NULL OR u.tine_fence = {{template "main"}} AND {{$c.Old "u"}}
    WHEN 1 THEN u.tine_fence = {{template "main"}} AND {{$c.AllKept "u"}}
    ELSE u.tine_fence = u.tine_branch AND {{$c.Sees "u"}} END
{{end}}

{{define "ballast"}}NULL::pg_catalog.bpchar(10485760) AS tine_ballast{{end}}
{{define "walked"}}tine_layer, tine_branch, tine_from, tine_to, tine_deleted, tine_xmin {{each .All ", @field"}}{{end}}
{{define "walked version"}}2, tine_branch, tine_from, tine_to, tine_deleted, NULL {{each .All ", @version AS @field"}}{{end}}

{{define "steered"}}{{$t := .With .Arg.Read}}
CREATE VIEW {{.Self}} AS {{if .Arg.Read.Walk}}{{template "walk" $t}}{{else}}{{template "many" $t}}{{end}};
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}
