-- The privileges with which an object of noun $3 begins, if role $1 makes it in schema $2. First come those for all schemas, and then those that this one adds.
WITH defaults AS (
    SELECT r.oid AS maker, kind, d.* FROM pg_roles r
    CROSS JOIN CAST(CASE $3::text WHEN 'TABLE' THEN 'r' WHEN 'SEQUENCE' THEN 'S' WHEN 'ROUTINE' THEN 'f' WHEN 'TYPE' THEN 'T' ELSE 'n' END AS "char") kind
    LEFT JOIN pg_default_acl d ON (defaclrole, defaclobjtype) = (r.oid, kind) WHERE rolname = $1)
SELECT coalesce((SELECT defaclacl FROM defaults WHERE defaclnamespace = 0), acldefault(translate(kind::text, 'S', 's')::"char", maker))::text[],
    (SELECT defaclacl::text[] FROM defaults JOIN pg_namespace n ON n.oid = defaclnamespace WHERE nspname = $2)
FROM defaults LIMIT 1
