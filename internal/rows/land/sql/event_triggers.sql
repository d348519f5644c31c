-- Each of the user's event triggers that a merge silences, whether it is for every tag, whether its functions have a table's name among their words,
-- and their bodies. That of another language is NULL.
SELECT evtname::text, evttags IS NULL, EXISTS (
    SELECT FROM tine.reached(evtfoid) f, tine.tables t JOIN pg_class c ON c.oid = t.relation
    WHERE f.prosqlbody IS NOT NULL OR strpos(lower(f.prosrc), lower(relname)) > 0
      AND (relname !~ '^\w+$' OR lower(relname) = ANY (regexp_split_to_array(lower(f.prosrc), '\W+')))),
    ARRAY(SELECT CASE WHEN lanname = 'plpgsql' THEN prosrc END FROM tine.reached(evtfoid) f JOIN pg_language l ON l.oid = prolang)
FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid WHERE evtenabled = 'O' AND pronamespace <> 'tine'::regnamespace ORDER BY 1
