SELECT problem FROM (VALUES
    (current_setting('server_version_num')::int / 10000 NOT BETWEEN 15 AND 18,
     format('Tine needs PostgreSQL 15 to 18, and this server is %s.', current_setting('server_version'))),
    (current_setting('is_superuser') = 'off',
     format('Tine creates event triggers and sets session_replication_role, which the role %I may not do: connect as a superuser.', current_user)),
    (to_regclass('tine.state') IS NULL AND EXISTS (SELECT FROM pg_namespace WHERE nspname ~ '^tine(_|$)'),
     'Schemas named tine or tine_* are reserved: rename them.')
) checks (failed, problem) WHERE failed
UNION ALL
SELECT format('Side tables add up to seven columns to a table''s own, and PostgreSQL allows 1,600: drop some from %s.', oid::regclass)
FROM pg_class WHERE relkind IN ('r', 'p') AND relnatts > 1593 AND relnamespace::regnamespace::text !~ '^tine(_|$)'
