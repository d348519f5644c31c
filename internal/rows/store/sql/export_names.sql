-- The names that a branch has for the text search objects that values of type $1 can name, each by its OID on this server.
-- $2 is the branch's snapshot of main.
WITH present AS (
    SELECT kind, object, description FROM tine.objects WHERE to_xid = '9223372036854775807'
), searching (type, word, oid, name, namespace) AS (
    SELECT 'regconfig', 'text search configuration ', oid, cfgname, cfgnamespace FROM pg_catalog.pg_ts_config
    UNION ALL SELECT 'regdictionary', 'text search dictionary ', oid, dictname, dictnamespace FROM pg_catalog.pg_ts_dict
)
SELECT s.oid, format('%I.%I', was.description #>> '{made,1}', was.description #>> '{made,2}')
FROM searching s JOIN pg_catalog.pg_namespace n ON n.oid = namespace
JOIN present ON kind = 'shared' AND (description ->> 'named', description #>> '{made,1}') = (word || name, nspname)
JOIN tine.objects was USING (kind, object)
WHERE type = $1::text AND tine.current_in($2::text::pg_snapshot, was.from_xid, was.to_xid) AND was.description ? 'made'
