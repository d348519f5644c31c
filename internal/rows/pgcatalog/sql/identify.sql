SELECT o.oid, o.catalog::oid, o.catalog::regclass::text, identity, coalesce(nspname, ''), coalesce(relname, proname, typname, ''),
    o.catalog = 'pg_extension'::regclass OR NOT tine.in_extension(o.catalog, o.oid) AND coalesce(
        relkind = 'f', lanname NOT IN ('sql', 'plpgsql'), typtype IN ('b', 'r', 'm') AND typelem = 0, false),
    coalesce(owner.name, ARRAY['', '']), coalesce(pg_get_function_identity_arguments(p.oid), '')
FROM (
    ({{template "objects.sql" .Schemas}})
    UNION SELECT tableoid, oid FROM pg_extension WHERE oid >= 16384
    UNION SELECT classid, objid FROM ONLY pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e' AND objid >= 16384
    {{- range $name, $_ := .Uncopied}}
    UNION SELECT tableoid, oid FROM {{$name}} WHERE oid >= 16384
    {{- end}}
) o (catalog, oid)
CROSS JOIN pg_identify_object(o.catalog, o.oid, 0)
LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (o.catalog, o.oid)
LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (o.catalog, o.oid)
LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (o.catalog, o.oid)
LEFT JOIN pg_language l ON l.oid = prolang
LEFT JOIN pg_namespace n ON n.oid = coalesce(relnamespace, pronamespace, typnamespace)
LEFT JOIN LATERAL ( -- the described object that it comes with
    WITH element AS (
        SELECT typnamespace, typname, typrelid FROM pg_type e WHERE e.oid = CASE o.catalog
            WHEN 'pg_type'::regclass THEN coalesce((SELECT oid FROM pg_type WHERE oid = t.typelem AND typarray = t.oid), t.oid)
            WHEN 'pg_constraint'::regclass THEN (SELECT contypid FROM pg_constraint WHERE oid = o.oid) END
    ), holder (relation) AS (
        SELECT coalesce((SELECT nullif(typrelid, 0) FROM element), CASE o.catalog
            WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = o.oid), o.oid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = o.oid)
            WHEN 'pg_trigger'::regclass THEN (SELECT coalesce((SELECT conrelid FROM pg_constraint WHERE oid = tgconstraint), tgrelid) FROM pg_trigger WHERE oid = o.oid)
            WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = o.oid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = o.oid)
            WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = o.oid)
            WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = o.oid) END)
    )
    SELECT ARRAY[(SELECT nspname FROM pg_namespace WHERE oid = home), name]::text[] FROM (
        SELECT r.relnamespace, r.relname FROM holder, pg_class r WHERE r.oid = coalesce(pg_partition_root(relation)::oid, relation)
        UNION ALL SELECT typnamespace, typname FROM element WHERE typrelid = 0
        UNION ALL SELECT p.pronamespace, p.proname WHERE p.oid IS NOT NULL
    ) found (home, name) LIMIT 1
) owner (name) ON true
WHERE identity IS NOT NULL -- or it has been dropped since the snapshot, as reclaim does to the copies of types
