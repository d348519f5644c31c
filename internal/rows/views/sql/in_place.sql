{{/* The one trigger of a bare UPDATE or DELETE that moves no key and fires none of the
user's. PL/pgSQL's cost is in the calls and expressions that it reaches, so this
has only the constraints that the statement can break.

It stores the row first, which also finds out whether the row that was read is
still current. A constraint that then fails undoes that with the statement. */}}
{{define "in place"}}{{$update := eq .Arg.InPlace "UPDATE"}}
CREATE FUNCTION {{.Self}}_write() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    tine_old {{.Row}}{{if or .HasConstraints (not $update)}} := OLD{{end}};
    tine_new {{.Row}}{{if $update}} := NEW{{end}};
{{- if .HasConstraints}}
    tine_had CONSTANT bool := true;
    tine_has CONSTANT bool := {{$update}};
    tine_level CONSTANT int := pg_trigger_depth();
{{- end}}
    tine_done bool;
    tine_collided text[];
BEGIN
{{- if $update}}
    IF tine_run.lock({{.ID}}, {{.Hash "tine_new"}}, true, 'w') AND NOT {{.Need "store"}}(tine_new, false, OLD.tine_place) THEN
{{- else}}
    IF tine_run.lock_row({{.ID}}, {{.Hash "tine_old"}}, 4, 'w') AND NOT {{.Need "store"}}(tine_old, true, OLD.tine_place) THEN
{{- end}}
        {{template "changed by a trigger"}}
    END IF;
{{- if $update}}
    {{- template "check row" .}}
    {{- template "compute indexes" .}}
{{- end}}
    {{- template "check uniques" .}}
    {{- template "check foreign keys" .}}
    {{- template "put off collisions" .}}
    RETURN {{if $update}}NEW{{else}}OLD{{end}};
END $$;
CREATE TRIGGER "2 write" INSTEAD OF {{.Arg.InPlace}} ON {{.Self}} FOR EACH ROW EXECUTE FUNCTION {{.Self}}_write();
{{if .HasEvents}}
CREATE TRIGGER "4 events" AFTER {{.Arg.InPlace}} ON {{.Self}} EXECUTE FUNCTION tine_run.end_statement();
{{end}}
{{end}}
