-- Deletes the ends that the next repeats, and then those that are the first for none of the cuts whose xmaxes, in order, are $1.
WITH judged AS (
    SELECT ctid, side, field, type, marker, reach::text::int8 AS reach, value = lead(value) OVER (PARTITION BY side, field, type ORDER BY reach, marker) AS repeated
    FROM tine.ends
), rest AS (
    SELECT ctid, reach, lag(reach, 1, 0) OVER (PARTITION BY side, field, type ORDER BY reach, marker) AS previous FROM judged WHERE repeated IS NOT TRUE
)
DELETE FROM tine.ends WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM judged WHERE repeated
    UNION ALL SELECT ctid FROM rest WHERE width_bucket(previous - 1, $1::int8[]) = width_bucket(reach, $1::int8[])))
