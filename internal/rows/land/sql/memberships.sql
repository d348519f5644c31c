-- Begins a query with a role, and those that it has been made a member of. pg_has_role would count a superuser among the members of all.
WITH RECURSIVE memberships (role) AS (
    SELECT oid FROM pg_roles WHERE rolname = $1
    UNION SELECT roleid FROM memberships JOIN pg_auth_members ON member = role)
