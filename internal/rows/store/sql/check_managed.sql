-- What must change before a login that is no superuser can install Tine, bar the rights that managed.go tries out.
SELECT problem FROM (VALUES
    (NOT has_database_privilege(current_database(), 'CREATE'),
     format('%I may not create schemas: make it the owner of the database, or GRANT CREATE ON DATABASE %I TO %1$I.', current_user, current_database())),
    (NOT has_database_privilege(current_database(), 'TEMPORARY'),
     format('%I may not create temporary objects: GRANT TEMPORARY ON DATABASE %I TO %1$I.', current_user, current_database())),
    (EXISTS (SELECT FROM pg_extension WHERE extname = 'tsm_system_time'),
     'Tine needs the extension tsm_system_time to itself, to keep forks'' rows out of dumps: drop it.'),
    (current_setting('plpgsql.variable_conflict', true) <> 'error',
     'Tine''s functions need plpgsql.variable_conflict = error, which is the default: reset it.'),
    (current_setting('lc_messages') !~ '^(C|POSIX|en)([._]|$)|^$',
     'Tine reads the server''s messages to follow schema changes: set lc_messages to C or to English.')
) checks (failed, problem) WHERE failed
UNION ALL
SELECT format('The publication %I is for all tables, and would carry Tine''s: make it one for your tables or schemas.', pubname) FROM pg_publication WHERE puballtables
