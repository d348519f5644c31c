-- The user's schema, one line for each fact.
WITH schemas AS (SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^(pg_|tine|information_schema)'),
relations AS (SELECT c.oid, nspname || '.' || relname AS name, relkind, reloptions FROM pg_class c JOIN schemas n ON n.oid = relnamespace)
SELECT concat_ws(' ', 'schema', nspname, obj_description(oid, 'pg_namespace')) FROM schemas
UNION ALL
SELECT concat_ws(' ', 'relation', name, relkind, reloptions, obj_description(oid, 'pg_class')) FROM relations
UNION ALL
SELECT concat_ws(' ', 'column', name, rank() OVER (PARTITION BY name order by attnum), attname, format_type(atttypid, atttypmod),
                 attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid), col_description(attrelid, attnum))
FROM relations r JOIN pg_attribute ON attrelid = r.oid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'v')
UNION ALL
SELECT concat_ws(' ', 'constraint', name, conname, pg_get_constraintdef(k.oid), obj_description(k.oid, 'pg_constraint'))
FROM relations r JOIN pg_constraint k ON conrelid = r.oid
WHERE contype <> 'n' OR conislocal
UNION ALL
SELECT pg_get_indexdef(indexrelid) FROM relations r JOIN pg_index ON indrelid = r.oid
UNION ALL
SELECT concat_ws(' ', pg_get_triggerdef(g.oid), obj_description(g.oid, 'pg_trigger')) FROM relations r JOIN pg_trigger g ON tgrelid = r.oid WHERE NOT tgisinternal AND tgname !~ '^tine_'
UNION ALL
SELECT concat_ws(' ', 'view', name, pg_get_viewdef(oid)) FROM relations WHERE relkind IN ('v', 'm')
UNION ALL
SELECT pg_get_functiondef(p.oid) FROM pg_proc p JOIN schemas n ON n.oid = pronamespace WHERE prokind IN ('f', 'p')
UNION ALL
SELECT concat_ws(' ', 'domain', typname, typnotnull, typdefault, conname, pg_get_constraintdef(k.oid))
FROM pg_type t JOIN schemas n ON n.oid = typnamespace LEFT JOIN pg_constraint k ON contypid = t.oid WHERE typtype = 'd'
UNION ALL
SELECT concat_ws(' ', 'enum', nspname, typname, string_agg(enumlabel, ',' order by enumsortorder))
FROM pg_type t JOIN schemas n ON n.oid = typnamespace JOIN pg_enum ON enumtypid = t.oid GROUP BY nspname, typname
