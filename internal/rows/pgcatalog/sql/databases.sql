SELECT * FROM pg_catalog.pg_database WHERE datname IN (pg_catalog.current_database(), 'template0', 'template1')
UNION ALL
SELECT own.* FROM pg_catalog.pg_database first, pg_catalog.pg_database holder, (SELECT DISTINCT pg_catalog.unnest({{.Names}})) names (name),
    pg_catalog.jsonb_populate_record(holder, pg_catalog.jsonb_build_object(
        'oid', tine_run.database_oid(name), 'datname', name, 'datdba', first.datdba, 'datacl', NULL)) own
WHERE first.datname = pg_catalog.current_database() AND name <> first.datname AND holder.datname = tine_run.stored_as(name, {{.Suffixes}})
