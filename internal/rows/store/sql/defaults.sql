-- The session has the user's search path, so every name is qualified.
SELECT pg_catalog.jsonb_object_agg(name, pg_catalog.current_setting(name)) FROM (
    SELECT pg_catalog.unnest('{array_nulls, bytea_output, DateStyle, default_text_search_config, default_transaction_isolation, extra_float_digits,
        IntervalStyle, lc_monetary, lc_numeric, lc_time, quote_all_identifiers, search_path, TimeZone, timezone_abbreviations, transform_null_equals, xmlbinary, xmloption}'::pg_catalog.text[])
    UNION
    SELECT pg_catalog.unnest(tine.custom_settings())
) names (name)
