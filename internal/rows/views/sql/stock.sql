{{/* Stands in for a trigger function that comes with PostgreSQL. See stock.go. */}}
{{define "stock trigger"}}{{$g := .Arg}}
{{if $g.BuildsVector}}{{template "test bed" .}}{{end}}
CREATE FUNCTION {{.Self}}({{$g.Parameters}}) RETURNS {{.Row}} LANGUAGE plpgsql AS $$
{{- if eq $g.Stock "triggered_change_notification"}}
DECLARE
    tine_row {{.Row}} := CASE tg_op WHEN 'INSERT' THEN new ELSE old END;
{{- end}}
BEGIN
{{- if $g.BuildsVector}}
    INSERT INTO {{.Self}}_bed SELECT (new).*;
    new := tine_run.unpack(current_setting('tine.caught'), new);
{{- else if eq $g.Stock "suppress_redundant_updates_trigger"}}
    IF record_image_eq(ROW({{list $g.Assigned "new.@name"}}), ROW({{list $g.Assigned "old.@name"}})) THEN
        RETURN NULL;
    END IF;
{{- else if eq $g.Stock "moddatetime"}}
    new.{{quote (index $g.Arguments 0)}} := tine_run.now();
{{- else if eq $g.Stock "insert_username"}}
    new.{{quote (index $g.Arguments 0)}} := current_user;
{{- else if eq $g.Stock "autoinc"}}{{range $g.Counters}}
    FOR tine_try IN 1..2 LOOP
        EXIT WHEN new.{{quote .Column}} <> 0;
        new.{{quote .Column}} := {{.Next}};
    END LOOP;
{{- end}}{{else}}
    PERFORM tine_run.pg_notify(coalesce(tg_argv[0], 'tcn'), concat_ws(',', '"' || replace(tg_table_name, '"', '""') || '"', left(tg_op, 1)
    {{- range $g.PrimaryKey}},
        {{literal (quote .Column)}} || '=''' || replace(format('%s', tine_row.{{quote .Column}}), '''', '''''') || ''''
    {{- end}}));
{{- end}}
    RETURN new;
END $$
{{end}}

{{/* A table on which the real function runs. The trigger after it takes the row away, so it stays empty. */}}
{{define "test bed"}}
CREATE UNLOGGED TABLE {{.Self}}_bed (LIKE {{.Row}});
GRANT INSERT ON {{.Self}}_bed TO {{.Role}};
CREATE TRIGGER "1 run" BEFORE INSERT ON {{.Self}}_bed FOR EACH ROW
EXECUTE FUNCTION {{.Arg.Function}}({{range $i, $argument := .Arg.Arguments}}{{if $i}}, {{end}}{{literal $argument}}{{end}});
CREATE TRIGGER "2 catch" BEFORE INSERT ON {{.Self}}_bed FOR EACH ROW EXECUTE FUNCTION tine_run.catch();
{{end}}
