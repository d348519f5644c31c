-- The readings of main's latest cuts after marker $1, which saves their first connections from asking.
SELECT coalesce(max(marker), $1), jsonb_agg(d) FROM (
    SELECT marker, tine.all_readings(draws) AS readings FROM tine.draws WHERE marker > $1
      AND (SELECT branch FROM tine.markers WHERE id = marker) = 1 ORDER BY marker DESC LIMIT 64) d
