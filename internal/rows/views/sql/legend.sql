{{- /* What legend.go does for the door, for code that asks from inside the server. */ -}}
CREATE FUNCTION {{.Schema}}.client_name(generated text) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN {{literal .Legend}}::pg_catalog.jsonb OPERATOR(pg_catalog.->>) coalesce(pg_catalog.substring($1, '^tine_g_\w+\.[a-z_]+(\d+)'), $1);

-- The name or OID by which the branch knows a type. The second argument is the name of a row's, if the rewriter knows it.
CREATE FUNCTION {{.Schema}}.client_type(stored regtype, known text) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
    SELECT coalesce(known, {{.Schema}}.client_name(rtrim(stored::text, '[]')) || substring(stored::text FROM '(?:\[\])?$'), stored::oid::text)
$$;

-- As schema.Unhide.
CREATE FUNCTION {{.Schema}}.client_unhide(message text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF strpos(message, 'tine__') = 0 THEN
        RETURN message;
    END IF;
    RETURN (
        SELECT string_agg(coalesce(m[3], concat(m[1], coalesce({{.Schema}}.client_name(m[2]),
            CASE WHEN m[1] IS NULL OR m[2] ~ '^tine__[0-9a-f]{32}$' THEN m[2] ELSE substr(m[2], 7) END))), '' ORDER BY n)
        FROM regexp_matches(message COLLATE "C", '(tine_\w+\."?|(?:constraint|function|sequence) "?)?(tine__\w*)|(\w+|\W)', 'g') WITH ORDINALITY words (m, n));
END $$;

-- A message in the user's words. It has the name of the variable that it is wrapped around, so that a result keeps its own.
CREATE FUNCTION {{.Schema}}.sqlerrm(message text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    generated text;
    own text;
BEGIN
    FOR generated IN SELECT (regexp_matches(message, {{literal .Type}}, 'g'))[1] COLLATE "C" ORDER BY 1 DESC LOOP
        message := replace(message, generated, coalesce({{.Schema}}.client_name(generated), generated));
    END LOOP;
    FOR generated IN SELECT (regexp_matches(message, {{literal .Writer}}, 'g'))[1] LOOP
        own := btrim(regexp_replace({{.Schema}}.client_name('{{.Prefix}}0.' || generated), {{literal .Qualifier}}, ''), '"');
        message := replace(message, '"' || generated || '"', '"' || coalesce(own, generated) || '"');
    END LOOP;
    RETURN regexp_replace({{.Schema}}.client_unhide(message), {{literal .Generated}}, '', 'g');
END $$;

CREATE FUNCTION {{.Schema}}.client_frames(stack text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    frames text[] := regexp_split_to_array(stack, '\n(?=' || {{literal .Start}} || ')');
    kept text[];
    frame text;
BEGIN
    FOR i IN 1 .. cardinality(frames) LOOP
        frame := frames[i];
        IF frame ~ {{literal .OwnFunction}} THEN
            CONTINUE;
        ELSIF frame ~ {{literal .Copy}} THEN
            frame := 'PL/pgSQL function ' || coalesce({{.Schema}}.client_name('#' || substring(frame FROM {{literal .Copy}})), '')
                || regexp_replace(regexp_replace(frame, {{literal .Copy}}, ''), {{literal .TriggerArguments}}, '()');
            frame := {{.Schema}}.sqlerrm(frame);
        ELSIF frame ~ {{literal .Quotation}} AND frames[i + 1] ~ {{literal .OwnFunction}} THEN
            CONTINUE;
        ELSIF frame ~ {{literal .Quotation}} AND frame ~ {{literal .Original}} THEN
            frame := substring(frame FROM {{literal .Quotation}}) || convert_from(decode(substring(frame FROM {{literal .Original}}), 'hex'), 'UTF8') || '"';
        ELSE
            frame := {{.Schema}}.client_unhide(frame);
            CONTINUE WHEN frame ~ {{literal .Foreign}};
        END IF;
        kept := kept || frame;
    END LOOP;
    RETURN coalesce(array_to_string(kept, E'\n'), '');
END $$
