-- Which of the schemas $1 exist, and which of the relations and functions $2 in them.
SELECT unnest(ARRAY[nspname::text, CASE WHEN
    (SELECT true FROM pg_class WHERE (relname, relnamespace) = (name, n.oid)) OR (SELECT true FROM pg_proc WHERE (proname, pronamespace) = (name, n.oid) LIMIT 1)
    THEN nspname || '.' || name ELSE '' END])
FROM unnest($1::name[], $2::name[]) wanted (home, name), LATERAL (SELECT oid, nspname FROM pg_namespace WHERE nspname = home OFFSET 0) n
