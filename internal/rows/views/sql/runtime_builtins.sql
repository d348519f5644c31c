-- Stand-ins for the built-in functions that would reach beyond the branch.

CREATE OR REPLACE FUNCTION tine_run.current_database() RETURNS name
LANGUAGE sql STABLE RETURN coalesce(nullif(convert_from(decode(tine_run.field(-1), 'hex'), 'UTF8'), '')::name, current_database());

-- The user that the client logged in as.
CREATE OR REPLACE FUNCTION tine_run.login() RETURNS name
LANGUAGE sql STABLE RETURN CASE tine_run.field(-1) WHEN '' THEN 'tine' || tine_run.field(12) ELSE tine_run.field(-2) END;

CREATE OR REPLACE FUNCTION tine_run."current_catalog"() RETURNS name
LANGUAGE sql STABLE RETURN tine_run.current_database();

-- The server's database that holds one of a branch's own: this one, unless that is real. Agrees with site.name in package realdb.
CREATE OR REPLACE FUNCTION tine_run.stored_as(database text, suffixes jsonb) RETURNS name
LANGUAGE sql STABLE RETURN (
    SELECT coalesce(('tine_real_' || oid || '_' || (suffixes ->> database))::name, datname) FROM pg_database WHERE datname = current_database());

-- Measuring a database takes the right to connect to it, which the branches' role must not have for a real one.
CREATE OR REPLACE FUNCTION tine_run.stored_size(database text, suffixes jsonb) RETURNS int8
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN pg_database_size(tine_run.stored_as(database, suffixes));

CREATE OR REPLACE FUNCTION tine_run.pg_database_size(database name, own text[], suffixes jsonb) RETURNS int8
LANGUAGE sql RETURN CASE WHEN database = ANY (own) THEN tine_run.stored_size(database, suffixes) ELSE pg_database_size(database) END;

-- The OIDs are those of tine_run.database_oid.
CREATE OR REPLACE FUNCTION tine_run.pg_database_size(database oid, own text[], suffixes jsonb) RETURNS int8
LANGUAGE sql RETURN coalesce(
    tine_run.stored_size((SELECT min(name) FROM unnest(own) name WHERE (hashtext(name) & 1073741823 | 1073741824)::oid = database), suffixes),
    pg_database_size(database));

-- What holds the rows of one of main's tables on a row host, where main's OIDs may name something else.
CREATE OR REPLACE FUNCTION tine_run.copy_of(relation regclass) RETURNS regclass
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN coalesce(
    (SELECT to_regclass('tine_main.t' || (description ->> 'id')) FROM tine.objects WHERE (kind, object) = ('table', relation::oid::int8) ORDER BY id DESC LIMIT 1),
    (SELECT oid FROM pg_class WHERE oid = relation AND (oid < 16384 OR relnamespace = pg_my_temp_schema())));

-- Agrees with rewrite.Channel.
CREATE OR REPLACE FUNCTION tine_run.pg_notify(channel text, payload text) RETURNS void
LANGUAGE sql RETURN pg_notify(CASE WHEN octet_length(channel) BETWEEN 1 AND 63
    THEN tine_run.field(12) || '_' || left(encode(sha256(convert_to(channel, 'UTF8')), 'hex'), 32) ELSE channel END, payload);

-- The settings that a new column's default may depend on: those that shape values, and the session's custom ones.
CREATE OR REPLACE FUNCTION tine_run.settings_now() RETURNS jsonb
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp RETURN (
    SELECT jsonb_object_agg(name, value) FROM unnest('{TimeZone,timezone_abbreviations,DateStyle,IntervalStyle,lc_monetary,lc_numeric,lc_time,
        array_nulls,xmloption,xmlbinary,bytea_output,extra_float_digits,default_text_search_config,application_name}'::text[]
        || string_to_array(current_setting('tine_session.defined', true), ' ')) name, current_setting(name, true) value
    WHERE name <> '' AND name !~ '^(tine(_session)?|plpgsql)[.]' AND value IS NOT NULL);

-- Gives the transaction some settings, and returns those that they replace.
CREATE OR REPLACE FUNCTION tine_run.swap_settings(settings jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    setting record;
    before jsonb := '{}';
BEGIN
    FOR setting IN SELECT * FROM pg_catalog.jsonb_each_text(nullif(settings, 'null')) LOOP
        before := before || pg_catalog.jsonb_build_object(setting.key, pg_catalog.current_setting(setting.key, true));
        PERFORM pg_catalog.set_config(setting.key, setting.value, true);
    END LOOP;
    RETURN before;
END $$;

-- The translation of the text of an EXECUTE. See dynamic.go in package rewrite.
DROP FUNCTION IF EXISTS tine_run.translated;
CREATE FUNCTION tine_run.translated(site jsonb, text text) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    settings jsonb := CASE WHEN site ? 'alters' AND text COLLATE "C" ~* '\malter\M.*\madd\M' THEN tine_run.settings_now() END;
    source text := site || jsonb_build_object('text', text, 'path', pg_catalog.current_setting('search_path'), 'generation', tine_run.field(6));
    known jsonb := nullif(tine_run.recall('tine.translations'), '')::jsonb;
    translation text;
BEGIN
    IF settings IS NOT NULL THEN -- the application's own come last, and a translation that reads none is kept without them
        source := source::jsonb || jsonb_build_object('settings',
            (SELECT jsonb_object_agg(key, value) FROM jsonb_each(settings) WHERE key !~ '[.]|^application_name$'));
        translation := known ->> source;
        source := left(source, -1) || ', "custom": ' || settings::text || '}';
    END IF;
    translation := coalesce(translation, known ->> source);
    IF translation IS NULL AND (known ? 'committed' OR tine_run.should_await()) THEN
        translation := tine_run.await(source, coalesce(known, '{}'));
    END IF;
    WHILE pg_catalog.starts_with(translation, '/*moves ') LOOP
        PERFORM tine_run.note_cursor(pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(translation, ' ', 2), 'hex'), 'UTF8'));
        translation := pg_catalog.substr(translation, pg_catalog.strpos(translation COLLATE "C", '*/') + 2);
    END LOOP;
    IF pg_catalog.starts_with(translation, '/*needs ') THEN -- see rewrite.temporaryNeeds
        IF pg_catalog.pg_my_temp_schema() <> 0 THEN
            PERFORM tine_run.same_temporary(pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(translation, ' ', 2), 'hex'), 'UTF8')::jsonb);
        END IF;
        translation := pg_catalog.substr(translation, pg_catalog.strpos(translation COLLATE "C", '*/') + 2);
    END IF;
    IF translation IS NULL THEN
        RAISE 'EXECUTE of this text is not supported in a branch' USING ERRCODE = 'TN005', DETAIL = source,
            HINT = 'A statement may execute up to 256 texts, the same ones each time it is run. Pass changing values with USING.';
    ELSIF pg_catalog.starts_with(translation, '/*lacks ') AND pg_catalog.pg_my_temp_schema() = 0 THEN -- see rewrite.lackedType
        RAISE undefined_object USING MESSAGE = pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(translation, ' ', 2), 'hex'), 'UTF8');
    END IF;
    PERFORM pg_catalog.pg_relation_size('pg_catalog.pg_seclabel'); -- see rewrite.CatchUpSQL
    RETURN translation;
END $$;

-- Gives a schema a function that calls each built-in one of a name, in place of any copy with the same arguments.
DROP PROCEDURE IF EXISTS tine_run.forward(name, name);
CREATE OR REPLACE PROCEDURE tine_run.forward(home name, copy name, name name)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    f pg_proc;
BEGIN
    FOR f IN SELECT * FROM pg_proc WHERE proname = name AND prokind = 'f'
        AND (pronamespace = 'pg_catalog'::regnamespace OR oid IN (SELECT objid FROM ONLY pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'e'))
    LOOP
        BEGIN
            EXECUTE format('DROP FUNCTION IF EXISTS %1$I.%2$I(%3$s); CREATE FUNCTION %1$I.%2$I(%4$s) RETURNS %5$s LANGUAGE sql %6$s AS %7$L',
                home, copy, pg_get_function_identity_arguments(f.oid), pg_get_function_arguments(f.oid), pg_get_function_result(f.oid),
                CASE f.provolatile WHEN 'i' THEN 'IMMUTABLE' WHEN 's' THEN 'STABLE' END,
                format('SELECT %s.%I(%s)', f.pronamespace::regnamespace, name, (
                    SELECT string_agg(CASE WHEN n = f.pronargs AND f.provariadic <> 0 THEN 'VARIADIC $' ELSE '$' END || n, ', ')
                    FROM generate_series(1, f.pronargs) n)));
        EXCEPTION WHEN invalid_function_definition THEN -- SQL cannot take its arguments
        END;
    END LOOP;
END $$;

-- A version's ctid. Each layer has its own quarter of the block numbers.
CREATE OR REPLACE FUNCTION tine_run.place(layer int, stored tid) RETURNS tid
LANGUAGE sql STABLE RETURN CASE layer WHEN 0 THEN stored
    ELSE format('(%s,%s)', (stored::text::point)[0]::int8 + (layer::int8 << 30), (stored::text::point)[1]::int)::tid END;

-- The text that a statement was rewritten from. See withOriginal in package rewrite.
CREATE OR REPLACE FUNCTION tine_run.original(statement text) RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_build_object('statement',
    coalesce(convert_from(decode(substring(statement FROM '^\S+ /\*tine ([0-9a-f]*)\*/'), 'hex'), 'UTF8'), statement));

-- Which of a piece's translations suits the schema that the transaction has come to. See block.go in package rewrite.
CREATE OR REPLACE FUNCTION tine_run.variant(piece int, generations text[]) RETURNS int
LANGUAGE plpgsql AS $$
BEGIN
    IF tine_run.field(6) = ANY (generations) OR piece = 0 AND tine_run.field(6) = '' THEN
        RETURN coalesce(array_position(generations, tine_run.field(6)), 1);
    ELSIF piece = 0 THEN
        RAISE 'a function that changes the schema and goes on using it is not supported in a branch' USING ERRCODE = 'TN004',
            HINT = 'Use EXECUTE for what follows the change, or put it in a DO block.';
    END IF;
    RAISE 'a DO block with this many steps that follow a schema change is not supported in a branch' USING ERRCODE = 'TN005',
        DETAIL = jsonb_build_object('piece', piece, 'generation', tine_run.field(6)), HINT = 'Split the block.';
END $$;

-- Any number as it is, and an OID as a bigint. See number.go in package guard.
DO $$
DECLARE
    kind text;
BEGIN
    FOR kind IN SELECT name || brackets FROM unnest('{int2,int4,int8,numeric,float4,float8,oid}'::text[]) name, unnest(ARRAY['', '[]']) brackets LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION tine_run.number(%s) RETURNS %2$s LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN $1::%2$s',
            kind, replace(kind, 'oid', 'int8'));
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine_run.is_percentage(sample float4) RETURNS bool
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF sample IS NULL THEN
        RAISE 'TABLESAMPLE parameter cannot be null' USING ERRCODE = 'invalid_tablesample_argument';
    ELSIF sample NOT BETWEEN 0 AND 100 THEN
        RAISE 'sample percentage must be between 0 and 100' USING ERRCODE = 'invalid_tablesample_argument';
    END IF;
    RETURN true;
END $$;

-- The client's statement, which the rewriter puts at the end of its own wherever this may be called.
CREATE OR REPLACE FUNCTION tine_run.current_query() RETURNS text
LANGUAGE sql RETURN coalesce(
    convert_from(decode(substring(pg_catalog.current_query() FROM '/\*tine query ([0-9a-f]*)\*/$'), 'hex'), 'UTF8'),
    CASE WHEN pg_catalog.current_query() ~* '^\s*(commit|end)\M' THEN pg_catalog.current_query()
        ELSE tine_run.refuse('TN004', 'current_query() is not supported here in a branch')::text END);
