SELECT nspname::text, relname::text, replace(rtrim(definition, ';'), 'pg_authid', 'pg_roles')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_get_viewdef(c.oid) definition
WHERE relkind = 'v' AND c.oid < 16384 AND relname !~ '^_pg_(foreign|user)'
  AND (nspname = 'information_schema' OR relname = 'pg_policies' OR definition ~ '\m(pg_class|pg_namespace|pg_stat\w*_all_\w+)\M'
       AND definition !~ '\m(pg_authid|pg_statistic|pg_statistic_ext_data|pg_subscription|pg_user_mapping)\M')
