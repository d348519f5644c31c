{{/* Claims a row of a table without a key, unless the transaction has changed every copy of it since the calling query began. */}}
{{define "lock copy"}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}, tine_strength int, tine_wait "char") RETURNS bool LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN {{.Need "claim"}}(tine_row, tine_strength, tine_wait) AND {{.Need "copy left"}}(tine_row);
END $$
{{end}}
