{{/* What Tine's login runs in the first database, unless a comment says otherwise. */}}

{{/* pg_upgrade takes the walls away, so a template is of one major version. The number after that is the walls' own. */}}
{{define "site"}}
SELECT datname::text, prefix, 'tine_branch_real_' || oid, format('%stemplate_%s_2', prefix, current_setting('server_version_num')::int / 10000),
    jsonb_strip_nulls(jsonb_build_object(
        'encoding', pg_encoding_to_char(encoding), 'lc_collate', datcollate, 'lc_ctype', datctype, 'icu_rules', fields -> 'daticurules',
        'locale_provider', provider, provider || '_locale', coalesce(fields ->> 'datlocale', fields ->> 'daticulocale')))
FROM pg_database d, to_jsonb(d) fields, format('tine_real_%s_', oid) prefix,
    LATERAL (SELECT CASE datlocprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END) p (provider)
WHERE datname = CURRENT_CATALOG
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
{{define "room"}}
(SELECT count(*) < most - least(most, 200) * 0.3 OR count(*) FILTER (WHERE pg_get_userbyid(usesysid) ^@ 'tine_branch_real_') < 4
FROM pg_stat_get_activity(NULL), CAST(current_setting('max_connections') AS int) most WHERE datid IS NOT NULL GROUP BY most)
{{end}}

{{define "before login"}}
SELECT {{.}}, (SELECT datconnlimit = 0 FROM pg_database WHERE datname = $1::name), {{template "room"}}, current_setting('synchronous_commit')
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
SELECT {{.}}, tine.fenced($3::int8), (SELECT datconnlimit = 0 FROM pg_database WHERE oid = datid), extract(epoch FROM backend_start)::text
FROM pg_stat_get_activity($1::int) WHERE usesysid = to_regrole($2::text)
{{end}}

{{define "sessions"}}
SELECT pid::oid FROM pg_stat_get_activity(NULL)
WHERE datid = ANY (ARRAY(SELECT oid FROM pg_database WHERE datname = ANY ($1::name[]))) AND pg_get_userbyid(usesysid) ^@ ($2 || '_') AND leader_pid IS NULL
{{end}}

{{/* A hidden fork has these, and can use their types and immutable functions. */}}
{{define "untrusted extensions"}}
SELECT extname::text FROM pg_extension e
WHERE EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
              WHERE refclassid = 'pg_extension'::regclass AND refobjid = e.oid AND deptype = 'e' AND provolatile = 'i')
    AND extname NOT IN (SELECT name FROM pg_available_extension_versions WHERE trusted OR NOT superuser)
ORDER BY 1
{{end}}

{{/* These give a new database those of main's extensions that its role may create, as a hidden fork has them. */}}
{{define "furniture"}}
SELECT format('DO $$ BEGIN IF to_regnamespace(%L) IS NULL THEN CREATE SCHEMA %s; END IF; END $$; CREATE EXTENSION IF NOT EXISTS %I SCHEMA %2$s CASCADE',
    extnamespace::regnamespace, extnamespace::regnamespace, extname)
FROM pg_extension WHERE extname <> 'plpgsql' AND strpos(extnamespace::regnamespace::text, '$') = 0
    AND extname IN (SELECT name FROM pg_available_extension_versions WHERE trusted AND EXISTS (SELECT FROM pg_extension OFFSET 1))
ORDER BY oid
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
    pg_notification_queue_usage(), backend_xid IS NOT NULL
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
{{define "vacuums"}}
SELECT pid, extract(epoch FROM backend_start)::text, datname::text, clock_timestamp() - backend_start
FROM pg_stat_activity WHERE backend_type = 'autovacuum worker' AND starts_with(datname, $1)
{{end}}

{{define "leftovers"}}
SELECT format('SET LOCAL lock_timeout = 100; DROP ROLE %I', rolname) FROM pg_roles r
WHERE starts_with(rolname, $1 || '_') AND rolvaliduntil < now() AND oid NOT IN (SELECT usesysid FROM pg_stat_get_activity(NULL) WHERE usesysid IS NOT NULL)
{{end}}

{{define "abandoned shipments"}}
SELECT datname::text FROM pg_database WHERE substring(datname FROM '^' || $1 || 'ship_(\d+)_')::int8 < extract(epoch FROM now()) - $2::float8
    AND oid NOT IN (SELECT datid FROM pg_stat_get_activity(NULL) WHERE datid IS NOT NULL AND backend_type = 'client backend')
{{end}}

{{/* It runs in a real database. A script would compute the first two again, perhaps to other values. The others pg_dump leaves out or gives up at, with no error from the server.
     No table of the branch's is read, since planning that could run the branch's code. */}}
{{define "cargo"}}
SELECT CASE WHEN EXISTS (SELECT FROM pg_class WHERE relkind = 'm' AND relispopulated) THEN 'a materialized view with rows'
        WHEN EXISTS (SELECT FROM pg_attribute a JOIN pg_attrdef f ON (adrelid, adnum) = (attrelid, attnum) JOIN pg_depend d ON classid = f.tableoid AND objid = f.oid
            WHERE attgenerated = 's' AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND pg_relation_size(attrelid) > 0
                AND NOT EXISTS (SELECT FROM pg_depend e WHERE (e.classid, e.objid, e.deptype) = (d.refclassid, d.refobjid, 'e')))
            THEN 'a stored column that its own function computes'
        WHEN EXISTS (SELECT FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid WHERE relpersistence <> 't' AND NOT has_sequence_privilege('{{.Role}}'::regrole::oid, seqrelid, 'SELECT'))
            THEN 'a sequence that its role may not read'
        WHEN EXISTS (SELECT FROM pg_shdepend WHERE dbid = (SELECT oid FROM pg_database WHERE datname = CURRENT_CATALOG) AND deptype = 'o' AND pg_get_userbyid(refobjid) ^@ '{{.Role}}_')
            THEN 'an object that session_user owns'
        WHEN EXISTS (SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i' AND relpersistence <> 't') THEN 'an invalid index'
        ELSE '' END,
    ARRAY(SELECT DISTINCT pg_get_userbyid(refobjid)::text FROM pg_shdepend
        WHERE refclassid = 'pg_authid'::regclass AND dbid = (SELECT oid FROM pg_database WHERE datname = CURRENT_CATALOG)),
    to_regnamespace('public') IS NOT NULL,
    (SELECT coalesce(sum(hashtextextended(columns, 0)), 0)::text FROM pg_class c, LATERAL (
        SELECT concat(c.oid::regclass, array_agg(attname ORDER BY attnum)) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) a (columns)
        WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't'),
    ARRAY(SELECT concat_ws(' ', extname, extversion, (SELECT count(*) FROM pg_depend WHERE (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e')))
        FROM pg_extension e ORDER BY extname),
    (SELECT coalesce(sum(hashtextextended(concat((pg_identify_object(class, id, 0)).identity, ' ', used[1], ' ',
            CASE WHEN used[1] ~ '^(func|agg|win)' THEN number::oid::regprocedure::text ELSE number::oid::regoperator::text END), 0)), 0)::text
        FROM ({{template "expressions"}}) e, regexp_matches(tree, ':(opno|opnos|eqop|sortop|funcid|aggfnoid|winfnoid) (?:\(o )?([\d ]+)', 'g') used,
            string_to_table(trim(used[2]), ' ') number
        WHERE number::int8 >= 16384),
    ARRAY(SELECT key FROM ({{template "triggers"}}) t ORDER BY tgrelid::regclass::text COLLATE "C", tgname),
    (SELECT coalesce(string_agg(DISTINCT oprnamespace::regnamespace::text, ', '), '') FROM pg_operator
        WHERE oid >= 16384 AND oprname = '=' AND oprnamespace::regnamespace::text !~ '^pg_'),
    ARRAY(SELECT heading FROM ({{template "indexes"}}) i ORDER BY indexrelid),
    ARRAY(SELECT heading FROM ({{template "indexes"}}) i WHERE refuses ORDER BY indrelid::regclass::text COLLATE "C", indexrelid)
{{end}}

{{/* A row meets its table's indexes in the order of their OIDs. The heading is what pg_dump writes above one. */}}
{{define "indexes"}}
SELECT indexrelid, indrelid, (indisunique OR indisexclusion) AND t.relkind <> 'p' AS refuses,
    concat(coalesce(t.relname || ' ' || conname || '; Type: CONSTRAINT', i.relname || '; Type: INDEX'), '; Schema: ', nspname) AS heading
FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid JOIN pg_namespace n ON n.oid = t.relnamespace
    LEFT JOIN pg_constraint ON conindid = indexrelid AND contype IN ('p', 'u', 'x')
WHERE indexrelid >= 16384 AND nspname !~ '^pg_' AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (t.tableoid, t.oid, 'e'))
{{end}}

{{/* All that a real database's own lasting objects hold as parsed trees. */}}
{{define "expressions"}}
SELECT class, id, tree FROM (
    SELECT tableoid, oid, ev_class, concat(ev_qual, ev_action) FROM pg_rewrite WHERE ev_class >= 16384
    UNION ALL SELECT tableoid, oid, adrelid, adbin::text FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, conrelid, conbin::text FROM pg_constraint WHERE oid >= 16384 AND connamespace::regnamespace::text !~ '^pg_'
    UNION ALL SELECT tableoid, oid, tgrelid, tgqual::text FROM pg_trigger
    UNION ALL SELECT tableoid, oid, polrelid, concat(polqual, polwithcheck) FROM pg_policy
    UNION ALL SELECT tableoid, oid, stxrelid, stxexprs::text FROM pg_statistic_ext
    UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid, indrelid, concat(indexprs, indpred) FROM pg_index
    UNION ALL SELECT 'pg_class'::regclass::oid, partrelid, partrelid, partexprs::text FROM pg_partitioned_table
    UNION ALL SELECT tableoid, oid, 0, concat(proargdefaults, prosqlbody) FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^pg_'
    UNION ALL SELECT tableoid, oid, 0, typdefaultbin::text FROM pg_type WHERE oid >= 16384 AND typnamespace::regnamespace::text !~ '^pg_'
) found (class, id, relation, tree)
WHERE tree <> '' AND NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = relation AND relnamespace::regnamespace::text ~ '^pg_')
{{end}}

{{/* A table's triggers fire in the order of their names, and a constraint's are named for their OIDs. The key is the same after a dump. */}}
{{define "triggers"}}
WITH RECURSIVE rooted (id, root) AS (
    SELECT oid, concat(conrelid::regclass, ' ', quote_ident(conname)) FROM pg_constraint WHERE conparentid = 0
    UNION ALL SELECT oid, root FROM pg_constraint JOIN rooted ON conparentid = id)
SELECT t.oid, tgrelid, tgname, tgisinternal,
    concat_ws(' ', tgrelid::regclass, tgfoid::regproc, tgtype, tgconstrrelid::regclass, CASE WHEN tgisinternal THEN root ELSE tgname END) AS key
FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid LEFT JOIN rooted ON id = tgconstraint WHERE relpersistence <> 't'
{{end}}

{{/* It runs in a database that has just been loaded, and takes the keys of its source's triggers. Each table's constraints swap the names of theirs. */}}
{{define "after load"}}
SET LOCAL search_path = pg_catalog, pg_temp;
WITH internal AS (SELECT * FROM ({{template "triggers"}}) t LEFT JOIN jsonb_array_elements_text({{literal .}}) WITH ORDINALITY source (key, place) USING (key) WHERE tgisinternal)
UPDATE pg_trigger t SET tgname = '~' || names.tgname
FROM (SELECT oid, tgrelid, row_number() OVER (PARTITION BY tgrelid ORDER BY place) FROM internal) wanted
    JOIN (SELECT tgname, tgrelid, row_number() OVER (PARTITION BY tgrelid ORDER BY tgname) FROM internal) names USING (tgrelid, row_number)
WHERE t.oid = wanted.oid AND t.tgname <> names.tgname;
UPDATE pg_trigger SET tgname = substr(tgname, 2) WHERE tgisinternal AND tgname ^@ '~';
DO $$ BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION pg_catalog.tine_loaded() RETURNS jsonb LANGUAGE sql STABLE RETURN %L::jsonb',
        (SELECT jsonb_build_object('id', gen_random_uuid(), 'sequences', jsonb_object_agg(seqrelid::regclass::text, seqrelid)) FROM pg_sequence));
END $$
{{end}}

{{/* It runs with the branch's rights, in a database that has just been loaded. Only large objects have kept their OIDs.
     A listed type's text has no other numbers than OIDs, and an array's bounds. A value of any other type that holds one is refused unread. */}}
{{define "check OIDs"}}
BEGIN;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL row_security = off;
DO $$
DECLARE
    c record;
    stale bool;
BEGIN
    FOR c IN WITH RECURSIVE holder (type, listed) AS (
            VALUES ('oid'::regtype::oid, true)
            UNION SELECT whole.* FROM holder, LATERAL (
                SELECT oid, listed FROM pg_type WHERE type IN (typbasetype, typelem)
                UNION ALL SELECT reltype, false FROM pg_attribute JOIN pg_class r ON r.oid = attrelid WHERE atttypid = type AND attnum > 0 AND reltype <> 0
                UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), false FROM pg_range WHERE rngsubtype = type) whole)
        SELECT attrelid::regclass AS relation, attname, listed, relforcerowsecurity FROM holder JOIN pg_attribute ON atttypid = type JOIN pg_class r ON r.oid = attrelid
        WHERE attrelid >= 16384 AND relkind = 'r' AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    LOOP
        IF c.relforcerowsecurity THEN
            EXECUTE format('ALTER TABLE ONLY %s NO FORCE ROW LEVEL SECURITY', c.relation);
        END IF;
        EXECUTE format(CASE WHEN c.listed THEN $q$
            SELECT EXISTS (SELECT FROM ONLY %s t, regexp_matches(regexp_replace(concat(t.%I), '.*=', ''), '[1-9]\d*', 'g') AS tine_number (digits)
                WHERE NOT EXISTS (SELECT FROM pg_largeobject_metadata WHERE oid = tine_number.digits[1]::oid))$q$
            ELSE 'SELECT EXISTS (SELECT FROM ONLY %s t WHERE num_nonnulls(t.%I) = 1)' END, c.relation, c.attname) INTO stale;
        IF stale THEN
            RAISE '%.% is a column of OIDs that may name other things than large objects, and those get new ones', c.relation, quote_ident(c.attname);
        END IF;
    END LOOP;
END $$;
ROLLBACK
{{end}}

{{/* Whether a process has more of what the server shares than a branch's sessions may. */}}
{{define "crowds"}}
SELECT pg_notification_queue_usage() > 0.25 OR 4 * count(*) > current_setting('max_locks_per_transaction')::int
    * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)
FROM pg_locks WHERE pid = $1 AND NOT fastpath
{{end}}

{{define "mark unlogged"}}
SET LOCAL search_path = pg_catalog, pg_temp;
DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_class WHERE relpersistence = 'u'
               AND CASE relkind WHEN 'r' THEN pg_relation_size(oid) > 0 WHEN 'S' THEN pg_sequence_last_value(oid) IS NOT NULL END) THEN
        COMMENT ON DATABASE {{.Name}} IS {{.Life}};
    ELSE
        COMMENT ON DATABASE {{.Name}} IS NULL;
    END IF;
END $$
{{end}}
