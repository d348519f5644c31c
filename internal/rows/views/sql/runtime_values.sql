-- Where a value has to be text for a while, it is written and read here, under settings that no session can change.

CREATE OR REPLACE FUNCTION tine_run.pack(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC SET extra_float_digits = 3
SET bytea_output = hex SET lc_monetary = 'C' SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
    RETURN format('%s', value);
END $$;

-- The second argument gives the type. IMMUTABLE, so that a constant is read once for each plan.
CREATE OR REPLACE FUNCTION tine_run.unpack(packed text, value anyelement) RETURNS anyelement
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET array_nulls = on SET xmloption = content SET lc_monetary = 'C' SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    value := packed;
    RETURN value;
END $$;

-- An expression that gives the value back.
CREATE OR REPLACE FUNCTION tine_run.as_sql(value anyelement) RETURNS text
LANGUAGE sql STABLE AS $$ SELECT pg_catalog.format('tine_run.unpack(%L, NULL::%s)', tine_run.pack(value), pg_catalog.pg_typeof(value)) $$;

-- What COLLATION FOR has given, by the branch's name for it. The keys of moved say where main has put collations.
CREATE OR REPLACE FUNCTION tine_run.collation_name(given text, moved jsonb) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN coalesce((SELECT value FROM pg_catalog.jsonb_each_text(moved) WHERE pg_catalog.to_regcollation(key) = pg_catalog.to_regcollation(given) LIMIT 1), given);
