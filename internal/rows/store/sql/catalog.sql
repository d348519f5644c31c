-- Main's schema in a snapshot, as a schema.Catalog.
WITH main AS (
    SELECT tine.digest(objects) AS generation, objects
    FROM coalesce((SELECT objects FROM tine.generations WHERE generation = $1), tine.main_objects(nullif($2::text, '')::pg_snapshot)) objects
), registered AS (
    INSERT INTO tine.generations (generation, branch, objects) SELECT generation, 1, objects FROM main ON CONFLICT DO NOTHING
)
SELECT jsonb_build_object('generation', generation) || tine.catalog(objects) FROM main
