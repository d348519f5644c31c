{{/* The row, other than tine_old, that a unique or exclusion constraint will not
have beside tine_new. Until the transaction ends, nobody else can add one.
With tine_glance, a row that is there already is returned without a lock, once whoever is writing it has ended.
A write that is undone at once waits for just those, and not for one who has only locked it. A ledger cannot tell them apart. */}}
{{define "rival"}}{{$u := .Arg}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}, tine_old {{.Row}}, tine_glance bool) RETURNS {{.Row}} LANGUAGE plpgsql AS $$
DECLARE
    tine_found {{.Row}};
    tine_seen {{.Row}};
BEGIN
    IF ({{$u.Applies}}) IS NOT TRUE THEN
        RETURN NULL;
    ELSIF tine_glance THEN
        tine_found := {{$u.Probe}};
        IF tine_found IS DISTINCT FROM NULL THEN
            IF NOT tine_run.row_vacant({{.ID}}, {{.Hash "tine_found"}}) AND tine_run.held() <> '' THEN
                BEGIN
                    PERFORM {{if .Key}}{{.Need "store"}}(tine_found, false){{else}}tine_run.lock_row({{.ID}}, {{.Hash "tine_found"}}, 2, 'w'){{end}};
                    RAISE SQLSTATE 'TN0RB';
                EXCEPTION WHEN SQLSTATE 'TN0RB' OR SQLSTATE 'TN001' OR serialization_failure THEN
                END;
            END IF;
            tine_found := {{$u.Probe}};
        END IF;
    END IF;
    IF tine_found IS NOT DISTINCT FROM NULL AND tine_run.lock({{.ID}}, {{$u.Hash}}, true, 'w') THEN
        tine_found := {{$u.Probe}};
    {{- if not (or $u.IsKey $u.MayCollide)}}
        -- Whoever holds that row may be about to give the value up.
        IF tine_found IS DISTINCT FROM NULL AND tine_run.lock_row({{.ID}}, {{.Hash "tine_found"}}, 2, 'w') THEN
            tine_found := {{$u.Probe}};
        END IF;
    {{- end}}
    END IF;
    IF tine_glance AND tine_found IS DISTINCT FROM NULL AND NOT tine_run.read_committed() THEN
        tine_seen := {{$u.Seen}};
        PERFORM tine_run.lost_race() WHERE tine_seen IS NOT DISTINCT FROM NULL OR
            {{- if .Key}} {{.Need "own now"}}(tine_found) <> coalesce({{.Need "own"}}(tine_found), ''){{else}} {{.Need "overtaken now"}}(tine_seen, pg_current_snapshot()){{end}};
    END IF;
    RETURN tine_found;
END $$
{{end}}

{{/* A key has one version in a branch, so it cannot be held twice even for a moment. */}}
{{define "unique collision"}}{{$u := .Arg}}
{{- if not $u.Deferrable}}
    IF tine_run.has_read({{.ID}}, {{.Hash "tine_new"}}) AND {{$u.Seen}} IS NOT DISTINCT FROM NULL THEN
        tine_done := tine_run.lost_race();
    END IF;
    {{- template "unique violation" .}}
{{- else if $u.MayCollide}}tine_collided := pg_catalog.array_append(tine_collided, {{literal $u.Event}});
{{- else}}
    RAISE 'in a branch, constraint "%" must hold after every row', {{literal $u.Name}}
    USING ERRCODE = 'TN004', HINT = 'Change the rows in an order that keeps them apart.';
{{- end}}
{{- end}}

{{define "unique recheck"}}{{$u := .Arg}}
{{- if $u.IsKey}}NULL;{{else}}
    DECLARE {{/* Whoever holds either row may be about to give the value up. */}}
        tine_other {{.Row}};
        tine_locked int8[] := '{}';
    BEGIN
        LOOP
            tine_found := {{fresh .Row $u.Search "tine_new" "NULL"}};
            EXIT WHEN tine_found IS NOT DISTINCT FROM NULL;
            tine_other := {{fresh .Row $u.Search "tine_new" "tine_found"}};
            EXIT WHEN tine_other IS NOT DISTINCT FROM NULL;
            IF {{.Hash "tine_found"}} = ANY (tine_locked) AND {{.Hash "tine_other"}} = ANY (tine_locked) THEN
                {{template "unique violation" .}}
            END IF;
            tine_locked := pg_catalog.array_cat(tine_locked, ARRAY[{{.Hash "tine_found"}}, {{.Hash "tine_other"}}]);
            PERFORM tine_run.lock_row({{.ID}}, {{.Hash "tine_found"}}, 2, 'w'), tine_run.lock_row({{.ID}}, {{.Hash "tine_other"}}, 2, 'w');
        END LOOP;
    END;
{{- end}}
{{end}}

{{define "unique violation"}}{{$u := .Arg}}
{{- if $u.Excludes}}
    RAISE 'conflicting key value violates exclusion constraint "%"', {{literal $u.Name}} USING ERRCODE = 'exclusion_violation',
        DETAIL = 'Key ' || {{$u.Shown}} || ' conflicts with an existing key.',
{{- else}}
    RAISE 'duplicate key value violates unique constraint "%"', {{literal $u.Name}} USING ERRCODE = 'unique_violation',
        DETAIL = 'Key ' || {{$u.Shown}} || ' already exists.',
{{- end}}
        SCHEMA = {{literal .Schema}}, TABLE = {{.Holder "tine_new"}}, CONSTRAINT = {{literal $u.Name}};
{{end}}
