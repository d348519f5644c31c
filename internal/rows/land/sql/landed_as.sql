-- Main's OIDs for partition $1, from any description that it has kept. See schema.Origin.
SELECT DISTINCT landed FROM tine.objects, coalesce(
    (description #>> ARRAY['origin', 'partitions', $1::int8::text])::oid,
    CASE WHEN description -> 'partitions' @> jsonb_build_array(jsonb_build_object('oid', $1::int8)) THEN $1::int8::oid END) landed
WHERE kind = 'table' AND landed IS NOT NULL
