-- The commit must wait for a standby, and must be able to warn if it did not.
SELECT pg_catalog.set_config('synchronous_commit', 'on', true),
       CASE pg_catalog.current_setting('client_min_messages')
           WHEN 'error' THEN pg_catalog.set_config('client_min_messages', 'warning', true)
       END
