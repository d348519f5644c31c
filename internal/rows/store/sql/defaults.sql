-- The settings named in $1, and the custom ones. The session has the user's search path, so every name is qualified.
SELECT pg_catalog.jsonb_object_agg(pg_catalog.lower(name), pg_catalog.current_setting(name)) FROM (
    SELECT name FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY ($1)
    UNION
    SELECT pg_catalog.unnest(tine.custom_settings())
) names (name)
