-- The other side tables that branches $2 have made for the table of side tables $1, which may have been named $3 or $4. Only their keys are described.
SELECT jsonb_build_object('id', earlier.id, 'private', true, 'columns', jsonb_agg(c ORDER BY place), 'key', jsonb_agg(c -> 'name' ORDER BY place))
FROM tine.tables latest, tine.tables earlier, jsonb_array_elements(earlier.columns) c, array_position(earlier.key, c ->> 'field') place
WHERE latest.id = $1 AND earlier.id <> $1 AND earlier.branch = ANY ($2) AND (tine.is_same_table(latest, earlier) OR earlier.name IN ($3, $4))
  AND place IS NOT NULL AND tine.holds_keys(latest, earlier)
GROUP BY earlier.id ORDER BY earlier.id
