-- A setting that was only ever local is empty, and may be an extension's that cannot be.
SELECT CASE
    WHEN value <> '' OR key NOT LIKE '%.%' THEN pg_catalog.set_config(key, value, false)
    WHEN pg_catalog.set_config(key, NULL, false) = '' THEN ''
    WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) = key AND vartype <> 'string') THEN pg_catalog.set_config(key, '', false)
END
FROM pg_catalog.json_each_text(pg_catalog.convert_from(pg_catalog.decode($1, 'hex'), 'UTF8')::pg_catalog.json)
