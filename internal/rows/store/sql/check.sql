-- $1 says whether this server's Tine needs a superuser.
SELECT problem FROM (VALUES
    (current_setting('server_version_num')::int / 10000 NOT BETWEEN 15 AND 18,
     format('Tine needs PostgreSQL 15 to 18, and this server is %s.', current_setting('server_version'))),
    ($1 AND current_setting('is_superuser') = 'off',
     format('The role %I is no superuser. A row host needs one, and so does a main that was attached by one.', current_user)),
    (to_regclass('tine.state') IS NULL AND EXISTS (SELECT FROM pg_namespace WHERE nspname ~ '^tine(_|$)'),
     'Schemas named tine or tine_* are reserved: rename them.')
) checks (failed, problem) WHERE failed
UNION ALL
SELECT format('Side tables add up to seven columns to a table''s own, and PostgreSQL allows 1,600: drop some from %s.', oid::regclass)
FROM pg_class WHERE relkind IN ('r', 'p') AND relnatts > 1593 AND relnamespace::regnamespace::text !~ '^tine(_|$)'
