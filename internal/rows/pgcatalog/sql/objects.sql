{{- /* The objects in the schemas that the condition picks, bar the indexes that a merge has prepared. A scratch database has no tine.is_prepared. */ -}}
WITH spaces AS (SELECT tableoid, oid FROM pg_namespace WHERE {{.}}),
relations AS (SELECT tableoid, oid FROM pg_class WHERE relnamespace IN (SELECT oid FROM spaces)
    AND NOT (relkind = 'i' AND relname ~ '^tine_prepared_[0-9]{1,18}_[0-9a-f]{16}$')),
types AS (SELECT tableoid, oid FROM pg_type WHERE typnamespace IN (SELECT oid FROM spaces))
TABLE spaces
UNION ALL TABLE relations
UNION ALL TABLE types
UNION ALL SELECT tableoid, oid FROM pg_proc WHERE pronamespace IN (SELECT oid FROM spaces)
UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE connamespace IN (SELECT oid FROM spaces)
UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxnamespace IN (SELECT oid FROM spaces)
UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM relations)
UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations)
UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid IN (SELECT oid FROM relations)
UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relations) AND tgname NOT IN ('tine_history', 'tine_truncate')
