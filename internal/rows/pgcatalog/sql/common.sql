-- What every branch reads from the real catalogs: PostgreSQL's own objects, the session's
-- temporary ones, and the comments and dependencies of those whose catalogs are not copied.
CREATE SCHEMA {{.Schema}};

CREATE FUNCTION {{.Schema}}.temporary() RETURNS oid[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(SELECT oid FROM ({{template "objects.sql" "oid = pg_my_temp_schema()"}}) objects);
END $$;

-- The schema public is the user's, though initdb made it.
CREATE FUNCTION {{.Schema}}.common(object oid) RETURNS bool LANGUAGE sql STABLE
RETURN object < 16384 AND object <> 2200 OR object = ANY ({{.Schema}}.temporary());

-- The server has a temporary view or trigger only as Tine has translated it.
CREATE FUNCTION {{.Schema}}.untranslated(definition text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF definition ~ '\mtine_|\mOFFSET 0\)' THEN
        RAISE feature_not_supported USING MESSAGE = 'showing the definition of this temporary object is not supported in a branch';
    END IF;
    RETURN definition;
END $$;

-- A copy's definitions were printed under fixed settings. This prints their times and intervals as the session would.
CREATE FUNCTION {{.Schema}}.restyled(definition text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF definition COLLATE "C" !~ '::(interval|date|timestamp)' THEN
        RETURN definition;
    END IF;
    RETURN (SELECT pg_catalog.string_agg(CASE WHEN piece[3] IS NULL THEN piece[1] ELSE pg_catalog.quote_literal(CASE
            WHEN piece[3] = 'interval' THEN piece[2]::pg_catalog.interval::text
            WHEN piece[3] = 'date' THEN piece[2]::pg_catalog.date::text
            WHEN piece[3] ~ 'without' THEN piece[2]::pg_catalog.timestamp::text
            ELSE piece[2]::pg_catalog.timestamptz::text END) || '::' || piece[3] END, '' ORDER BY n)
        FROM pg_catalog.regexp_matches(definition COLLATE "C",
            $pieces$('([^'{]*)'::(interval|date|timestamp(?:\(\d\))? with(?:out)? time zone)(?![\w[])|'[^']*'|"[^"]*"|[^'"]+|.)$pieces$, 'g') WITH ORDINALITY pieces (piece, n));
END $$;

-- No join can look a row up through a barrier, so PostgreSQL's own rows are read from a copy. See builtin.go.
{{range .Tables}}
CREATE TABLE {{$.Schema}}.{{.Name}}_copy AS {{.Builtin}} WITH NO DATA;
CREATE VIEW {{$.Schema}}.{{.Name}}_builtin AS SELECT {{.Restored}} FROM {{$.Schema}}.{{.Name}}_copy copied;
CREATE VIEW {{$.Schema}}.{{.Name}}_live WITH (security_barrier) AS
SELECT {{.Shown}} FROM pg_catalog.{{.Name}}
WHERE {{.Key}} = ANY ((SELECT {{$.Schema}}.temporary())::oid[])
{{- if .Class}} OR {{.Key}} >= 16384 AND {{.Class}} = ANY (ARRAY[{{range $name, $_ := $.Uncopied}}'{{$name}}', {{end}}NULL]::regclass[]){{end}};
CREATE VIEW {{$.Schema}}.{{.Name}} AS TABLE {{$.Schema}}.{{.Name}}_builtin UNION ALL TABLE {{$.Schema}}.{{.Name}}_live;
{{range .Searched}}CREATE INDEX ON {{$.Schema}}.{{.}};{{end}}
{{end}}

-- These take rows of the catalogs, whose copies are of other types.
CREATE FUNCTION {{.Schema}}._pg_truetypid(a record, t record) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT AS
$$ BEGIN RETURN CASE WHEN t.typtype = 'd' THEN t.typbasetype ELSE a.atttypid END; END $$;
CREATE FUNCTION {{.Schema}}._pg_truetypmod(a record, t record) RETURNS int LANGUAGE plpgsql IMMUTABLE STRICT AS
$$ BEGIN RETURN CASE WHEN t.typtype = 'd' THEN t.typtypmod ELSE a.atttypmod END; END $$;

GRANT USAGE ON SCHEMA {{.Schema}} TO {{.Role}};
GRANT SELECT ON ALL TABLES IN SCHEMA {{.Schema}} TO {{.Role}};
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {{.Schema}} TO {{.Role}};
