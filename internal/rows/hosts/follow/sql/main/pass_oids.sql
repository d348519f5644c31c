-- Uses up OIDs as far as $1. The counter wraps around, so one that seems over 2^28 behind is taken to be ahead.
SELECT count(pg_nextoid('pg_class', 'oid', 'pg_class_oid_index'))
FROM (SELECT generate_series(1, behind) FROM (SELECT ($1::int8 - pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')::int8) & 4294967295 OFFSET 0) gap (behind)
      WHERE behind < 268435456) steps
