-- What each row of the catalogs refers to, by name, so that one which refers to an object that is gone shows.
WITH relations AS (SELECT oid, relname, relhastriggers OR oid NOT IN (SELECT tgrelid FROM pg_trigger) AS flagged, reltype FROM pg_class WHERE relnamespace = 'public'::regnamespace)
SELECT concat_ws(' ', relname, flagged, (SELECT typname FROM pg_type WHERE oid = reltype), obj_description(oid, 'pg_class')) FROM relations
UNION ALL
SELECT concat_ws(' ', relname, attname, attnum, format_type(atttypid, atttypmod), (SELECT typname FROM pg_type WHERE oid = atttypid))
FROM relations r JOIN pg_attribute ON attrelid = r.oid WHERE attnum > 0 AND NOT attisdropped
UNION ALL
SELECT concat_ws(' ', r.relname, conname, pg_get_constraintdef(k.oid), confkey, parent.relname, i.relname, (SELECT count(*) FROM pg_trigger WHERE tgconstraint = k.oid))
FROM relations r JOIN pg_constraint k ON conrelid = r.oid LEFT JOIN relations parent ON parent.oid = confrelid LEFT JOIN relations i ON i.oid = conindid
UNION ALL
SELECT concat_ws(' ', relname, tgname, proname) FROM relations r JOIN pg_trigger ON tgrelid = r.oid LEFT JOIN pg_proc p ON p.oid = tgfoid WHERE NOT tgisinternal
UNION ALL
SELECT concat_ws(' ', relname, pg_get_viewdef(oid)) FROM relations
UNION ALL
SELECT concat_ws(' ', oid::regproc, pg_get_function_arguments(oid)) FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND proname ^@ 'weigh'
ORDER BY 1
