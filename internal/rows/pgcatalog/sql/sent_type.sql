{{- /* The type that a column has in a row of a generated view: its own, or the base type of its domain, given the copy's pg_type.
The view is asked only whether it has kept the column's own, since it may be a later generation's. */ -}}
LATERAL (
    WITH RECURSIVE bases (id, depth) AS (
        SELECT atttypid, 0
        UNION ALL
        SELECT (SELECT typbasetype FROM ({{.}}) kind WHERE oid OPERATOR(pg_catalog.=) id), depth OPERATOR(pg_catalog.+) 1 FROM bases
        WHERE id OPERATOR(pg_catalog.<>) 0 AND NOT EXISTS (
            SELECT FROM pg_catalog.pg_attribute sent WHERE sent.attrelid OPERATOR(pg_catalog.=) (SELECT typrelid FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) tine_row)
                AND sent.attname OPERATOR(pg_catalog.=) copied.attname AND sent.atttypid OPERATOR(pg_catalog.=) id))
    SELECT id AS tine_sent FROM bases WHERE id OPERATOR(pg_catalog.<>) 0 ORDER BY depth DESC LIMIT 1) sent
