{{/* The user's statement triggers. See runtime_statements.sql. The trigger function is STABLE for tine_run.floor. */}}
{{define "statement triggers"}}{{$v := .Arg}}
CREATE FUNCTION {{.Self}}_statement() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
DECLARE
    tine_level int := {{.Level}};
    tine_floor int8 := {{if $v.Cascade}}current_setting('tine.floor_' || tine_level){{else}}tine_run.floor(){{end}};
    tine_ops text[] := {{with $v.Commands}}'{ {{- join . "," -}} }'{{else}}ARRAY[TG_OP]{{end}};
BEGIN
    IF TG_WHEN = 'AFTER' THEN
        FOR tine_i IN REVERSE {{or (len $v.Commands) 1}}..1 LOOP
            PERFORM tine_run.queue_statement(tine_level, tine_floor, '{{.Subject $v}} ' || tine_ops[tine_i], '{{.Self}}_after', {{$v.Cascade}});
        END LOOP;
        RETURN NULL;
    END IF;
    FOR tine_i IN 1..{{or (len $v.Commands) 1}} LOOP
        IF tine_run.open_statement(tine_level, tine_floor, '{{.Subject $v}} ' || tine_ops[tine_i], '{{.Self}}_after') THEN
            PERFORM {{.Self}}_fire(TG_WHEN, tine_ops[tine_i]);
        END IF;
    END LOOP;
    RETURN NULL;
END $$;
CREATE TRIGGER "0 before" BEFORE INSERT OR UPDATE OR DELETE ON {{.Self}} EXECUTE FUNCTION {{.Self}}_statement();
CREATE TRIGGER "3 after" AFTER INSERT OR UPDATE OR DELETE ON {{.Self}} EXECUTE FUNCTION {{.Self}}_statement();

CREATE FUNCTION {{.Self}}_after(tine_subject text, tine_floor text, tine_position text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.statement_due(tine_floor::int8, tine_subject, tine_position::int8) THEN
        PERFORM tine_run.close_statement(tine_floor::int8, tine_subject, {{.Self}}_fire('AFTER', split_part(tine_subject, ' ', 2)));
    END IF;
END $$;

{{/* Returns whether a trigger was given the statement's rows. */}}
CREATE FUNCTION {{.Self}}_fire(tine_when text, tine_op text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    tine_old {{.Row}};
    tine_new {{.Row}};
    tine_given bool := false;
BEGIN
{{- range $timing := words "BEFORE AFTER"}}{{range $.Triggers $v $timing false}}
    IF tine_when = '{{$timing}}' AND {{.Fires}} THEN
        PERFORM {{.Call}};
        {{if or .Tables.Old .Tables.New}}tine_given := true;{{end}}
    END IF;
{{- end}}{{end}}
    RETURN tine_given;
END $$;
{{end}}

{{/* One of the three stages of a TRUNCATE, each of which covers all its tables before the next. The caller has locked them. */}}
{{define "truncate"}}
CREATE FUNCTION {{.Self}}(tine_stage text) RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    tine_old {{.Row}};
    tine_new {{.Row}};
    tine_op text := 'TRUNCATE';
BEGIN
    PERFORM tine_run.held() WHERE tine_stage = 'BEFORE';
{{- range $timing := words "BEFORE AFTER"}}{{range $.TruncateTriggers $.Arg $timing}}
    PERFORM {{.Call}} WHERE tine_stage = '{{$timing}}' AND {{.Fires}};
{{- end}}{{end}}
    IF tine_stage <> 'ROWS' THEN
        RETURN;
    ELSIF NOT tine_run.read_committed() THEN -- rows that the snapshot lacks would stay
        PERFORM {{.Need "claim"}}(tine_t, 4, 'w') FROM {{.Row}} tine_t;
        PERFORM tine_run.lost_race() WHERE tine_run.latest('SELECT count(*) FROM {{.Row}}')::int8 <> (SELECT count(*) FROM {{.Row}});
    END IF;
    PERFORM {{.Need "store"}}(tine_t, true) FROM {{.Row}} tine_t {{with .Arg.Constraint}}WHERE {{$.Expression . "tine_t"}}{{end}};
END $$
{{end}}
