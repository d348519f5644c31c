-- Names that can precede "(" without running code that might change the session, and whether each is PostgreSQL's own.
SELECT name, bool_and(builtin)
FROM (
    SELECT proname::text, provolatile = 'i' OR pronamespace = 'pg_catalog'::regnamespace, pronamespace = 'pg_catalog'::regnamespace
    FROM pg_proc WHERE pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^tine_(run$|g_)') -- which stand in for now() and others, in branches
    UNION ALL
    SELECT word, true, true FROM pg_get_keywords() -- most could name a function that is yet to be made
    WHERE catcode IN ('R', 'C') OR word = ANY ('{by,columns,conflict,copy,cube,explain,filter,ilike,insert,join,like,materialized,operator,over,overlaps,rollup,set,sets,varying,zone}')
) AS known (name, harmless, builtin)
GROUP BY name
HAVING bool_and(harmless)
