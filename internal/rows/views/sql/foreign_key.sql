{{/* Whether a row meets a foreign key. If so, its parent stays until the transaction ends. */}}
{{define "has parent"}}{{$f := .Arg}}{{$p := $f.Parent}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    tine_nulls int := num_nulls({{list $f.Columns "tine_new.@name"}});
    tine_parent {{$p.Row}};
    tine_locked int8;
BEGIN
    IF tine_nulls > 0 THEN
        RETURN {{if $f.MatchFull}}tine_nulls = {{len $f.Columns}}{{else}}true{{end}};
    END IF;
{{- if $f.Period}}
    RETURN {{refusal "writing a foreign key with PERIOD"}};
{{- else if $f.ByKey}}
    {{$f.Pairs "tine_parent.@parent := tine_new.@child;" " "}}
    IF tine_run.lock_row({{$p.ID}}, {{$p.Hash "tine_parent"}}, 1, 'w') THEN
        tine_parent := {{$p.Need "find"}}(tine_parent);
    END IF;
{{- else}}
    LOOP
        tine_parent := {{$f.ParentOfChild}}(tine_new, NULL);
        EXIT WHEN tine_parent IS NOT DISTINCT FROM NULL OR tine_locked = {{$p.Hash "tine_parent"}};
        tine_locked := {{$p.Hash "tine_parent"}};
        PERFORM tine_run.lock_row({{$p.ID}}, tine_locked, 1, 'w');
    END LOOP;
{{- end}}
    IF tine_parent IS DISTINCT FROM NULL AND NOT tine_run.read_committed() THEN
        RETURN {{fresh $p.Row $f.ParentOfChild "tine_new" "NULL"}} IS DISTINCT FROM NULL OR tine_run.lost_race();
    END IF;
    RETURN tine_parent IS DISTINCT FROM NULL;
END $$
{{end}}

{{/* The row may have changed or gone since, so this asks whether any row still holds its reference. */}}
{{define "child recheck"}}{{$f := .Arg}}
    IF NOT {{.Need "has parent" $f}}(tine_new) THEN
        IF {{$f.Sibling}}(tine_new, NULL) IS DISTINCT FROM NULL THEN
            RAISE 'insert or update on table "%" violates foreign key constraint "%"', {{.Holder "tine_new"}}, {{literal $f.Name}}
            USING {{template "foreign key fields" $f}}, DETAIL = CASE num_nulls({{list $f.Columns "tine_new.@name"}})
                WHEN 0 THEN 'Key ' || {{shown $f.Columns "tine_new"}} || ' is not present in table "' || {{literal $f.ParentName.Name}} || '".'
                ELSE 'MATCH FULL does not allow mixing of null and nonnull key values.' END;
        END IF;
    END IF;
{{end}}

{{/* Takes the foreign key's action, and then makes sure that no child is left behind. */}}
{{define "parent changed"}}{{$f := .Arg}}
    IF tine_op = 'DELETE' THEN
        {{template "action" .With ($f.Action true)}}
    ELSE
        {{template "action" .With ($f.Action false)}}
    END IF;
{{end}}

{{define "action"}}{{$a := .Arg}}{{$f := .Arg.Key}}
    {{- with $a.SQL}}
    {{.}};
    {{- else}}
    DECLARE {{/* Whoever holds a child may be about to remove it. */}}
        tine_child {{$f.Child.Row}};
        tine_locked int8;
    BEGIN
        LOOP
            tine_child := {{fresh $f.Child.Row $f.ChildOfParent "tine_old" "NULL"}};
            EXIT WHEN tine_child IS NOT DISTINCT FROM NULL OR tine_locked = {{$f.Child.Hash "tine_child"}}
            {{- if ne $a.Kind "r"}} OR {{$f.Successor}}(tine_old, NULL) IS DISTINCT FROM NULL{{end}};
            tine_locked := {{$f.Child.Hash "tine_child"}};
            PERFORM tine_run.lock_row({{$f.Child.ID}}, tine_locked, 1, 'w');
        END LOOP;
    END;
    {{- end}}
    IF {{fresh $f.Child.Row $f.ChildOfParent "tine_old" "NULL"}} IS DISTINCT FROM NULL
    {{- if ne $a.Kind "r"}} AND {{$f.Successor}}(tine_old, NULL) IS NOT DISTINCT FROM NULL{{end}} THEN
    {{- if $a.SQL}}
        PERFORM tine_run.lost_race() WHERE {{$f.ChildOfParent}}(tine_old, NULL) IS NOT DISTINCT FROM NULL;
    {{- end}}
    {{- if eq $a.Kind "r"}}
        IF current_setting('server_version_num')::int >= 180000 THEN
            RAISE 'update or delete on table "%" violates RESTRICT setting of foreign key constraint "%" on table "%"',
                {{.Holder "tine_old"}}, {{literal $f.Name}}, {{literal $f.ChildName.Name}}
            USING ERRCODE = 'restrict_violation', {{template "constraint fields" $f}},
                DETAIL = 'Key ' || {{shown $f.ParentColumns "tine_old"}} || ' is referenced from table "' || {{literal $f.ChildName.Name}} || '".';
        END IF;
    {{- end}}
        RAISE 'update or delete on table "%" violates foreign key constraint "%" on table "%"',
            {{.Holder "tine_old"}}, {{literal $f.Name}}, {{literal $f.ChildName.Name}}
        USING {{template "foreign key fields" $f}},
            DETAIL = 'Key ' || {{shown $f.ParentColumns "tine_old"}} || ' is still referenced from table "' || {{literal $f.ChildName.Name}} || '".';
    END IF;
{{end}}

{{define "foreign key fields"}}ERRCODE = 'foreign_key_violation', {{template "constraint fields" .}}{{end}}
{{define "constraint fields"}}SCHEMA = {{literal .ChildName.Schema}}, TABLE = {{literal .ChildName.Name}}, CONSTRAINT = {{literal .Name}}{{end}}
