{{/* Quick answers to a constraint's usual case. Each takes the locks that the exact search would, and then looks in a
fresh snapshot. True is certain. False says nothing, and the exact search follows. See quick.go.

The caller takes the locks. Under a definer's search_path, tine_run.lock would plan all its expressions again. */}}

{{/* Stores tine_new, if it collides with nothing and has all the parents that it needs yet. */}}
{{define "is added" -}}
tine_run.read_committed()
{{- range .Uniques}} AND {{template "lock value" $.With .}}{{end}}
{{- range .References}} AND ({{.Excused}} {{with .IsDeferred}}OR {{.}} {{end}}OR tine_run.lock({{.Parent.ID}}, ~{{.ParentHash}}, false, 'w')){{end}} AND {{.Need "add"}}(tine_new)
{{- end}}

{{/* Follows that. */}}
{{define "was added"}}
{{- template "note pending" .}}
{{- range .References}}{{if .IsDeferred}}
    IF {{.IsDeferred}} AND NOT {{.Excused}} AND {{.ChildEnabled}} THEN
        tine_done := {{$.PutOff .ChildEvent .Rule}};
    END IF;
{{- end}}{{end}}
{{- end}}

{{/* No other row has the value of a unique index that tine_new has just been given, in place. */}}
{{define "is untaken"}}tine_run.read_committed() AND {{template "lock value" .}} AND {{.Need "untaken" .Arg}}(tine_new){{end}}

{{define "add"}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}) RETURNS bool {{template "definer"}} AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_branches int8[] := tine_run.field(3);
    tine_cut pg_snapshot := tine_run.field(5);
{{- if .References}}
    tine_snapshots pg_snapshot[] := tine_run.field(4);
{{- end}}
BEGIN
    INSERT INTO {{.Versions}} (tine_branch {{each .All ", @field"}}) SELECT tine_own {{each .All ", tine_new.@name"}}
    WHERE true {{range .Uniques}} AND {{template "no row has" $.With .}}{{end}}
    {{- range .References}} AND ({{.Excused}} {{with .IsDeferred}}OR {{.}} {{end}}OR {{template "a row has" .Parent.With .ParentValues}}){{end}};
    RETURN FOUND AND tine_run.charge(128 + pg_column_size(tine_new));
END $$
{{end}}

{{define "untaken"}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}) RETURNS bool {{template "definer"}} AS $$
DECLARE
    tine_branches int8[] := CASE WHEN tine_run.verified_branch() > 0 THEN tine_run.field(3) END;
    tine_cut pg_snapshot := tine_run.field(5);
BEGIN
    RETURN {{template "no row has" .InPlace}};
END $$
{{end}}

{{define "lock value"}}({{.Arg.Applies}} IS NOT TRUE OR tine_run.lock({{.ID}}, {{.Arg.Hash}}, true, 'w')){{end}}

{{/* No row r that the branch might see has tine_new's value. The key's search counts
tombstones, whose place a new version would need. The others' must not, to be able to use their indexes. */}}
{{define "no row has" -}}{{$is := .Arg.Values}}
NOT EXISTS (SELECT FROM {{.Versions}} r WHERE r.tine_branch = ANY (tine_branches) AND {{$is}}
    {{- if not .Arg.IsKey}} AND NOT r.tine_deleted{{.Steer .Arg.Seek "r"}} {{if .IsInPlace}}AND NOT ({{all .Keys "r.@field @equal tine_new.@name"}}){{end}}{{end}})
{{- if not .Private}}
AND NOT EXISTS (SELECT FROM {{.History}} r WHERE {{$is}} AND (r.tine_to >= pg_snapshot_xmin(tine_cut)) IS TRUE){{/* not by the index on tine_to */}}
AND NOT EXISTS (SELECT FROM {{.Live}} r WHERE {{$is}})
{{- end}}
{{- end}}

{{/* The branch surely sees a row r with some key. */}}
{{define "a row has" -}}{{$c := .Variables}}
coalesce((SELECT NOT r.tine_deleted FROM {{.Versions}} r WHERE {{.Arg}} AND {{$c.Sees "r"}} ORDER BY r.tine_branch DESC LIMIT 1),
{{- if .Private}} false){{else}}
    EXISTS (SELECT FROM {{.Live}} r WHERE {{.Arg}} AND {{$c.Old "r"}})
    OR EXISTS (SELECT FROM {{.History}} r WHERE {{.Arg}} AND {{$c.Kept "r"}} AND NOT r.tine_absent))
{{- end}}
{{- end}}
