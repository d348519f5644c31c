# A deep fork's session lost its number

Once a session of a deep fork took a shortcut through its ancestors, `pg_backend_pid()` gave 0, and `pg_locks` no longer knew which session was asking.
Taking the shortcut made the lineage afresh, and the session's number is a field of that. The number is now carried over.
