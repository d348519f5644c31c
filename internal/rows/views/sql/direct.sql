{{/* An UPDATE, as an INSERT of its rows' next versions. See direct.go. A row that the branch has written
before must have that version closed first. For one row that is a function, which costs nothing unless it is called. */}}
{{define "direct update"}}{{$r := .Arg.Read}}{{$c := $r.Source}}{{$u := .Arg.Row}}
{{- $lock := printf "tine_run.lock_directly(%s, %d, pg_catalog.%s)" $c.Branch .ID (.Hash $u)}}
{{- if $r.Key}}
{{template "direct target" .}}
SELECT CASE WHEN {{$lock}} AND ({{$u}}.tine_place IS NULL OR {{.Need "close"}}({{$u}}.tine_place)) AND tine_run.end_directly({{$.Arg.Read.InBlock}})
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
             AND (NOT {{$last}} OR tine_run.end_directly({{$.Arg.Read.InBlock}}))
       THEN {{$c.Branch}} END {{template "direct values" .}}
FROM tine_old {{$u}} WHERE (SELECT pg_catalog.count(*) FROM tine_closed) >= 0
{{- end}}
{{end}}

{{define "direct insert"}}{{$r := .Arg.Read}}
INSERT INTO {{.Need "direct" .Arg.Limit}} AS {{.Arg.Row}} (tine_branch)
VALUES (CASE WHEN {{template "direct gate" .}} THEN {{$r.Source.Branch}} END)
{{end}}

{{/* The query waits for the tombstone, so that no row is returned before a failure. */}}
{{define "direct delete"}}{{$c := .Arg.Read.Source}}{{$u := .Arg.Row}}{{$hash := printf "pg_catalog.%s" (.Hash $u)}}
WITH tine_old AS MATERIALIZED (SELECT {{$u}}.* {{template "direct source" .}}), tine_gone AS (
    INSERT INTO {{.Need "tombstones" .Arg.Limit}} (tine_branch, tine_deleted {{each .Keys ", @field"}})
    SELECT CASE WHEN tine_run.lock_directly({{$c.Branch}}, {{.ID}}, {{$hash}}) AND tine_run.lock_directly({{$c.Branch}}, {{.ID}}, ~{{$hash}})
                 AND ({{$u}}.tine_place IS NULL OR {{.Need "close"}}({{$u}}.tine_place)) AND tine_run.end_directly({{$.Arg.Read.InBlock}})
           THEN {{$c.Branch}} END, true {{range .Keys}}, {{$u}}.{{quote .Name}}{{end}}
    FROM tine_old {{$u}} RETURNING 1)
SELECT FROM tine_old {{$u}} WHERE EXISTS (TABLE tine_gone)
{{end}}

{{/* The locks are those of the template "is added". */}}
{{define "direct check"}}{{$c := .Arg.Read.Source}}
CASE WHEN true
{{- range .Uniques}} AND ({{.Applies}} IS NOT TRUE OR tine_run.lock_directly({{$c.Branch}}, {{$.ID}}, pg_catalog.{{.Hash}})){{end}}
{{- range .References}} AND ({{.Excused}} OR tine_run.share_directly({{$c.Branch}}, {{.Parent.ID}}, ~pg_catalog.{{.ParentHash}})){{end}}
    AND {{.Holds}}({{.Checked}}, {{$c.Branch}}, {{$c.Branches}}, {{$c.Snapshots}}, {{$c.Cut}}) AND tine_run.end_directly({{$.Arg.Read.InBlock}})
THEN NULL ELSE tine_run.lost_race() END
{{end}}

{{/* True only if tine_new, which has been stored, breaks no constraint between rows. Having been stored, it has met no open version of the branch's own. */}}
{{define "holds"}}{{$t := .Narrowed .Arg}}{{$c := .Variables}}{{$own := all .Keys "r.@field @equal tine_new.@name"}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}, tine_own int8, tine_branches int8[], tine_snapshots pg_snapshot[], tine_cut pg_snapshot)
RETURNS bool {{template "definer"}} AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    RETURN tine_run.outermost(tine_stack)
{{- range $t.Uniques}}
    {{- if .IsKey}}
    AND coalesce((SELECT r.tine_deleted FROM {{$.Versions}} r WHERE {{$own}} AND {{$c.Sees "r"}} AND r.tine_branch <> tine_own ORDER BY r.tine_branch DESC LIMIT 1),
        {{- if $.Private}} true){{else}}
        (SELECT bool_and(r.tine_absent OR NOT ({{$c.Kept "r"}})) FROM {{$.History}} r WHERE {{$own}} AND {{$c.After "r"}}),
        NOT EXISTS (SELECT FROM {{$.Live}} r WHERE {{$own}})){{end}}
    {{- else}}{{$other := printf "%s AND NOT (%s)" .Values $own}}
    AND NOT EXISTS (SELECT FROM {{$.Versions}} r WHERE r.tine_branch = ANY (tine_branches) AND {{$other}} AND NOT r.tine_deleted{{$.Steer .Seek "r"}})
        {{- if not $.Private}}
    AND NOT EXISTS (SELECT FROM {{$.History}} r WHERE {{$other}} AND (r.tine_to >= pg_snapshot_xmin(tine_cut)) IS TRUE)
    AND NOT EXISTS (SELECT FROM {{$.Live}} r WHERE {{$other}})
        {{- end}}
    {{- end}}
{{- end}}
{{- range $t.References}}
    AND ({{.Excused}} OR {{template "a row has" .Parent.With .ParentValues}})
{{- end}};
END $$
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

{{define "direct source"}}
FROM (SELECT) {{.Arg.Row}} WHERE (SELECT {{template "direct gate" .}})
{{end}}

{{/* It gives every parameter of the lineage its type. */}}
{{define "direct gate"}}{{$r := .Arg.Read}}{{$c := $r.Source}}
{{- $r.Marked}} AND tine_run.begin_directly({{$c.Branch}}, {{.ID}}, {{$r.Generation}}, {{$r.Discards}})
OR tine_run.lost_race() OR false AND pg_catalog.num_nulls({{$c.Cut}}) = 0
{{- end}}

{{/* A direct write would lose a version's marks. It leaves such a one open, and so fails. */}}
{{define "is unmarked"}}(tine_extra ?| {{template "marks"}}) IS NOT TRUE{{end}}

{{define "closable"}}
CREATE VIEW {{.Self}} AS SELECT ctid AS tine_place, tine_to FROM {{.Versions}} WHERE tine_run.sealed() AND {{template "is unmarked"}};
GRANT SELECT, UPDATE ON {{.Self}} TO {{.Role}}
{{end}}

{{/* Takes versions from a sealed statement. The check option runs once the row has its columns' types.
A statement that has lost a race names no branch, and must fail here: a row host's side tables have no NOT NULL. */}}
{{define "direct"}}
CREATE VIEW {{.Self}}_named AS SELECT tine_branch, tine_extra {{each .All ", @version AS @name"}} FROM {{.Versions}} r WHERE tine_rows.guard();
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Self}}_named tine_new
WHERE tine_run.sealed() AND tine_branch IS NOT NULL {{range .Breaches}} AND ({{.}}) IS NOT TRUE{{end}}
  {{- $bytes := printf "128 + pg_column_size(ROW(%s))" (list .All "tine_new.@name")}}
  AND (tine_run.goes_free({{$bytes}}) OR tine_run.account_directly(tine_branch, {{$bytes}}, {{.Arg}}))
WITH CHECK OPTION;
GRANT SELECT, INSERT ON {{.Self}} TO {{.Role}}
{{end}}

{{define "tombstones"}}
CREATE VIEW {{.Self}} AS SELECT tine_branch, tine_deleted {{each .Keys ", @field"}} FROM {{.Versions}}
WHERE tine_run.sealed() AND tine_branch IS NOT NULL AND (tine_run.goes_free(160) OR tine_run.account_directly(tine_branch, 160, {{.Arg}}))
WITH CHECK OPTION;
GRANT SELECT, INSERT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* Ends a version, unless another transaction has. One that this transaction made is removed, as by the template "store". IS TRUE leaves the planner no index to choose. */}}
{{define "close"}}
CREATE FUNCTION {{.Self}}(tine_place tid) RETURNS bool {{template "definer"}} AS $$
DECLARE
    tine_stack text;
BEGIN
    GET DIAGNOSTICS tine_stack = PG_CONTEXT;
    UPDATE {{.Versions}} SET tine_to = pg_current_xact_id() WHERE ctid = tine_place AND (tine_to = '{{open}}') IS TRUE AND {{template "is unmarked"}}
        AND tine_from <> pg_current_xact_id() AND tine_run.signed(tine_stack);
    IF NOT FOUND THEN
        DELETE FROM {{.Versions}} WHERE ctid = tine_place AND (tine_from = pg_current_xact_id()) IS TRUE AND {{template "is unmarked"}} AND tine_run.signed(tine_stack);
    END IF;
    RETURN FOUND;
END $$
{{end}}
