-- Changes with what environment.sql reads: extensions, range types (which bring functions) and default settings.
SELECT concat(version(), ARRAY(SELECT (oid, extversion) FROM pg_extension ORDER BY oid),
              ARRAY(SELECT rngtypid FROM pg_range ORDER BY 1), ARRAY(SELECT s::text FROM pg_db_role_setting s ORDER BY 1))
