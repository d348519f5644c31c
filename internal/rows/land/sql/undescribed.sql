-- What the relations $1 have that no description holds: their places in publications, and a partition's policies and the like.
SELECT c.oid, (
    SELECT jsonb_object_agg(pubname, concat(
        (SELECT ' (' || string_agg(quote_ident(name), ', ') || ')' FROM unnest(tine.column_names(c.oid, prattrs::int2[])) name),
        ' WHERE (' || pg_get_expr(prqual, c.oid) || ')'))
    FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = c.oid),
    CASE WHEN relispartition AND relkind IN ('r', 'p') THEN tine.describe('table', c.oid) -> 'trimmings' END
FROM pg_class c WHERE c.oid = ANY ($1)
