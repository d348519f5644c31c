-- Names that can precede "(" without running code that might change the session, and whether each is PostgreSQL's own.
SELECT name, bool_and(builtin)
FROM (
    SELECT proname::text, provolatile = 'i' OR pronamespace = 'pg_catalog'::regnamespace, pronamespace = 'pg_catalog'::regnamespace
    FROM pg_proc
    UNION ALL
    SELECT word, true, true FROM pg_get_keywords()
) AS known (name, harmless, builtin)
GROUP BY name
HAVING bool_and(harmless)
