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
