{{/* What Tine's login runs in the first database, unless a comment says otherwise. */}}

{{/* pg_upgrade takes the walls away, so a template is of one major version. The number after that is the walls' own. */}}
{{define "site"}}
SELECT datname::text, prefix, 'tine_branch_real_' || oid, format('%stemplate_%s_1', prefix, current_setting('server_version_num')::int / 10000),
    jsonb_strip_nulls(jsonb_build_object(
        'encoding', pg_encoding_to_char(encoding), 'lc_collate', datcollate, 'lc_ctype', datctype, 'icu_rules', fields -> 'daticurules',
        'locale_provider', provider, provider || '_locale', coalesce(fields ->> 'datlocale', fields ->> 'daticulocale')))
FROM pg_database d, to_jsonb(d) fields, format('tine_real_%s_', oid) prefix,
    LATERAL (SELECT CASE datlocprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END) p (provider)
WHERE datname = current_database()
{{end}}

{{/* Fixture loaders set the replication role, which reaches nothing beyond their database. */}}
{{define "owner"}}
DO $$ BEGIN
    IF to_regrole('{{.Role}}') IS NULL THEN
        CREATE ROLE {{.Role}};
        LOCK pg_parameter_acl IN SHARE ROW EXCLUSIVE MODE;
        GRANT SET ON PARAMETER session_replication_role TO {{.Role}};
    END IF;
END $$
{{end}}

{{/*
DROP OWNED visits each database on which pg_shdepend says that the role has rights: it would name the siblings', and lock them.
The rights hold without that record, and the role outlives the databases anyway, since it owns what is in them.
*/}}
{{define "forget grants"}}
DELETE FROM pg_shdepend WHERE classid = 'pg_database'::regclass AND deptype = 'a' AND refobjid = '{{.Role}}'::regrole;
{{end}}

{{/* The database's own limit on temporary files is for autovacuum, which runs the functions of its indexes. */}}
{{define "open database"}}
REVOKE ALL ON DATABASE {{.Name}} FROM PUBLIC;
GRANT ALL ON DATABASE {{.Name}} TO {{.Role}};
{{template "forget grants" .}}
ALTER DATABASE {{.Name}} SET temp_file_limit = {{.TempKB}};
ALTER DATABASE {{.Name}} CONNECTION LIMIT -1
{{end}}

{{/* These sessions stop short of the part of the server that the doors' pools leave free. */}}
{{/* The first few sessions get in however crowded the server is, since the nodes' own connections can keep a small one so for good. */}}
{{define "before login"}}
SELECT pg_try_advisory_xact_lock_shared({{.}}),
    (SELECT sum(numbackends) < most - least(most, 200) * 0.3 OR coalesce(sum(numbackends) FILTER (WHERE datname ^@ 'tine_real_'), 0) < 4 FROM pg_stat_database),
    current_setting('synchronous_commit')
FROM CAST(current_setting('max_connections') AS int) most
{{end}}

{{define "login"}}
SET LOCAL synchronous_commit = off;
SET LOCAL password_encryption = 'scram-sha-256';
SELECT set_config('scram_iterations', '1', true) WHERE current_setting('scram_iterations', true) IS NOT NULL; -- nobody can guess this one
CREATE ROLE {{.Login}} LOGIN PASSWORD {{literal .Password}} CONNECTION LIMIT 1 IN ROLE {{.Role}};
ALTER ROLE {{.Login}} SET temp_file_limit = {{.TempKB}};
DO $$ BEGIN EXECUTE format('ALTER ROLE {{.Login}} VALID UNTIL %L', now() + '20s'); END $$
{{end}}

{{define "after login"}}
SELECT pg_try_advisory_xact_lock_shared({{.}}), tine.fenced($3::int8), extract(epoch FROM backend_start)::text
FROM pg_stat_get_activity($1::int) WHERE usesysid = to_regrole($2::text)
{{end}}

{{define "vitals"}}
SELECT CASE WHEN state ^@ 'idle' THEN '0' ELSE coalesce(clock_timestamp() - query_start, '0') END,
    CASE WHEN state ^@ 'idle in' THEN clock_timestamp() - state_change ELSE '0' END,
    coalesce(clock_timestamp() - xact_start, '0'),
    wait_event IS NOT DISTINCT FROM 'ClientWrite',
    (SELECT count(*) FROM pg_locks WHERE NOT fastpath AND mode <> 'SIReadLock' -- which has a table of its own
        AND pid = ANY (ARRAY(SELECT pid FROM pg_stat_get_activity(NULL) WHERE datid = ANY (
            ARRAY(SELECT oid FROM pg_database WHERE datname = ANY ($3::text[]))))))::float8 / current_setting('max_locks_per_transaction')::int
        / (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int),
    pg_notification_queue_usage()
FROM pg_stat_get_activity($1) a WHERE extract(epoch FROM backend_start)::text = $2
{{end}}

{{/* It runs in a real database. A function's new body, unlike a table's new row, shows in a transaction that has its snapshot. */}}
{{define "show databases"}}
SET LOCAL synchronous_commit = off;
LOCK pg_seclabel IN SHARE UPDATE EXCLUSIVE MODE;
CREATE OR REPLACE FUNCTION pg_catalog.tine_databases() RETURNS jsonb
LANGUAGE sql STABLE RETURN '{}'::jsonb{{range $name, $stored := .}} || jsonb_build_object({{literal $name}}, {{literal $stored}}){{end}}
{{end}}

{{/* The comment says that the role is Tine's to drop. */}}
{{define "copy role"}}
SELECT set_config('tine.role', {{literal .Name}}, true);
DO $$ BEGIN
    EXECUTE format('CREATE ROLE %1$I; COMMENT ON ROLE %1$I IS %2$L', current_setting('tine.role'), '{{.Role}}');
EXCEPTION WHEN duplicate_object OR unique_violation THEN
END $$
{{end}}

{{define "vacuums"}}
SELECT pid, extract(epoch FROM backend_start)::text, datname::text, clock_timestamp() - backend_start
FROM pg_stat_activity WHERE backend_type = 'autovacuum worker' AND starts_with(datname, $1)
{{end}}

{{define "leftovers"}}
SELECT format('SET LOCAL lock_timeout = 100; DROP ROLE %I', rolname) FROM pg_roles r
WHERE starts_with(rolname, $1 || '_') AND rolvaliduntil < now() AND oid NOT IN (SELECT usesysid FROM pg_stat_get_activity(NULL) WHERE usesysid IS NOT NULL)
{{end}}

{{define "mark unlogged"}}
SET LOCAL search_path = pg_catalog, pg_temp;
DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_class WHERE relpersistence = 'u'
               AND CASE relkind WHEN 'r' THEN pg_relation_size(oid) > 0 WHEN 'S' THEN pg_sequence_last_value(oid) IS NOT NULL END) THEN
        COMMENT ON DATABASE {{.Name}} IS {{.Life}};
    END IF;
END $$
{{end}}
