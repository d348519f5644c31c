-- The copies of extensions' functions that an earlier release left closed, under the user's default privileges.
SELECT tine.open_functions(array_agg(p.oid)) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname ^@ 'tine_lent_';
