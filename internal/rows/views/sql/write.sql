{{/* What INSERT, UPDATE and DELETE are pointed at. Its triggers fire in the order
of their names. PL/pgSQL assigns rows by position, and ignores columns left over. */}}
{{define "writer"}}{{if eq .Arg.Sets "INSERT"}}{{template "staging writer" .}}{{else}}{{template "writing view" .}}{{end}}{{end}}
{{define "writing view"}}{{$v := .Arg}}
CREATE VIEW {{.Self}} AS
{{if $v.Bare -}}
SELECT {{list .All "@field AS @name"}}, tine_layer, tine_branch, tine_from, tine_to, tine_deleted, tine_place, tine_xmin FROM {{.Need "sealed layers"}}
{{- else if $v.Given -}}
SELECT (NULL::{{.Row}}).*, NULL::{{.Row}} AS tine_existing{{if $v.Parts}}, NULL::{{.Row}} AS tine_parts{{end}}
{{- else -}}
SELECT * {{if $v.Upsert}}, NULL::{{.Row}} AS tine_existing{{end}} FROM {{if $v.Placed}}{{.Need "placed"}}{{else if and .Key $v.Probed}}{{.Need "probed" $v.Probed}}{{else}}{{.Row}}{{end}} tine_t
{{- end}}
{{with and (not $v.Given) $v.Constraint}}WHERE {{$.Expression . "tine_t"}}{{end}} {{if $v.Barrier}}OFFSET 0{{end}};
{{range .Columns}}{{$default := $.Default (.In $v.Partition)}}{{if $default}}
ALTER VIEW {{$.Self}} ALTER {{quote .Name}} SET DEFAULT {{$default}};
{{end}}{{end}}
GRANT SELECT, INSERT, UPDATE, DELETE ON {{.Self}} TO {{.Role}};
CREATE TRIGGER "0 lock" BEFORE INSERT OR UPDATE OR DELETE ON {{.Self}} EXECUTE FUNCTION tine_run.lock_target('{{.ID}}');

{{if $v.InPlace}}{{template "in place" .Assigning $v}}{{else if $v.Sets}}{{template "leaving write" .}}{{else}}{{template "any write" .}}{{end}}
{{end}}

{{define "any write"}}{{$v := .Arg}}
CREATE FUNCTION {{.Self}}_claim() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
DECLARE
    tine_old {{.Row}} := {{$v.Old}};
BEGIN
{{- range $v.Parts}}
    NEW.{{quote .}} := (NEW.tine_parts).{{quote .}};
{{- end}}
    IF {{.Need "claim"}}(tine_old, {{if .Key}}CASE TG_OP WHEN 'DELETE' THEN 4 ELSE 3 END{{else}}4{{end}}, 'w')
    {{- if and (not .Key) $v.Repeat}} AND {{.Need "copy left"}}(tine_old)
    {{- if $v.Placed}} AND tine_run.first_visit(concat(OLD.ctid, {{.Hash "tine_old"}}, ' ', {{.Need "removals"}}(tine_old))){{end}}{{end}} THEN
        RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
    END IF;
{{- if eq $v.Repeat "skip"}}
    RETURN NULL;
{{- else if $v.Repeat}}
    RAISE '{{$v.Repeat}} command cannot affect row a second time' USING ERRCODE = 'cardinality_violation';
{{- else}}
    {{template "changed by a trigger"}}
{{- end}}
END $$;
CREATE TRIGGER "1 claim" INSTEAD OF UPDATE OR DELETE ON {{.Self}} FOR EACH ROW EXECUTE FUNCTION {{.Self}}_claim();

CREATE FUNCTION {{.Self}}_write() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    tine_old {{.Row}} := {{$v.Old}};
    tine_new {{.Row}} := NEW;
    tine_found {{.Row}};
    tine_op text := TG_OP;
    tine_before text;
    tine_done bool;
{{- if .NotesPending}}
    tine_had CONSTANT bool := false; -- for an INSERT that does not come to put
    tine_has CONSTANT bool := true;
{{- end}}
BEGIN
    IF tine_op = 'INSERT' THEN -- nothing has checked the fence or the schema yet
        tine_done := tine_run.recall('tine.locks') <> '' OR tine_run.read_committed() AND tine_run.gate() OR tine_run.held() <> '';
    END IF;
{{- range .Triggers $v "BEFORE" true}}
    IF {{.Fires}} THEN
        tine_before := CASE WHEN tine_op <> 'INSERT' THEN {{$.Need "own"}}(tine_old) END;
    {{- range $.Columns}}{{if .Generated}}
        IF tine_op = 'UPDATE' THEN tine_new.{{quote .Name}} := NULL; END IF;
    {{- end}}{{end}}
        tine_found := {{.Call}};
        IF tine_found IS NOT DISTINCT FROM NULL THEN
            RETURN NULL;
        ELSIF tine_op <> 'INSERT' AND tine_before IS DISTINCT FROM {{$.Need "own"}}(tine_old) THEN
            {{template "changed by a trigger"}}
    {{- if and $.PartitionBy (or (not $v.Partition) $v.Partition.PartitionBy)}}
        ELSIF tine_op = 'INSERT' AND {{$.HolderOID "tine_found"}} IS DISTINCT FROM {{$.HolderOID "tine_new"}} THEN
            RAISE 'moving row to another partition during a BEFORE FOR EACH ROW trigger is not supported' USING ERRCODE = 'feature_not_supported';
    {{- end}}
        ELSIF tine_op <> 'DELETE' THEN
            tine_new := tine_found;
        END IF;
    END IF;
{{- end}}
    IF tine_op <> 'DELETE' THEN
    {{- template "check row" .}}
    END IF;
{{- if $v.Leaves}}
    IF tine_run.is_left() OR tine_run.leaves_rest() THEN
        RETURN NEW;
    END IF;
{{- end}}
{{- range .Arbiters $v}}
    tine_found := {{$.Need "rival" .}}(tine_new, NULL, {{not $v.Upsert}});
    IF tine_found IS DISTINCT FROM NULL THEN
    {{- if $v.Upsert}}
        NEW := ROW({{list $.All "tine_new.@name"}}, tine_found);
        RETURN NEW;
    {{- else}}
        RETURN NULL;
    {{- end}}
    END IF;
{{- end}}
    IF tine_op = 'INSERT' THEN -- after any wait for a rival: see tine_run.writers_key
        tine_done := tine_run.held() <> '';
    END IF;
{{- if or .Computations .Trials}}
    IF tine_op <> 'DELETE' THEN
    {{- template "compute indexes" .}}
    END IF;
{{- end}}
{{- if .AddsQuickly}}
    IF tine_op = 'INSERT' AND {{template "is added" .}} THEN
    {{- template "was added" .}}
    ELSE
        tine_done := {{.Need "put"}}(tine_old, tine_new, {{.Level}});
    END IF;
{{- else}}
    tine_done := {{.Need "put"}}(tine_old, tine_new, {{.Level}});
{{- end}}
{{- if .KeepsRows $v}}
    tine_done := tine_run.put_off(-({{.Level}}), '', '{{.Subject $v}} ' || tine_op, '', NULL, tine_run.pack(tine_old), tine_run.pack(tine_new));
{{- end}}
{{- range .Triggers $v "AFTER" true}}
    IF {{.Fires}} THEN
        tine_done := {{$.PutOff .Event .Rule}};
    END IF;
{{- end}}
    IF tine_op = 'DELETE' THEN
        RETURN OLD;
    END IF;
{{- $edited := .Triggers $v "BEFORE" true}}{{range .Columns}}{{if or $edited .Generated}}
    NEW.{{quote .Name}} := tine_new.{{quote .Name}};
{{- end}}{{end}}
    RETURN NEW;
END $$;
CREATE TRIGGER "2 write" INSTEAD OF INSERT OR UPDATE OR DELETE ON {{.Self}} FOR EACH ROW EXECUTE FUNCTION {{.Self}}_write();
{{if $v.Leaves}}CREATE TRIGGER "0 begin" BEFORE INSERT ON {{.Self}} EXECUTE FUNCTION tine_run.begin_singly({{$v.Singly}});{{end}}

{{if .HasStatementTriggers $v}}{{template "statement triggers" .}}{{end}}
{{if and (or .HasEvents (.HasStatementTriggers $v)) (not $v.Cascade)}}
CREATE TRIGGER "4 events" AFTER INSERT OR UPDATE OR DELETE ON {{.Self}} EXECUTE FUNCTION tine_run.end_statement();
{{end}}
{{end}}

{{/* The constraints that a row meets or breaks by itself, in PostgreSQL's order. */}}
{{define "check row"}}
{{- range .Columns}}{{if .Generated}}
        IF {{or ($.Keeps $.Arg .) "false"}} THEN
            tine_new.{{quote .Name}} := tine_old.{{quote .Name}};
        ELSE
            tine_new.{{quote .Name}} := {{$.Generate .}};
        END IF;
{{- end}}{{with $.LabelRule .}}
        IF ({{.Stranger}}) IS NOT NULL THEN
            RAISE 'invalid input value for enum %: "%"', {{literal .Enum.Display}}, {{.Stranger}} USING ERRCODE = 'invalid_text_representation';
        END IF;
{{- end}}{{range $.DomainRules .}}
        IF {{.Broken}} THEN
        {{- if .Constraint}}
            RAISE 'value for domain % violates check constraint "%"', {{literal .Domain.Display}}, {{literal .Constraint}}
            USING ERRCODE = 'check_violation', CONSTRAINT = {{literal .Constraint}}, DATATYPE = {{literal .Domain.Name}};
        {{- else}}
            RAISE 'domain % does not allow null values', {{literal .Domain.Display}} USING ERRCODE = 'not_null_violation', DATATYPE = {{literal .Domain.Name}};
        {{- end}}
        END IF;
{{- end}}{{end}}
{{- with .Arg.Constraint}}
        IF ({{$.Expression . "tine_new"}}) IS FALSE THEN
            RAISE 'new row for relation "%" violates partition constraint', {{literal $.Arg.Partition.Name.Name}}
            USING ERRCODE = 'check_violation', {{template "failing row" $}};
        END IF;
{{- end}}
{{- if .PartitionBy}}
        IF {{.Holder "tine_new"}} IS NULL THEN
        {{- range .Routers}}
            IF ({{.Holds}}) THEN
                RAISE 'no partition of relation "%" found for row', {{literal .Name.Name}}
                USING ERRCODE = 'check_violation', SCHEMA = {{literal .Schema}}, TABLE = {{literal .Name.Name}}
                {{- with .Key}}, DETAIL = 'Partition key of the failing row contains ' || {{.}} || '.'{{end}};
            END IF;
        {{- end}}
        END IF;
    {{- if or (.Triggers .Arg "BEFORE" true) .AfterRowTriggers}}
        IF tine_op = 'UPDATE' AND {{.Holder "tine_new"}} <> {{.Holder "tine_old"}} THEN
            RAISE 'moving a row between partitions that have row triggers is not supported in a branch'
            USING ERRCODE = 'TN004', HINT = 'Delete the row and insert it again.';
        END IF;
    {{- end}}
{{- end}}
{{- with .Required}}
        IF {{range $i, $c := .}}{{if $i}} OR {{end}}{{.Broken}}{{end}} THEN
        {{- range .}}
            IF {{.Broken}} THEN
                RAISE 'null value in column "%" of relation "%" violates not-null constraint', {{literal .Name}}, {{$.Holder "tine_new"}}
                USING ERRCODE = 'not_null_violation', COLUMN = {{literal .Name}}, {{template "failing row" $}};
            END IF;
        {{- end}}
        END IF;
{{- end}}
{{- range .Conditions}}
        IF ({{$.Expression .Expression "tine_new"}}) IS FALSE THEN
            RAISE 'new row for relation "%" violates check constraint "%"', {{$.Holder "tine_new"}}, {{literal .Name}}
            USING ERRCODE = 'check_violation', CONSTRAINT = {{literal .Name}}, {{template "failing row" $}};
        END IF;
{{- end}}
{{- range .Unverifiable}}
        tine_done := CASE WHEN {{.}} THEN {{refusal "a foreign key to or from an extension's table"}} END;
{{- end}}
{{- range .Uniques}}{{with .Span}}
        IF isempty(tine_new.{{quote .}}) THEN
            RAISE 'empty WITHOUT OVERLAPS value found in column "%" in relation "%"', {{literal .}}, {{$.Holder "tine_new"}} USING ERRCODE = 'check_violation';
        END IF;
{{- end}}{{end}}
{{- end}}

{{/* A row that enters the table fails if the expression or condition of an index does. */}}
{{define "compute indexes"}}
{{- range .Computations}}
        tine_done := {{.}};
{{- end}}
{{- range .Trials}}
        BEGIN
            tine_done := {{.}};
        EXCEPTION WHEN OTHERS THEN -- only an error about the row counts, since the branch may be unable to run the function
            IF pg_catalog.left(SQLSTATE, 2) IN ('22', '23', 'P0') THEN
                RAISE;
            END IF;
        END;
{{- end}}
{{- end}}

{{define "changed by a trigger" -}}
RAISE 'tuple to be %d was already modified by an operation triggered by the current command', lower(TG_OP)
USING ERRCODE = 'triggered_data_change_violation';
{{- end}}

{{define "failing row" -}}
SCHEMA = {{literal .Schema}}, TABLE = coalesce({{.Holder "tine_new"}}, {{literal .Name.Name}}),
DETAIL = 'Failing row contains (' || array_to_string(ARRAY[{{list .All "tine_run.shown(tine_new.@name, 64)"}}], ', ') || ').'
{{- end}}

{{/* Replaces one row by another, either of which may be NULL, and sees to the
constraints between rows. What holds at once needs no event. */}}
{{define "put"}}
CREATE FUNCTION {{.Self}}(tine_old {{.Row}}, tine_new {{.Row}}, tine_level int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    tine_had bool := tine_old IS DISTINCT FROM NULL;
    tine_has bool := tine_new IS DISTINCT FROM NULL;
    tine_done bool;
    tine_collided text[];
BEGIN
    IF tine_has THEN
    {{- if not .Key}}
        tine_done := tine_run.held() <> '' AND tine_run.join_writers(tine_run.table_key(tine_run.branch(), {{.ID}}, 0), 'w');
    {{- end}}
    {{- template "check uniques" .}}
    END IF;

    IF tine_had {{if .Key}}AND NOT (tine_has AND {{all .Keys "tine_new.@name @equal tine_old.@name"}}){{end}} THEN
        tine_done := {{if .Key}}tine_run.lock_row({{.ID}}, {{.Hash "tine_old"}}, 4, 'w') AND {{end}}{{.Need "store"}}(tine_old, true{{if .Key}}, NULL, tine_has{{end}});
    END IF;
    IF tine_has THEN
        tine_done := {{.Need "store"}}(tine_new, false{{if .Key}}, NULL, tine_had AND NOT ({{all .Keys "tine_new.@name @equal tine_old.@name"}}){{end}});
    END IF;
{{template "check foreign keys" .}}
{{- template "put off collisions" .}}
    RETURN true;
END $$
{{end}}

{{define "check uniques"}}
{{- range .Uniques}}
    IF (NOT tine_had OR {{.Changed}}) {{if and $.IsInPlace .Quick}}AND NOT ({{template "is untaken" $.With .}}){{end}}
       AND {{$.Need "rival" .}}(tine_new, tine_old, false) IS DISTINCT FROM NULL THEN
        {{template "unique collision" $.With .}}
    END IF;
{{- end}}
{{- end}}

{{/* PostgreSQL checks a row's deferrable unique constraints after its foreign keys, by the names of their triggers. */}}
{{define "put off collisions"}}
{{- range .Uniques}}{{if .Deferrable}}
    IF {{literal .Event}} = ANY (tine_collided) THEN
        tine_done := {{$.PutOff .Event .Rule}};
    END IF;
{{- end}}{{end}}
{{- end}}

{{define "check foreign keys"}}
{{- range .Referrers}}
    IF tine_had AND (NOT tine_has OR NOT {{.ParentUnchanged}}) AND tine_run.lock_row({{$.ID}}, {{$.Hash "tine_old"}}, 4, 'w') THEN
    {{- if .Period}}
        IF {{.ParentEnabled}} AND {{refusal "changing a row that a foreign key with PERIOD may need"}} THEN
    {{- else if .ActsOnNone}}
        IF num_nulls({{list .ParentColumns "tine_old.@name"}}) = 0 AND {{.ParentEnabled}} THEN
    {{- else}}
        IF {{fresh .Child.Row .ChildOfParent "tine_old" "NULL"}} IS DISTINCT FROM NULL AND {{.ParentEnabled}} THEN
    {{- end}}
            tine_done := CASE WHEN tine_has THEN {{$.PutOff .ParentEvent (.ParentRule false)}}
                ELSE {{$.PutOff .ParentEvent (.ParentRule true)}} END;
        END IF;
    END IF;
{{- end}}
{{- template "note pending" .}}
{{- range .References}}
    IF tine_has AND (NOT tine_had OR NOT {{.ChildUnchanged}}) {{.Applies}}
       AND NOT ({{if .IsDeferred}}CASE WHEN {{.IsDeferred}} THEN {{.Excused}} ELSE {{end}}{{$.Need "has parent" .}}(tine_new){{if .IsDeferred}} END{{end}}) THEN
        IF {{.ChildEnabled}} THEN
            tine_done := {{$.PutOff .ChildEvent .Rule}};
        END IF;
    END IF;
{{- end}}
{{- end}}

{{/* The checks that PostgreSQL would put off, whether or not they hold now. See runtime_pending.sql. */}}
{{define "note pending"}}{{if not .PartitionBy}}
{{- range .Referrers}}{{if .Deferrable}}
    IF tine_had AND (CASE WHEN tine_has THEN {{eq .OnUpdate "a"}} AND NOT {{.ParentUnchanged}} ELSE {{eq .OnDelete "a"}} END)
       AND num_nulls({{list .ParentColumns "tine_old.@name"}}) = 0 AND {{.ParentEnabled}} THEN
        tine_done := tine_run.note_pending({{$.OID}}, {{literal .Name}}, {{.Deferred}});
    END IF;
{{- end}}{{end}}
{{- range .References}}{{if .Deferrable}}
    IF tine_has AND (NOT tine_had OR NOT {{.ChildUnchanged}} AND num_nulls({{list .Columns "tine_new.@name"}}) = 0) AND {{.ChildEnabled}} THEN
        tine_done := tine_run.note_pending({{$.OID}}, {{literal .Name}}, {{.Deferred}});
    END IF;
{{- end}}{{end}}
{{- end}}{{end}}

{{/* Handles what was put off. See tine_run.drain. */}}
{{define "handler"}}
CREATE FUNCTION {{.Self}}(tine_event text, text, text) RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    tine_old {{.Row}} := tine_run.unpack($2, NULL::{{.Row}});
    tine_new {{.Row}} := tine_run.unpack($3, NULL::{{.Row}});
    tine_found {{.Row}};
    tine_op text := CASE WHEN $2 IS NULL THEN 'INSERT' WHEN $3 IS NULL THEN 'DELETE' ELSE 'UPDATE' END;
BEGIN
{{- range .Uniques}}{{if .Deferrable}}
    IF tine_event = {{literal .Event}} THEN {{template "unique recheck" $.With .}} END IF;
{{- end}}{{end}}
{{- range .References}}
    IF tine_event = {{literal .ChildEvent}} THEN {{template "child recheck" $.With .}} END IF;
{{- end}}
{{- range .Referrers}}
    IF tine_event = {{literal .ParentEvent}} THEN {{template "parent changed" $.With .}} END IF;
{{- end}}
{{- range .AfterRowTriggers}}
    IF tine_event = {{literal .Event}} THEN PERFORM {{.Call}}; END IF;
{{- end}}
END $$
{{end}}

{{/* Takes the rows that a rewritten statement has written, for its RETURNING. */}}
{{define "echo"}}
CREATE VIEW {{.Self}} AS SELECT {{list .All "NULL::@type AS @name"}} {{if .Arg}}, NULL::xid AS xmax, NULL::{{.Row}} AS tine_existing{{end}} WHERE false;
CREATE TRIGGER echo INSTEAD OF INSERT ON {{.Self}} FOR EACH ROW EXECUTE FUNCTION tine_run.echo();
GRANT SELECT, INSERT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* A copy of one of the user's views, with its triggers. Those are in the order of their names, which must not show in main's catalogs. */}}
{{define "instead"}}
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Row}};
GRANT SELECT, INSERT, UPDATE, DELETE ON {{.Self}} TO {{.Role}};
{{.Defaults}}
{{range $i, $g := .Triggers}}
CREATE FUNCTION {{$.Self}}_{{$i}}() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    tine_old {{$.Row}} := OLD;
    tine_new {{$.Row}} := NEW;
    tine_op text := TG_OP;
BEGIN
    IF {{.Fires}} THEN
        tine_new := {{.CallAs $.Row}};
    ELSIF TG_OP = 'DELETE' THEN
        tine_new := tine_old;
    END IF;
    IF TG_LEVEL = 'STATEMENT' OR tine_new IS NOT DISTINCT FROM NULL THEN
        RETURN NULL;
    END IF;
    NEW := tine_new;
    RETURN NEW;
END $$;
CREATE TRIGGER {{printf "tine_%04d" $i}} {{.Timing}} {{join .Operations " OR "}} ON {{$.Self}} {{if .Row}}FOR EACH ROW{{end}} EXECUTE FUNCTION {{$.Self}}_{{$i}}();
{{end}}
{{end}}
