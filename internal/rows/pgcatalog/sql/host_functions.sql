-- On a row host: each of main's functions by the OID in its description, with the host's OID for it. See tine.follow_renames.
SELECT (description ->> 'oid')::oid, p.oid FROM tine.objects
JOIN pg_namespace n ON nspname = description ->> 'schema' JOIN pg_proc p ON pronamespace = n.oid AND proname = description ->> 'name'
WHERE (kind, to_xid) = ('function', '9223372036854775807') AND object > 0 AND description ->> 'language' IN ('sql', 'plpgsql')
  AND pg_get_function_identity_arguments(p.oid) = description ->> 'arguments'
