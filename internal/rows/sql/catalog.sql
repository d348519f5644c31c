-- The schema of a lineage, as a schema.Catalog.
SELECT jsonb_build_object('generation', tine.generation($1, $2::text[]::pg_snapshot[]))
    || coalesce(jsonb_object_agg(kind || 's', descriptions), '{}')
FROM (
    SELECT kind, jsonb_agg(description ORDER BY object) AS descriptions
    FROM tine.objects_of($1, $2::text[]::pg_snapshot[]) WHERE description IS NOT NULL GROUP BY kind
) kinds
