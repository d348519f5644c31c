-- The condition that a transaction has written, or has a held cursor that may do so inside the commit.
WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
   OR EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable AND creation_time OPERATOR(pg_catalog.>=) pg_catalog.now())
