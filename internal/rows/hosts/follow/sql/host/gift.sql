-- The snapshot as of which this host has side tables $1, if their fields are $2; its last pull; and whether main has announced their writes since.
SELECT (CASE WHEN tine.covers(snapshot, had) THEN snapshot ELSE had END)::text, pulled::text, announced
FROM tine.copies LEFT JOIN tine.behind USING (id), tine.following, coalesce(since, pulled) had
WHERE id = $1 AND snapshot IS NOT NULL AND refused IS NULL AND tine.fields_copied(layout) = $2
