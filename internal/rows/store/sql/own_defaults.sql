-- The settings that this database has of its own, each with the value that it has if nothing sets it.
SELECT coalesce(jsonb_object_agg(lower(own), boot_val), '{}')
FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) own LEFT JOIN pg_settings ON lower(name) = lower(own)
WHERE setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
