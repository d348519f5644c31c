{{/* A value of one column that none of main's rows exceeded at a cut. See ends.go. */}}
{{define "end"}}
CREATE FUNCTION {{.Self}}(tine_cut pg_snapshot) RETURNS {{.Arg.Stored}} {{template "definer"}} STABLE COST 1 AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    RETURN CASE WHEN tine_run.outermost(tine_stack) THEN {{template "noted end" .}} END;
END $$
{{end}}
{{define "own end"}}
CREATE FUNCTION {{.Self}}() RETURNS {{.Arg.Stored}} {{template "definer"}} STABLE COST 1 AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_cut pg_snapshot := tine_run.field(5);
BEGIN
    RETURN {{template "noted end" .}};
END $$
{{end}}
{{define "noted end"}}coalesce(tine.end_for({{.ID}}, {{literal .Arg.Field}}, {{literal .Arg.Stored}}, tine_cut), {{.Arg.Greatest}})::{{.Arg.Stored}}{{end}}

{{/* Follows a row's alias and a dot. */}}
{{define "within end"}}{{.Arg.Appended.Field}} OPERATOR(pg_catalog.<=) (SELECT
    {{if .Arg.Source.Trusted}}{{template "noted end" .With .Arg.Ending}}{{else if .Arg.Source.Sealed}}{{.Need "end" .Arg.Ending}}({{.Arg.Source.Cut}}){{else}}{{.Need "own end" .Arg.Ending}}(){{end}}){{end}}

{{/* Keeps the scans of main's two layers from what main has appended since the cut. */}}
{{define "layers within end"}}{{if .Arg.Appended}} AND (u.tine_layer = 2 OR u.{{template "within end" .}}){{end}}{{end}}
