{{/* Writes one version, or one entry of a ledger. The caller holds the row's lock.
It may give the tine_place of the row that it read: the race is then lost if the branch
has made another version since, and the result is false if this transaction has.
A merge must know of a change of key. So the key that a row leaves is marked tine_moved, the one that it takes
tine_arrived, and one that is deleted and inserted again tine_renewed. Each has the transaction's id, and each of the branch's
versions keeps the marks of the one that it replaces. See marks.go in package land. */}}
{{define "store"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_gone bool, tine_seen tid DEFAULT NULL, tine_moved bool DEFAULT false) RETURNS bool {{template "storing definer" .}} AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_kept {{.Row}};
    tine_place tid;
    tine_more jsonb;
    tine_marks jsonb;
BEGIN
{{- if .HeldByExtensions}}
    IF tine_gone THEN
        RETURN {{refusal "removing a row to which an extension's table may refer"}};
    END IF;
{{- end}}
{{- if .Key}}
    IF tine_gone THEN
        {{each .Keys "tine_kept.@name := tine_row.@name; "}}
        tine_row := tine_kept;
    END IF;
{{- end}}
{{- if .Extras}}
    tine_more := {{template "extras" .}};
{{- end}}
    IF tine_moved THEN
        tine_more := coalesce(tine_more, '{}') || jsonb_build_object(CASE WHEN tine_gone THEN 'tine_moved' ELSE 'tine_arrived' END, pg_current_xact_id()::text);
    END IF;
    LOOP
        IF tine_marks <> '{}' THEN
            tine_more := tine_marks || coalesce(tine_more, '{}');
        END IF;
        INSERT INTO {{.Versions}} (tine_branch, tine_deleted, tine_extra {{each .Fields ", @field"}})
        VALUES (tine_own, tine_gone, tine_more {{each .Fields ", tine_row.@name"}})
        {{if .Key}}ON CONFLICT (tine_branch, {{list .Keys "@field"}}, tine_to) DO NOTHING{{else}}RETURNING ctid INTO tine_place{{end}};
        IF FOUND THEN
        {{- if not .Key}}
            IF tine_gone THEN {{/* see "sees removals" */}}
                PERFORM set_config('tine.removed', ({{template "last removals"}} || jsonb_build_object('{{.ID}}', tine_place::text))::text, true);
            END IF;
        {{- end}}
            RETURN tine_run.charge(128 + pg_column_size(tine_row));
        END IF;
    {{- if .Key}}
        UPDATE {{.Versions}} r SET tine_to = pg_current_xact_id()
        WHERE {{template "own version" .}} AND r.tine_from <> pg_current_xact_id() AND (r.ctid <> tine_seen) IS NOT TRUE
        RETURNING {{template "marks after" "NOT tine_moved"}} INTO tine_marks;
        CONTINUE WHEN FOUND;
        DELETE FROM {{.Versions}} r WHERE {{template "own version" .}} AND r.tine_from = pg_current_xact_id()
        RETURNING r.ctid, {{template "marks after" "NOT tine_moved"}} INTO tine_place, tine_marks;
        IF NOT FOUND THEN
            RETURN tine_run.lost_race();
        ELSIF tine_place <> tine_seen THEN
            RETURN false;
        END IF;
    {{- end}}
    END LOOP;
END $$
{{end}}

{{/* The columns of tine_row that the side tables lack, and the settings under which they must be printed. */}}
{{define "extras"}}jsonb_object(ARRAY[{{list .Extras "'@field', CASE num_nulls(tine_row.@name) WHEN 0 THEN format('%s', tine_row.@name) END"}}]){{end}}
{{define "storing definer"}}{{template "definer"}}
{{if .Extras}}SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET lc_monetary = 'C'{{end}}{{end}}

{{define "marks"}}'{tine_moved,tine_arrived,tine_renewed}'::text[]{{end}}

{{/* Those of the version that replaces r. The argument is SQL for whether that is no change of key. */}}
{{define "marks after"}}jsonb_strip_nulls(jsonb_build_object(
    'tine_renewed', CASE WHEN r.tine_deleted AND {{.}} THEN to_jsonb(pg_current_xact_id()::text) ELSE r.tine_extra -> 'tine_renewed' END))
    || CASE WHEN r.tine_extra ? 'tine_moved' THEN jsonb_build_object('tine_moved', r.tine_extra -> 'tine_moved') ELSE '{}' END
    || CASE WHEN r.tine_extra ? 'tine_arrived' THEN jsonb_build_object('tine_arrived', r.tine_extra -> 'tine_arrived') ELSE '{}' END
{{- end}}

{{define "own version" -}}
r.tine_branch = tine_own AND {{all .Keys "r.@field @equal tine_row.@name"}} AND r.tine_to = '{{open}}'
{{- end}}

{{/* Identifies what the branch itself has made of a row, in the caller's snapshot.
Nothing else in its view can change. A ledger has no rows to tell apart. */}}
{{define "own"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}) RETURNS text {{template "definer"}} STABLE AS $$
DECLARE
    tine_own int8 := tine_run.branch();
    tine_version record;
BEGIN
{{- if .Key}}
    SELECT r.tine_from, r.ctid AS place INTO tine_version FROM {{.Versions}} r WHERE {{template "own version" .}};
    IF FOUND THEN
        RETURN concat(tine_version.tine_from, ' ', tine_version.place);
    END IF;
{{- end}}
    RETURN NULL;
END $$
{{end}}

{{/* Locks a row that the calling statement has read. It is false if the lock is
taken, and NULL if this statement has changed the row already. Being STABLE, it
runs in that statement's snapshot. */}}
{{define "claim"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_strength int, tine_wait "char") RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    tine_now text;
BEGIN
    IF NOT tine_run.lock_row({{.ID}}, {{.Hash "tine_row"}}, tine_strength, tine_wait) THEN
        IF tine_wait = 'n' THEN
            RAISE 'could not obtain lock on row in relation "%"', {{literal .Name.Name}} USING ERRCODE = 'lock_not_available';
        END IF;
        RETURN false;
    END IF;
{{- if .Key}}
    tine_now := {{.Need "own now"}}(tine_row);
    IF tine_now IS NULL OR tine_now = {{.Need "own"}}(tine_row) THEN
        RETURN true;
    END IF;
    RETURN CASE WHEN tine_now ^@ (pg_current_xact_id_if_assigned()::text || ' ') THEN NULL ELSE tine_run.lost_race() END;
{{- else}}
    RETURN NOT {{.Need "overtaken now"}}(tine_row, pg_current_snapshot()) OR tine_run.lost_race();
{{- end}}
END $$
{{end}}

{{define "own now"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.read_committed() THEN
        RETURN {{.Need "own"}}(tine_row);
    END IF;
    RETURN {{fresh "text" (.Need "own") "tine_row"}};
END $$
{{end}}

{{/* Whether another transaction, which a snapshot does not see, has removed a copy of a row from a ledger. */}}
{{define "overtaken"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_seen pg_snapshot) RETURNS bool {{template "definer"}} STABLE AS $$
DECLARE
    tine_own int8 := tine_run.branch();
    tine_xact xid8 := pg_current_xact_id();
    tine_next xid8 := pg_snapshot_xmax(tine_seen);
BEGIN
    RETURN EXISTS (
        WITH removals AS NOT MATERIALIZED (SELECT * FROM {{.Versions}} WHERE tine_branch = tine_own AND tine_deleted)
        SELECT FROM (
            SELECT * FROM removals WHERE tine_from = ANY (ARRAY(SELECT pg_snapshot_xip(tine_seen)))
            UNION ALL SELECT * FROM removals WHERE tine_from >= tine_next AND tine_from < tine_xact
            UNION ALL SELECT * FROM removals WHERE tine_from >= tine_next AND tine_from > tine_xact
        ) r WHERE {{.Image "@version"}} = {{.Image "tine_row.@name"}});
END $$
{{end}}

{{define "overtaken now"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_seen pg_snapshot) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    RETURN {{fresh "bool" (.Need "overtaken") "tine_row" "tine_seen"}};
END $$
{{end}}

{{/* Whether the calling statement has yet to change a copy of a row, in a table without a key. */}}
{{define "copy left"}}
CREATE FUNCTION {{.Self}}({{.Row}}) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
    tine_changed int8 := {{.Need "removals now"}}($1) - {{.Need "removals"}}($1);
BEGIN
    RETURN tine_changed = 0 OR tine_changed < (SELECT count(*) FROM {{.Row}} tine_t WHERE {{.Image "tine_t.@name"}} = {{.Image "($1).@name"}});
END $$
{{end}}

{{define "removals"}}
CREATE FUNCTION {{.Self}}({{.Row}}) RETURNS int8 {{template "definer"}} STABLE AS $$
BEGIN
    RETURN (SELECT count(*) FROM {{.Versions}} r WHERE r.tine_branch = tine_run.branch() AND r.tine_deleted
            AND r.tine_from = pg_current_xact_id_if_assigned() AND {{.Image "@version"}} = {{.Image "($1).@name"}});
END $$
{{end}}

{{define "removals now"}}
CREATE FUNCTION {{.Self}}({{.Row}}) RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN RETURN {{.Need "removals"}}($1); END $$
{{end}}
