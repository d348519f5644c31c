-- The first changes with the settings that a new session of main is given, and the second with main's functions.
SELECT ARRAY(SELECT (setdatabase, setrole, setconfig)::text FROM pg_db_role_setting
             WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
               AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY 1)::text,
    (:functions_stamp)
