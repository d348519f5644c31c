-- On a row host: each of main's functions by the OID in its description, with the host's OID for it and the names that main has given it.
SELECT (description ->> 'oid')::oid, p.oid, names
FROM (
    SELECT description, to_xid, jsonb_agg(jsonb_build_object('schema', description -> 'schema', 'name', description -> 'name')) OVER (PARTITION BY description -> 'oid')
    FROM tine.objects WHERE kind = 'function' AND object > 0) mains (description, to_xid, names)
JOIN pg_namespace n ON nspname = description ->> 'schema'
JOIN pg_proc p ON pronamespace = n.oid AND proname = description ->> 'name'
WHERE to_xid = '9223372036854775807' AND description ->> 'language' IN ('sql', 'plpgsql') AND pg_get_function_identity_arguments(p.oid) = description ->> 'arguments'
