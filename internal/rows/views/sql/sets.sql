{{/* The writers that take their first rows singly, and the rest as sets. See sets.go. */}}

{{/* COPY needs a table, or else a trigger for each row. This one holds a statement's rows until that ends, so nobody sees another's. */}}
{{define "staging writer"}}
CREATE UNLOGGED TABLE {{.Self}} (LIKE {{.Row}});
{{range .Columns}}{{$default := $.Default .}}{{if $default}}
ALTER TABLE {{$.Self}} ALTER {{quote .Name}} SET DEFAULT {{if eq .Name $.Arg.Draws}}CASE WHEN NOT tine_run.is_left() THEN {{$default}} END{{else}}{{$default}}{{end}};
{{end}}{{end}}
GRANT SELECT, INSERT, DELETE ON {{.Self}} TO {{.Role}};
{{template "set functions" .}}

CREATE FUNCTION {{.Self}}_write() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    tine_new {{.Row}} := NEW;
    tine_done bool := tine_run.leaves_rest() OR tine_run.held() <> '' AND {{.Self}}_one(NULL, tine_new);
BEGIN
    RETURN NEW;
END $$;
CREATE TRIGGER "0 lock" BEFORE INSERT ON {{.Self}} EXECUTE FUNCTION tine_run.lock_target('{{.ID}}');
CREATE TRIGGER "2 write" BEFORE INSERT ON {{.Self}} FOR EACH ROW WHEN (tine_run.is_left() IS FALSE) EXECUTE FUNCTION {{.Self}}_write();
CREATE TRIGGER "1 weigh" BEFORE INSERT ON {{.Self}} FOR EACH ROW WHEN (pg_column_size(NEW.*) > 2000) EXECUTE FUNCTION tine_run.weigh_staged();

CREATE FUNCTION {{.Self}}_sets() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.is_left() THEN
        PERFORM {{.Self}}_many(tine_rows, NULL)
        FROM ({{template "in sets" printf "SELECT ROW(tine_t.*)::%s AS tine_row FROM tine_staged tine_t OFFSET %d" .Row .Arg.Singly}}) tine_sets;
    END IF;
    DELETE FROM {{.Self}};
    RETURN NULL;
END $$;
CREATE TRIGGER "3 sets" AFTER INSERT ON {{.Self}} REFERENCING NEW TABLE AS tine_staged EXECUTE FUNCTION {{.Self}}_sets();
{{if .HasEvents}}
CREATE TRIGGER "4 events" AFTER INSERT ON {{.Self}} EXECUTE FUNCTION tine_run.end_statement();
{{end}}
{{end}}

{{/* The triggers for an UPDATE or DELETE. The rows that the first leaves come back to the second, by way of "write in sets". */}}
{{define "leaving write"}}{{$v := .Arg}}{{$kept := "NEW"}}{{if eq $v.Sets "DELETE"}}{{$kept = "OLD"}}{{end}}
{{template "set functions" .}}

CREATE FUNCTION {{.Self}}_write() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF tine_run.is_left() OR tine_run.leaves_rest() THEN
        RETURN {{$kept}};
    END IF;
    DECLARE
        tine_old {{.Row}} := OLD;
        tine_new {{.Row}} := NEW;
    BEGIN
        IF {{.Need "claim"}}(tine_old, {{if eq $v.Sets "DELETE"}}4{{else}}3{{end}}, 'w') IS TRUE AND {{.Self}}_one(tine_old, tine_new) THEN
            RETURN {{$kept}};
        END IF;
        RETURN NULL; -- a join has come to it twice
    END;
END $$;
CREATE TRIGGER "2 write" INSTEAD OF {{$v.Sets}} ON {{.Self}} FOR EACH ROW EXECUTE FUNCTION {{.Self}}_write();

CREATE VIEW {{.Self}}_rest AS SELECT NULL::{{.Row}}[] AS tine_rows, NULL::pg_snapshot AS tine_seen WHERE false;
GRANT INSERT ON {{.Self}}_rest TO {{.Role}};
CREATE FUNCTION {{.Self}}_sets() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM {{.Self}}_many(NEW.tine_rows, NEW.tine_seen);
    RETURN NULL;
END $$;
CREATE TRIGGER "3 sets" INSTEAD OF INSERT ON {{.Self}}_rest FOR EACH ROW EXECUTE FUNCTION {{.Self}}_sets();
{{if and .HasEvents (not $v.Cascade)}}
CREATE TRIGGER "4 events" AFTER INSERT ON {{.Self}}_rest EXECUTE FUNCTION tine_run.end_statement();
{{end}}
{{end}}

{{/* Takes a setWrite. Of the changes that a join makes to one row, the first counts. */}}
{{define "write in sets" -}}{{$source := "tine_changed"}}
WITH tine_changed AS ({{.Write}} RETURNING {{.Changed}} AS tine_row, tine_run.is_left() AS tine_left),
{{- with .Distinct}}{{$source = "tine_first"}}
tine_first AS (
    SELECT * FROM (SELECT DISTINCT ON ({{.}}) *, pg_catalog.row_number() OVER () AS tine_number FROM tine_changed ORDER BY {{.}}, tine_number) tine_t ORDER BY tine_number),
{{- end}}
tine_stored AS (
    INSERT INTO {{.Writer}}_rest SELECT tine_rows, pg_catalog.pg_current_snapshot()
    FROM ({{template "in sets" printf "SELECT tine_row FROM %s WHERE tine_left" $source}}) tine_sets)
INSERT INTO tine_run.tally SELECT FROM {{$source}}
{{- end}}

{{/* Gathers a query's values of tine_row, in their order, into arrays of about 4 MB. */}}
{{define "in sets" -}}
SELECT pg_catalog.array_agg(tine_row) AS tine_rows FROM (
    SELECT tine_row, pg_catalog.int8shr(tine_bytes, 22) AS tine_set FROM (
        SELECT tine_row, pg_catalog.sum(pg_catalog.int4pl(100, pg_catalog.pg_column_size(tine_row))) OVER (ROWS UNBOUNDED PRECEDING) AS tine_bytes FROM ({{.}}) tine_given
    ) tine_weighed ORDER BY tine_set, tine_bytes
) tine_ordered GROUP BY tine_set ORDER BY tine_set
{{- end}}

{{define "set functions"}}{{$v := .Arg}}{{$t := .InSets}}{{$inserts := eq $v.Sets "INSERT"}}{{$deletes := eq $v.Sets "DELETE"}}
CREATE TRIGGER "0 begin" BEFORE {{$v.Sets}} ON {{.Self}} EXECUTE FUNCTION tine_run.begin_singly({{$v.Singly}});
{{with .Editors}}
CREATE FUNCTION {{$.Self}}_edit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    tine_old {{$.Row}} := OLD;
    tine_new {{$.Row}} := NEW;
    tine_op text := TG_OP;
BEGIN
{{- range .}}
    IF {{.Fires}} THEN
        tine_new := {{.Call}};
    END IF;
{{- end}}
    NEW := tine_new;
    RETURN NEW;
END $$;
CREATE TRIGGER "1 edit" {{if $inserts}}BEFORE INSERT{{else}}INSTEAD OF UPDATE{{end}} ON {{$.Self}} FOR EACH ROW EXECUTE FUNCTION {{$.Self}}_edit();
{{end}}
CREATE FUNCTION {{.Self}}_one(tine_old {{.Row}}, tine_new {{.Row}}) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    tine_had CONSTANT bool := {{not $inserts}};
    tine_has CONSTANT bool := {{not $deletes}};
    tine_done bool;
BEGIN
{{- if not $deletes}}
    {{- template "check row" .}}
    {{- template "compute indexes" .}}
{{- end}}
{{- if and $inserts .AddsQuickly}}
    IF {{template "is added" .}} THEN
    {{- template "was added" .}}
        RETURN true;
    END IF;
{{- end}}
    RETURN {{.Need "put"}}(tine_old, tine_new, {{.Level}});
END $$;

{{/* Writes a set, which an UPDATE or DELETE has read in the snapshot tine_seen. Here tine_new is a row of the set, whatever the command. */}}
CREATE FUNCTION {{.Self}}_many(tine_rows {{.Row}}[], tine_seen pg_snapshot) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tine_had CONSTANT bool := {{not $inserts}};
    tine_has CONSTANT bool := {{not $deletes}};
    tine_each {{.Row}};
    tine_hashes int8[];
    tine_places tid[];
    tine_doubt bool;
    tine_done bool := tine_run.held() <> '' AND tine_run.join_writers(tine_run.table_key(tine_run.branch(), {{.ID}}, 0), 'w');
BEGIN
{{- with $v.Draws}}
    DECLARE -- only the first row that was left has its key
        tine_keyed CONSTANT int := num_nonnulls(tine_rows[1].{{quote .}});
        tine_keys CONSTANT int8[] := {{$.Draws . "cardinality(tine_rows) - tine_keyed"}};
    BEGIN
        tine_rows := ARRAY(
            SELECT ROW({{range $i, $c := $.Columns}}{{if $i}}, {{end}}
                {{- if eq .Name $v.Draws}}coalesce((tine_new).{{quote .Name}}, tine_key){{else}}(tine_new).{{quote .Name}}{{end}}{{end}})::{{$.Row}}
            FROM (SELECT unnest(tine_rows) AS tine_new, unnest(array_fill(0::int8, ARRAY[tine_keyed]) || tine_keys) AS tine_key) tine_t);
    END;
{{- end}}
    PERFORM tine_run.note_gathering(false);
{{- if not $inserts}}
    tine_hashes := ARRAY(SELECT {{.Hash "tine_new"}} {{template "of set"}});
    tine_done := tine_run.lock_all({{.ID}}, tine_hashes {{if $deletes}} || ARRAY(SELECT ~unnest(tine_hashes)){{end}}, true);
    tine_places := {{.Need "own places"}}(tine_rows, tine_seen);
{{- end}}
    BEGIN
    {{- if not $deletes}}{{with .Breaches}}
        IF EXISTS (SELECT {{template "of set"}} WHERE ({{join . ") OR ("}})) THEN {{template "doubt"}}
    {{- end}}{{end}}
    {{- range $t.Uniques}}{{template "set is unique" $t.With .}}{{end}}
    {{- if $deletes}}{{range .Referrers}}{{if not .ActsOnSets}}{{template "set is childless" .}}{{end}}{{end}}{{end}}
    {{- range $t.References}}{{template "put off set" .}}{{end}}
    {{- if and $inserts .Key}}
        tine_places := {{.Need "own places"}}(tine_rows, NULL);
    {{- end}}
        IF NOT {{.Need "store set"}}(tine_rows, {{$deletes}}, tine_places) THEN {{template "doubt"}}
    {{- range $t.References}}
        IF NOT {{or .IsDeferred "false"}} THEN
        {{- template "set lacks parents" .}}
            IF tine_doubt AND {{.ChildEnabled}} THEN {{template "doubt"}}
        END IF;
    {{- end}}
    {{- if $deletes}}{{template "set loses parents" .}}{{end}}
        RETURN;
    EXCEPTION
        WHEN deadlock_detected OR lock_not_available OR insufficient_resources THEN RAISE;
        WHEN OTHERS THEN -- if a row is at fault, the first such says so below
    END;
    FOREACH tine_each IN ARRAY tine_rows LOOP
        tine_done := {{.Self}}_one({{if $inserts}}NULL{{else}}{{.Need "find"}}(tine_each){{end}}, {{if $deletes}}NULL{{else}}tine_each{{end}});
    END LOOP;
END $$;
{{end}}

{{define "of set"}}FROM unnest(tine_rows) tine_new{{end}}
{{define "doubt"}}RAISE SQLSTATE 'TN0RB'; END IF;{{end}}

{{/* No two rows of the set have one value, and no other row has any before the set is stored. So the order of the rows cannot matter.
A list that EXECUTE passes is a constant, which PostgreSQL hashes if there is no index to search. */}}
{{define "set is unique"}}{{$u := .Arg}}
        tine_hashes := ARRAY(SELECT {{$u.Hash}} {{template "of set"}} WHERE {{$u.Applies}});
        IF NOT (tine_run.all_differ(tine_hashes) AND tine_run.lock_all({{.ID}}, tine_hashes, true)) THEN {{template "doubt"}}
    {{- if $u.Listable}}
    {{- $values := printf "ARRAY(SELECT %s FROM unnest(tine_rows) tine_new WHERE %s)" $u.Value $u.Applies}}
    {{- with $u.HoldersAside}}
        EXECUTE {{literal .}} INTO tine_doubt USING {{$values}}, tine_rows, ARRAY(SELECT ROW(tine_new.*)::{{$.Row}} {{template "of set"}} WHERE {{$u.Applies}});
        IF tine_doubt IS NULL THEN
            EXECUTE {{literal $u.Holders}} INTO tine_doubt USING {{$values}}, tine_rows;
        END IF;
    {{- else}}
        EXECUTE {{literal $u.Holders}} INTO tine_doubt USING {{$values}} {{if $.IsInPlace}}, tine_rows{{end}};
    {{- end}}
    {{- else}}
        tine_doubt := EXISTS (SELECT {{template "of set"}} WHERE CASE WHEN {{$u.Applies}} THEN {{$u.IsHeld}} END);
    {{- end}}
        IF tine_doubt THEN {{template "doubt"}}
{{- end}}

{{/* These take a foreignKey. */}}
{{define "set lacks parents"}}
    {{- if .ListsParents}}
        tine_done := tine_run.lock_all({{.Parent.ID}}, ARRAY(SELECT DISTINCT ~{{.ParentHash}} {{template "of set"}} WHERE NOT {{.Excused}}), false);
        EXECUTE {{literal .LacksParents}} INTO tine_doubt USING ARRAY(SELECT DISTINCT {{list .Columns "tine_new.@name"}} {{template "of set"}} WHERE NOT {{.Excused}});
    {{- else}}
        tine_doubt := EXISTS (SELECT {{template "of set"}} WHERE NOT {{.Child.Need "has parent" .}}(tine_new.*));
    {{- end}}
{{- end}}

{{/* The rows of the set for which PostgreSQL would queue a check. */}}
{{define "checked of set"}}{{template "of set"}}
        {{- if .Child.IsInPlace}}, {{.Child.Need "find"}}(tine_new.*) tine_old{{end}} WHERE {{.ChildEnabled}}
        {{- if .Child.IsInPlace}} AND NOT {{.ChildUnchanged}} AND num_nulls({{list .Columns "tine_new.@name"}}) = 0{{end}}
{{- end}}

{{/* It comes before the set is stored, while the old rows can be found. */}}
{{define "put off set"}}
    {{- if .Deferrable}}
        PERFORM tine_run.note_pending({{.Child.OID}}, {{literal .Name}}, {{.Deferred}}) {{template "checked of set" .}} LIMIT 1;
    {{- end}}
    {{- if .IsDeferred}}
        PERFORM tine_run.put_off(0, '{{.Child.Need "set recheck" .}}', '', {{literal .Name}}, NULL, tine_run.pack(array_agg(ROW(tine_new.*)::{{.Child.Row}})), NULL)
        {{template "checked of set" .}} AND {{.IsDeferred}} AND NOT {{.Excused}} HAVING count(*) > 0;
    {{- end}}
{{- end}}

{{define "set recheck"}}
CREATE FUNCTION {{.Self}}(text, text, text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tine_rows CONSTANT {{.Row}}[] := tine_run.unpack($2, NULL::{{.Row}}[]);
    tine_doubt bool;
    tine_done bool;
BEGIN
    {{- template "set lacks parents" .Arg}}
    DECLARE
        tine_new {{.Row}};
    BEGIN
        FOREACH tine_new IN ARRAY tine_rows LOOP
            EXIT WHEN NOT tine_doubt;
            {{template "child recheck" .}}
        END LOOP;
    END;
END $$
{{end}}

{{define "set is childless"}}
    {{- if .Listable}}
        EXECUTE {{literal .HasChildren}} INTO tine_doubt USING {{template "parents of set" .}};
    {{- else}}
        tine_doubt := EXISTS (SELECT {{template "of set"}} WHERE {{.ChildOfParent}}(tine_new.*, NULL) IS DISTINCT FROM NULL);
    {{- end}}
        IF tine_doubt AND {{.ParentEnabled}} THEN {{template "doubt"}}
{{- end}}

{{define "parents of set"}}ARRAY(SELECT {{list .ParentColumns "tine_new.@name"}} {{template "of set"}}){{end}}

{{/* An action takes its turn among the statement's other events, which may need the children to be there still. */}}
{{define "set loses parents"}}{{range .Referrers}}
    {{- if .ActsOnSets}}
        PERFORM tine_run.put_off({{$.Level}}, '{{.Parent.Need "set action" .}}', '', {{literal .Name}}, NULL, tine_run.pack({{template "parents of set" .}}), NULL)
        WHERE {{.ParentEnabled}};
    {{- else if and .Deferrable (eq .OnDelete "a")}}
        PERFORM tine_run.note_pending({{.Parent.OID}}, {{literal .Name}}, {{.Deferred}}) {{template "of set"}}
        WHERE {{.ParentEnabled}} AND num_nulls({{list .ParentColumns "tine_new.@name"}}) = 0 LIMIT 1;
    {{- end}}
{{- end}}{{end}}

{{define "set action"}}
CREATE FUNCTION {{.Self}}(text, text, text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE {{literal .Arg.SetAction}} USING tine_run.unpack($2, NULL::{{list .Arg.ParentColumns "@type"}}[]);
END $$
{{end}}

{{/* Where the branch's open versions of some rows are. The race is lost if another transaction, which a snapshot does not see, has made one. */}}
{{define "own places"}}
CREATE FUNCTION {{.Self}}(tine_rows {{.Row}}[], tine_seen pg_snapshot) RETURNS tid[] {{template "definer"}} AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
BEGIN
    RETURN ARRAY(
        SELECT CASE WHEN tine_seen IS NULL OR r.tine_from = pg_current_xact_id() OR pg_visible_in_snapshot(r.tine_from, tine_seen) OR tine_run.lost_race() THEN r.place END
        FROM unnest(tine_rows) tine_row, LATERAL (SELECT r.ctid AS place, r.tine_from FROM {{.Versions}} r WHERE {{template "own version" .}} OFFSET 0) r);
END $$
{{end}}

{{/* "store" for a set, given its "own places". It is false if one of those is no longer open, and the caller must then undo it. */}}
{{define "store set"}}
CREATE FUNCTION {{.Self}}(tine_rows {{.Row}}[], tine_gone bool, tine_places tid[]) RETURNS bool {{template "storing definer" .}} AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_closed int8;
    tine_dropped int8;
    tine_marks jsonb; -- by key
BEGIN
    IF tine_places <> '{}' THEN
    {{- if .Key}}
        IF EXISTS (SELECT FROM {{.Versions}} r WHERE ctid = ANY (tine_places) AND {{template "leaves marks"}}) THEN
            SELECT jsonb_object_agg({{template "key of row" .}}, {{template "marks after" "true"}}) INTO tine_marks
            FROM unnest(tine_rows) tine_row, LATERAL (SELECT r.tine_deleted, r.tine_extra FROM {{.Versions}} r WHERE {{template "own version" .}} OFFSET 0) r
            WHERE {{template "leaves marks"}};
        END IF;
    {{- end}}
        UPDATE {{.Versions}} SET tine_to = pg_current_xact_id() WHERE {{template "is replaced"}} AND tine_from <> pg_current_xact_id();
        GET DIAGNOSTICS tine_closed = ROW_COUNT;
        DELETE FROM {{.Versions}} WHERE {{template "is replaced"}} AND (tine_from = pg_current_xact_id()) IS TRUE;
        GET DIAGNOSTICS tine_dropped = ROW_COUNT;
        IF tine_closed + tine_dropped < cardinality(tine_places) THEN
            RETURN false;
        END IF;
    END IF;
    IF tine_gone THEN
        INSERT INTO {{.Versions}} (tine_branch, tine_deleted, tine_extra {{each .Keys ", @field"}})
        SELECT tine_own, true, {{with .Extras}}jsonb_object(ARRAY[{{list . "'@field', NULL"}}]){{end}} {{template "and marks" .}} {{each .Keys ", tine_row.@name"}} FROM unnest(tine_rows) tine_row;
    ELSE
        INSERT INTO {{.Versions}} (tine_branch, tine_deleted, tine_extra {{each .Fields ", @field"}})
        SELECT tine_own, false, {{if .Extras}}{{template "extras" .}}{{end}} {{template "and marks" .}} {{each .Fields ", tine_row.@name"}} FROM unnest(tine_rows) tine_row;
    END IF;
    RETURN tine_run.charge(128 * cardinality(tine_rows) + pg_column_size(tine_rows));
END $$
{{end}}

{{/* IS TRUE leaves the planner no index to choose. */}}
{{define "is replaced"}}ctid = ANY (tine_places) AND (tine_branch = tine_own AND tine_to = '{{open}}') IS TRUE{{end}}

{{define "leaves marks"}}(r.tine_deleted OR r.tine_extra ?| {{template "marks"}}){{end}}
{{define "key of row"}}record_out(ROW({{list .Keys "tine_row.@name"}}))::text{{end}}

{{/* Ends the tine_extra of a row of the set. */}}
{{define "and marks"}}{{if .Extras}}|| coalesce({{end}}CASE WHEN tine_marks IS NOT NULL THEN tine_marks -> {{template "key of row" .}} END{{if .Extras}}, '{}'){{end}}{{end}}
