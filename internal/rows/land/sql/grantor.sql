-- The role as which to change the rights on object $2 of catalog $1: its owner, or role $3 if that has the owner's rights.
-- A relation's is its owner, unless that cannot name it. If $4 it is given away, for which an ordinary member may have a right that the owner lacks.
SELECT CASE WHEN pg_has_role($3::name, owner, 'USAGE') AND NOT names THEN $3 ELSE pg_get_userbyid(owner) END::text FROM (
    SELECT relowner, has_schema_privilege(relowner, relnamespace, 'USAGE') AND (NOT $4 OR (SELECT rolsuper FROM pg_roles WHERE rolname = $3))
    FROM pg_class WHERE (tableoid, oid) = ($1::oid, $2::oid)
    UNION ALL SELECT proowner, false FROM pg_proc WHERE (tableoid, oid) = ($1, $2)
    UNION ALL SELECT typowner, false FROM pg_type WHERE (tableoid, oid) = ($1, $2)
    UNION ALL SELECT nspowner, false FROM pg_namespace WHERE (tableoid, oid) = ($1, $2)) o (owner, names)
