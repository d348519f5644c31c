-- What PostgreSQL's functions answer about the objects in $1, whose catalogs are in $2, under the search path of the moment.
-- On a row host, relations have main's OIDs and the rest the host's, so no two catalogs share a question that both can be asked.
WITH RECURSIVE known (oid, catalog) AS (SELECT * FROM unnest($1::oid[], $2::regclass[])),
styles (pretty) AS (VALUES (false), (true)),
relations AS (SELECT pg_class.* FROM pg_class JOIN (SELECT oid FROM known WHERE catalog = 'pg_class'::regclass) own USING (oid)),
-- A branch cannot write these, and a scratch database cannot be asked about them.
remote (oid) AS (
    SELECT ftrelid FROM pg_foreign_table
    UNION SELECT ev_class FROM remote JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = remote.oid
    JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid
),
functions AS (SELECT pg_proc.* FROM pg_proc JOIN (SELECT oid FROM known WHERE catalog = 'pg_proc'::regclass) own USING (oid)),
expressions (tree, relation) AS (
    SELECT adbin, adrelid FROM pg_attrdef JOIN (SELECT oid FROM known WHERE catalog = 'pg_attrdef'::regclass) own USING (oid)
    UNION ALL SELECT conbin, conrelid FROM pg_constraint JOIN (SELECT oid FROM known WHERE catalog = 'pg_constraint'::regclass) own USING (oid)
    UNION ALL SELECT indexprs, indrelid FROM pg_index JOIN known ON oid = indexrelid AND catalog = 'pg_class'::regclass
    UNION ALL SELECT indpred, indrelid FROM pg_index JOIN known ON oid = indexrelid AND catalog = 'pg_class'::regclass
),
facts (catalog, object, question, answer) AS (
    SELECT 'pg_class', oid, question, answer FROM relations, LATERAL (VALUES
        ('name', oid::regclass::text),
        ('visible', pg_table_is_visible(oid)::text),
        ('partition key', pg_get_partkeydef(oid)),
        ('partition constraint', CASE WHEN relispartition AND relkind IN ('r', 'p') THEN pg_get_partition_constraintdef(oid) END),
        ('updatable false', CASE WHEN oid IN (TABLE remote) THEN '0' WHEN relkind NOT IN ('i', 'I') THEN pg_relation_is_updatable(oid, false)::text END),
        ('updatable true', CASE WHEN oid IN (TABLE remote) THEN '0' WHEN relkind NOT IN ('i', 'I') THEN pg_relation_is_updatable(oid, true)::text END)) f (question, answer)
    UNION ALL
    SELECT 'pg_class', oid, 'definition ' || pretty, pg_get_viewdef(oid, pretty) FROM relations, styles WHERE relkind IN ('v', 'm')
    UNION ALL
    SELECT 'pg_class', oid, 'updatable ' || attnum || ' ' || pretty, CASE WHEN oid IN (TABLE remote) THEN 'false' ELSE pg_column_is_updatable(oid, attnum, pretty)::text END
    FROM relations JOIN pg_attribute ON attrelid = oid, styles WHERE relkind IN ('v', 'f')
    UNION ALL
    SELECT 'pg_class', oid, 'definition ' || n || ' ' || pretty, pg_get_indexdef(oid, n, pretty)
    FROM relations, generate_series(0, relnatts) n, styles WHERE relkind IN ('i', 'I')
    UNION ALL
    SELECT 'pg_class', oid, 'sequence ' || attname, pg_get_serial_sequence(format('%s.%I', relnamespace::regnamespace, relname), attname)
    FROM relations JOIN pg_attribute ON attrelid = oid WHERE relkind IN ('r', 'p') AND NOT attisdropped AND attnum > 0 AND EXISTS (
        SELECT FROM pg_depend WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass))
    UNION ALL
    SELECT 'pg_constraint', oid, 'definition ' || pretty, pg_get_constraintdef(oid, pretty) FROM pg_constraint JOIN (SELECT oid FROM known WHERE catalog = 'pg_constraint'::regclass) own USING (oid), styles
    UNION ALL
    SELECT 'pg_trigger', oid, 'definition ' || pretty, pg_get_triggerdef(oid, pretty) FROM pg_trigger JOIN (SELECT oid FROM known WHERE catalog = 'pg_trigger'::regclass) own USING (oid), styles
    UNION ALL
    SELECT 'pg_rewrite', oid, 'definition ' || pretty, pg_get_ruledef(oid, pretty) FROM pg_rewrite JOIN (SELECT oid FROM known WHERE catalog = 'pg_rewrite'::regclass) own USING (oid), styles
    UNION ALL
    SELECT 'pg_statistic_ext', oid, question, answer FROM pg_statistic_ext JOIN (SELECT oid FROM known WHERE catalog = 'pg_statistic_ext'::regclass) own USING (oid), LATERAL (VALUES
        ('definition', pg_get_statisticsobjdef(oid)), ('columns', pg_get_statisticsobjdef_columns(oid))) f (question, answer)
    UNION ALL
    SELECT 'pg_proc', oid, question, answer FROM functions, LATERAL (VALUES
        ('function name', oid::regproc::text),
        ('signature', oid::regprocedure::text),
        ('function visible', pg_function_is_visible(oid)::text),
        ('definition', CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END),
        ('arguments', pg_get_function_arguments(oid)),
        ('identity', pg_get_function_identity_arguments(oid)),
        ('result', pg_get_function_result(oid)),
        ('body', pg_get_function_sqlbody(oid))) f (question, answer)
    UNION ALL
    SELECT 'pg_proc', oid, 'default ' || n, pg_get_function_arg_default(oid, n)
    FROM functions, generate_series(1, coalesce(cardinality(proallargtypes), pronargs)) n WHERE pronargdefaults > 0
    UNION ALL
    SELECT 'pg_type', oid, question, answer FROM pg_type JOIN (SELECT oid FROM known WHERE catalog = 'pg_type'::regclass) own USING (oid), LATERAL (VALUES
        ('type name', oid::regtype::text), ('type visible', pg_type_is_visible(oid)::text)) f (question, answer)
    UNION ALL
    SELECT 'pg_namespace', oid, 'schema name', oid::regnamespace::text FROM pg_namespace JOIN (SELECT oid FROM known WHERE catalog = 'pg_namespace'::regclass) own USING (oid)
    UNION ALL
    SELECT 'pg_namespace', 0, 'schemas', current_schemas(false)::text
    UNION ALL
    SELECT 'pg_class', relation, 'pretty ' || md5(pg_get_expr(tree, relation)), pg_get_expr(tree, relation, true) FROM expressions
)
SELECT DISTINCT object, question COLLATE "C", answer COLLATE "C", catalog FROM facts WHERE answer IS NOT NULL
