-- Statements that give another database this one's extensions.
SELECT format('CREATE SCHEMA IF NOT EXISTS %1$I; CREATE EXTENSION IF NOT EXISTS %2$I SCHEMA %1$I CASCADE', nspname, extname)
FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace WHERE nspname !~ '^pg_'
UNION ALL
SELECT format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', extname)
FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace WHERE nspname ~ '^pg_' AND extname <> 'plpgsql'
UNION ALL
SELECT format('CREATE SCHEMA IF NOT EXISTS %1$I; CREATE COLLATION IF NOT EXISTS %1$I.%2$I (provider = %3$s, deterministic = %4$s, %5$s%6$s)',
    nspname, collname, CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END, collisdeterministic::text,
    coalesce('locale = ' || quote_literal(coalesce(j ->> 'colllocale', j ->> 'colliculocale')), format('lc_collate = %L, lc_ctype = %L', collcollate, collctype)),
    ', rules = ' || quote_literal(j ->> 'collicurules'))
FROM pg_collation c JOIN pg_namespace n ON n.oid = collnamespace, to_jsonb(c) j WHERE nspname !~ '^(pg_catalog$|tine_was_)'
ORDER BY 1
