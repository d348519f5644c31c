{{- /* A layer is constants in functions, which any snapshot sees. A statement's plan holds only those that it asks for. */ -}}
CREATE FUNCTION {{.Self}}() RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS {{.Facts}};
CREATE FUNCTION {{.Self}}(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS {{.Rows}}
