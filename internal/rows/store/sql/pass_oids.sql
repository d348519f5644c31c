-- Uses up OIDs as far as $1. The counter wraps around, so one that seems over 2^28 behind is taken to be ahead.
SELECT count(tine.new_oid())
FROM (SELECT generate_series(1, behind) FROM (SELECT ($1::int8 - tine.new_oid()::int8) & 4294967295 OFFSET 0) gap (behind)
      WHERE behind < 268435456) steps
