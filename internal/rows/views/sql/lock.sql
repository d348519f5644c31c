{{/* Claims a row of a table without a key, unless the transaction has changed every copy of it since the calling query began. */}}
{{define "lock copy"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_strength int, tine_wait "char") RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN {{.Need "claim"}}(tine_row, tine_strength, tine_wait) AND ({{.Need "sees removals"}}() OR {{.Need "copy left"}}(tine_row));
END $$
{{end}}

{{/* The same, but it refuses if only some copies have been changed, since nothing tells whether this is one. */}}
{{define "lock sure copy"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_strength int, tine_wait "char") RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF NOT {{.Need "claim"}}(tine_row, tine_strength, tine_wait) THEN
        RETURN false;
    ELSIF {{.Need "sees removals"}}() OR {{.Need "removals now"}}(tine_row) = {{.Need "removals"}}(tine_row) THEN
        RETURN true;
    ELSIF {{.Need "copy left"}}(tine_row) THEN
        RETURN {{refusal "locking one of several equal rows, only some of which the transaction has changed since the query began"}};
    END IF;
    RETURN false;
END $$
{{end}}

{{/* The place of the transaction's last removal from each ledger. */}}
{{define "last removals"}}coalesce(nullif(current_setting('tine.removed', true), ''), '{}')::jsonb{{end}}

{{/* Whether the calling query sees the last of them, and so began after all. That spares a search of them for each row. */}}
{{define "sees removals"}}
CREATE FUNCTION {{.Self}}() RETURNS bool {{template "definer"}} SET enable_seqscan = off STABLE AS $$
DECLARE
    tine_last tid := {{template "last removals"}} ->> '{{.ID}}';
    tine_found record;
BEGIN
    SELECT r.tine_branch, r.tine_from INTO tine_found FROM {{.Versions}} r WHERE r.ctid = tine_last;
    RETURN (tine_found.tine_branch = tine_run.branch() AND tine_found.tine_from = pg_current_xact_id_if_assigned()) IS TRUE;
END $$
{{end}}

{{/* Claims the row that an upsert has met in a table without a key. The calling statement has not read it, and may be too old to. */}}
{{define "claim rival copy"}}
CREATE FUNCTION {{.Self}}(tine_new {{.Row}}, tine_strength int, tine_wait "char") RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    tine_old {{.Row}};
    tine_found {{.Row}};
    tine_claimed CONSTANT bool := {{.Need "claim"}}(tine_new, tine_strength, tine_wait);
BEGIN
{{- range .Uniques}}{{if not .Excludes}}
    IF ({{.Applies}}) THEN
        tine_found := {{.Seen}};
        IF tine_found IS DISTINCT FROM NULL AND {{$.Image "tine_found.@name"}} = {{$.Image "tine_new.@name"}} THEN
            RETURN tine_claimed;
        END IF;
    END IF;
{{- end}}{{end}}
    RETURN CASE WHEN NOT {{.Need "has added"}}(tine_new) THEN tine_run.lost_race() END;
END $$
{{end}}

{{/* Whether this transaction has added a copy of a row to a ledger, even in the calling statement. */}}
{{define "has added"}}
CREATE FUNCTION {{.Self}}({{.Row}}) RETURNS bool {{template "definer"}} AS $$
BEGIN
    RETURN EXISTS (SELECT FROM {{.Versions}} r WHERE r.tine_branch = tine_run.branch() AND NOT r.tine_deleted
                   AND r.tine_from = pg_current_xact_id_if_assigned() AND {{.Image "@version"}} = {{.Image "($1).@name"}});
END $$
{{end}}
