-- A row, if a transaction on main has done nothing but read tables. A view or a policy may have read the clock.
SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NULL AND NOT EXISTS (
    SELECT FROM pg_catalog.pg_locks LEFT JOIN pg_catalog.pg_class c ON c.oid = relation
    WHERE pid = pg_catalog.pg_backend_pid() AND locktype <> 'virtualxid'
      AND (mode <> 'AccessShareLock' OR c.oid >= 16384 AND (relkind IN ('v', 'f') OR relrowsecurity)))
