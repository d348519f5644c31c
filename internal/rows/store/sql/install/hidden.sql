-- Keeping the names of what only branches have out of main's catalogs, where a migration would take it for its own.

-- As schema.Hidden, but a name that is hidden already stays as it is.
CREATE OR REPLACE FUNCTION tine.hidden(name name) RETURNS name
LANGUAGE sql STABLE RETURN CASE
    WHEN starts_with(name, 'tine__') THEN name
    WHEN length(convert_to('tine__' || name, 'UTF8')) > 63 THEN 'tine__' || left(encode(sha256(convert_to(name, 'UTF8')), 'hex'), 32)
    ELSE 'tine__' || name END;
