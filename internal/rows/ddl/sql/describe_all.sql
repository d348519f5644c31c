-- Everything in a scratch database but its extensions' relations, as a schema.Catalog.
SELECT coalesce(jsonb_object_agg(kind || 's', descriptions), '{}') FROM (
    SELECT kind, jsonb_agg(tine.describe(kind, object) ORDER BY object) AS descriptions
    FROM tine.present WHERE tine.is_users(schema) AND NOT tine.in_extension('pg_class', object) GROUP BY kind
) kinds
