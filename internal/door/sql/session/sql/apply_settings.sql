SELECT pg_catalog.set_config(key, value, false)
FROM pg_catalog.json_each_text(pg_catalog.convert_from(pg_catalog.decode($1, 'hex'), 'UTF8')::pg_catalog.json)
