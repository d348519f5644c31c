-- The objects of kind $2 that the extensions $3 have in schema $1, of which role $4 has the owner's rights.
SELECT catalog, object, noun || (pg_identify_object(catalog, object, 0)).identity FROM (
    SELECT tableoid, oid, relowner, CASE relkind WHEN 'S' THEN 'SEQUENCE ' ELSE 'TABLE ' END FROM pg_class
    WHERE relnamespace = $1 AND (relkind = 'S' AND $2 = 'SEQUENCES' OR relkind IN ('r', 'p', 'v', 'm', 'f') AND $2 = 'TABLES')
    UNION ALL SELECT tableoid, oid, proowner, 'ROUTINE ' FROM pg_proc
    WHERE pronamespace = $1 AND $2 IN ('ROUTINES', CASE prokind WHEN 'p' THEN 'PROCEDURES' ELSE 'FUNCTIONS' END)) objects (catalog, object, owner, noun)
JOIN ONLY pg_depend ON (classid, objid, deptype) = (catalog, object, 'e') JOIN pg_extension e ON e.oid = refobjid
WHERE extname = ANY ($3::name[]) AND pg_has_role($4::name, owner, 'USAGE') ORDER BY object
