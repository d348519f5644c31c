-- The default privileges of schema $1, each as a branch.DefaultPrivilege.
SELECT pg_get_userbyid(defaclrole)::text, CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' ELSE 'TYPES' END,
    privilege_type, CASE grantee WHEN 0 THEN '' ELSE pg_get_userbyid(grantee)::text END, is_grantable
FROM pg_default_acl, aclexplode(nullif(defaclacl, '{}')) WHERE defaclnamespace = $1 ORDER BY 1, 2, 3, 4
