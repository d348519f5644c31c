-- Descriptions of the user's objects, in the JSON that package schema reads.
-- They are made with search_path set to pg_catalog, so that deparsed names are qualified.
-- Starting a large plan costs more than running it, so what few tables have is in a function of its own, behind a quick test.

CREATE OR REPLACE FUNCTION tine.is_users(schema name) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN schema !~ '^(pg_|tine_|tine$|information_schema$)';

CREATE OR REPLACE FUNCTION tine.in_extension(catalog regclass, object oid) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM ONLY pg_depend WHERE classid = catalog AND objid = object AND deptype = 'e');

-- Whether an object is an extension's own code. The owner of an extension may add its own functions and types to it, and go on changing them.
CREATE OR REPLACE FUNCTION tine.is_extensions_code(catalog regclass, object oid) RETURNS bool
LANGUAGE sql STABLE RETURN tine.in_extension(catalog, object) AND NOT EXISTS (SELECT FROM pg_roles WHERE NOT rolsuper AND oid = CASE catalog
    WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = object)
    WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type WHERE oid = object)
    WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = object) END);

-- Whether an index is one that a merge has built ahead of its verdict. Nothing may inherit it. See prepared.go in package land.
CREATE OR REPLACE FUNCTION tine.is_prepared(index name) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN index ~ '^tine_prepared_[0-9]{1,18}_[0-9a-f]{16}$';

-- Where pg_repack keeps the copy and the log of a table that it is rewriting. No branch has any part in that.
CREATE OR REPLACE FUNCTION tine.scaffolding() RETURNS oid
LANGUAGE sql STABLE RETURN (SELECT oid FROM pg_namespace WHERE nspname = 'repack' AND tine.in_extension(tableoid, oid));

CREATE OR REPLACE FUNCTION tine.name(namespace oid, name name) RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_build_object('schema', (pg_identify_object_as_address('pg_namespace'::regclass, namespace, 0)).object_names[1], 'name', name);

-- As obj_description, without its search for the catalog.
CREATE OR REPLACE FUNCTION tine.comment(catalog oid, object oid) RETURNS text
LANGUAGE sql STABLE STRICT RETURN (SELECT description FROM pg_description WHERE (objoid, classoid, objsubid) = (object, catalog, 0));

-- A field that most descriptions leave out.
CREATE OR REPLACE FUNCTION tine.given(key text, value jsonb) RETURNS jsonb
LANGUAGE sql STABLE RETURN CASE WHEN value NOT IN ('null', 'false') THEN jsonb_build_object(key, value) ELSE '{}' END;

CREATE OR REPLACE FUNCTION tine.relation_name(relation oid) RETURNS jsonb
LANGUAGE sql STABLE STRICT RETURN (SELECT tine.name(relnamespace, relname) FROM pg_class WHERE oid = relation);

CREATE OR REPLACE FUNCTION tine.column_names(relation oid, numbers int2[]) RETURNS name[]
LANGUAGE sql STABLE STRICT RETURN ARRAY(
    SELECT attname FROM unnest(numbers) WITH ORDINALITY k (number, position)
    JOIN pg_attribute ON attrelid = relation AND attnum = number ORDER BY position);

CREATE OR REPLACE FUNCTION tine.operator(operator oid) RETURNS text
LANGUAGE sql STABLE STRICT RETURN (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = operator);

CREATE OR REPLACE FUNCTION tine.equality(opclass oid) RETURNS oid
LANGUAGE sql STABLE STRICT RETURN (
    SELECT (SELECT amopopr FROM pg_amop WHERE (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3))
    FROM pg_opclass WHERE oid = opclass AND opcmethod = 403); -- btree

CREATE OR REPLACE FUNCTION tine.base_type(type oid, modifier int) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE typtype WHEN 'd' THEN tine.base_type(typbasetype, typtypmod) ELSE format_type(type, modifier) END
            FROM pg_type WHERE oid = type);
END $$;

-- Each place in a type's values, however deep, that holds a regclass or the like. It has SQL for the array of the OIDs there, given SQL for a value.
CREATE OR REPLACE FUNCTION tine.aliases_in(whole oid, value text) RETURNS TABLE (kind text, oids text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE parts (part, query) AS (
        SELECT whole, format('SELECT %s AS v', value) COLLATE "C"
        UNION ALL
        SELECT inside, format('SELECT %s AS v FROM (%s) tine_part', step, query) FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
            SELECT typbasetype, 'v' WHERE typtype = 'd'
            UNION ALL SELECT typelem, 'pg_catalog.unnest(v)' WHERE typtype = 'b' AND typsubscript = 'array_subscript_handler'::regproc
            UNION ALL SELECT atttypid, format('(v).%I', attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) steps (inside, step))
    SELECT part::regtype::text, format('ARRAY(SELECT v::pg_catalog.oid FROM (%s) tine_part)', query) FROM parts
    WHERE part = ANY ('{regclass,regtype,regproc,regprocedure,regnamespace,regoper,regoperator,regcollation,regconfig,regdictionary}'::regtype[])
$$;

-- Whether a table has rows on another server, of which no history can be kept. Tine then holds none of its rows, and branches refuse it.
CREATE OR REPLACE FUNCTION tine.has_foreign_rows(relation oid) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_foreign_table WHERE pg_partition_root(ftrelid) = pg_partition_root(relation));

-- The tables that hold the rows of a table.
CREATE OR REPLACE FUNCTION tine.leaves(relation oid) RETURNS oid[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = relation AND relkind = 'r'
    UNION SELECT relid FROM pg_partition_tree(relation) WHERE isleaf AND NOT (SELECT tine.has_foreign_rows(relation)));

-- The kind of object that a relation is described as, if any.
CREATE OR REPLACE FUNCTION tine.relation_kind(c pg_class) RETURNS text
LANGUAGE sql STABLE RETURN CASE
    WHEN c.relispartition THEN NULL
    WHEN c.relkind = 'S' THEN 'sequence'
    WHEN c.relkind IN ('v', 'm', 'f') THEN 'view'
    WHEN c.relkind NOT IN ('r', 'p') THEN NULL
    WHEN tine.in_extension('pg_class', c.oid) THEN 'view'
    ELSE 'table' END;

CREATE OR REPLACE VIEW tine.present (kind, object, schema) AS
    SELECT 'schema', oid, nspname FROM pg_namespace
    UNION ALL
    SELECT tine.relation_kind(c), c.oid, nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND NOT relispartition AND n.oid IS DISTINCT FROM (SELECT tine.scaffolding())
    UNION ALL
    SELECT 'function', p.oid, nspname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND NOT tine.in_extension('pg_proc', p.oid)
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'i')
    UNION ALL
    SELECT 'type', t.oid, nspname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
    WHERE t.oid >= 16384 AND (typtype IN ('e', 'd') OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
      AND NOT tine.in_extension('pg_type', t.oid) AND n.oid IS DISTINCT FROM (SELECT tine.scaffolding());

-- Whether an operator class compares a type as the type itself does, and so as the side tables' indexes do.
CREATE OR REPLACE FUNCTION tine.is_natural(opclass oid, type oid) RETURNS bool
LANGUAGE plpgsql STABLE AS $$
DECLARE
    base oid := (SELECT nullif(typbasetype, 0) FROM pg_type WHERE oid = type);
BEGIN
    IF (SELECT opcdefault AND opcintype = type AND opcmethod = 403 FROM pg_opclass WHERE oid = opclass) AND base IS NULL THEN
        RETURN true;
    ELSIF base IS NOT NULL OR type = 'varchar'::regtype THEN
        RETURN tine.is_natural(opclass, coalesce(base, 'text'::regtype));
    END IF;
    RETURN tine.equality(opclass) = (
        SELECT tine.equality(c.oid) FROM pg_opclass c JOIN pg_am a ON a.oid = opcmethod
        WHERE amname = 'btree' AND opcdefault AND opcintype IN (type, (SELECT opcintype FROM pg_opclass WHERE oid = opclass))
        ORDER BY opcintype = type DESC LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION tine.switch(event text, holder oid, enabled "char") RETURNS jsonb
LANGUAGE sql STABLE RETURN jsonb_strip_nulls(jsonb_build_object(
    'event', event, 'partition', (SELECT tine.relation_name(oid) FROM pg_class WHERE oid = holder AND relispartition), 'enabled', enabled));

-- The triggers behind a foreign key, in the tables that hold rows at either end.
CREATE OR REPLACE FUNCTION tine.key_triggers(key oid) RETURNS TABLE (event text, holder oid, name name, enabled "char")
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE copies (id) AS (SELECT key UNION ALL SELECT k.oid FROM copies JOIN pg_constraint k ON conparentid = id)
    SELECT CASE WHEN proname = 'RI_FKey_check_ins' THEN 'insert' WHEN proname = 'RI_FKey_check_upd' THEN 'update'
                WHEN proname ~ '_del$' THEN 'parent delete' ELSE 'parent update' END, tgrelid, tgname, tgenabled
    FROM copies JOIN pg_trigger ON tgconstraint = id JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid WHERE relkind = 'r'
$$;

-- What a relation says of its columns' values. A partition may say otherwise than its table.
CREATE OR REPLACE FUNCTION tine.column_rules(relation oid) RETURNS SETOF jsonb
LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('name', attname, 'not_null', attnotnull,
        'default', coalesce(pg_get_expr(adbin, relation), pg_get_expr(typdefaultbin, 0), quote_literal(typdefault) || '::' || atttypid::regtype),
        'domain_default', adbin IS NULL AND typdefault IS NOT NULL, 'generated', attgenerated, 'identity', attidentity)
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = relation AND adnum = attnum
    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attnum
$$;

-- The constraint behind a column's NOT NULL, which it has from PostgreSQL 18 on.
CREATE OR REPLACE FUNCTION tine.describe_not_null(relation oid, number int2) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN tine.given('required', (
        SELECT jsonb_build_object('name', conname) || tine.given('unproven', to_jsonb(NOT convalidated)) || tine.given('no_inherit', to_jsonb(connoinherit))
            || tine.given('comment', to_jsonb(tine.comment(tableoid, oid)))
        FROM pg_constraint WHERE conrelid = relation AND contype = 'n' AND conkey = ARRAY[number]));
END $$;

-- Whether a stored expression builds a row whose type has since changed under it. PostgreSQL then fails to run it, though its text parses anew.
CREATE OR REPLACE FUNCTION tine.builds_stale_row(expression pg_node_tree) RETURNS bool
LANGUAGE sql STABLE AS $$
    WITH tokens AS (
        SELECT m[1] AS token, m[2] AS type, n, sum((m[1] ^@ '{')::int - (m[1] = '}')::int) OVER (ORDER BY n) AS depth
        FROM regexp_matches(expression::text, '(\\.|\{\w+|\}|:(?:vartype|consttype|\w*resulttype|casetype|coalescetype|array_typeid|row_typeid) (\d+))', 'g') WITH ORDINALITY l (m, n)
    ), built AS (
        SELECT opening.n AS first, typed.n AS last, opening.depth, typed.type::oid FROM tokens opening, LATERAL (
            SELECT * FROM tokens WHERE n > opening.n AND depth = opening.depth AND token ^@ ':row_typeid' ORDER BY n LIMIT 1) typed
        WHERE opening.token = '{ROWEXPR'
    )
    SELECT EXISTS (
        SELECT FROM built JOIN pg_type t ON t.oid = built.type JOIN pg_attribute ON attrelid = typrelid AND NOT attisdropped, tokens field
        WHERE field.n BETWEEN first AND last AND field.depth = built.depth + 1 AND field.type::oid <> atttypid
          AND attnum = (SELECT count(*) FROM tokens WHERE n > first AND n < field.n AND depth = field.depth AND token ^@ '{'))
$$;

-- Why a branch cannot use a table or partition, if it cannot.
CREATE OR REPLACE FUNCTION tine.refused(relation oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND CASE WHEN strpos(conbin::text, '{ROWEXPR') > 0 THEN tine.builds_stale_row(conbin) END) THEN
        RETURN 'a check constraint that a change of a row type has broken';
    ELSIF NOT (SELECT relrowsecurity OR relispartition OR relhassubclass FROM pg_class WHERE oid = relation) THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT CASE
        WHEN relrowsecurity AND relforcerowsecurity THEN 'forced row security'
        WHEN tine.has_foreign_rows(relation) THEN 'a foreign partition'
        WHEN relispartition AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation) THEN 'rules'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attgenerated = 'v') AND EXISTS (
            WITH RECURSIVE below (child) AS (SELECT relation UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = child)
            SELECT FROM below, tine.column_rules(relation) own, tine.column_rules(child) other
            WHERE own ->> 'generated' = 'v' AND own -> 'name' = other -> 'name' AND own -> 'default' <> other -> 'default')
        THEN 'a virtual column that a child computes in another way' END
    FROM pg_class WHERE oid = relation);
END $$;

CREATE OR REPLACE FUNCTION tine.describe_triggers(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND NOT tgisinternal AND tgparentid = 0) THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT jsonb_agg(jsonb_build_object('name', tgname, 'function', tine.name(pronamespace, proname),
                   'enabled', tgenabled, 'comment', obj_description(t.oid, 'pg_trigger'), 'definition', pg_get_triggerdef(t.oid))
                   || tine.given('switches', (
                       SELECT jsonb_agg(tine.switch(NULL, relid, copy.tgenabled) ORDER BY level, relid) FROM pg_partition_tree(relation)
                       JOIN pg_trigger copy ON copy.tgrelid = relid AND copy.tgname = t.tgname AND copy.tgparentid <> 0 AND t.tgtype & 1 = 1
                       WHERE copy.tgenabled <> t.tgenabled)) ORDER BY tgname)
            FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid AND pronamespace IS DISTINCT FROM tine.scaffolding()
            WHERE tgrelid = relation AND NOT tgisinternal AND tgparentid = 0 AND tgname NOT IN ('tine_history', 'tine_truncate'));
END $$;

CREATE OR REPLACE FUNCTION tine.describe_checks(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_build_object('name', conname, 'expression', pg_get_expr(conbin, relation),
               'definition', pg_get_constraintdef(k.oid), 'comment', tine.comment(k.tableoid, k.oid)) ORDER BY conname)
        FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
        WHERE conrelid = relation AND contype = 'c' AND (conislocal OR NOT relispartition)
          AND to_jsonb(k) -> 'conenforced' IS DISTINCT FROM 'false');
END $$;

CREATE OR REPLACE FUNCTION tine.describe_foreign_keys(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_build_object(
            'name', conname, 'columns', tine.column_names(relation, conkey),
            'parent', tine.relation_name(confrelid), 'parent_columns', tine.column_names(confrelid, confkey),
            'operators', ARRAY(SELECT tine.operator(o) FROM unnest(conpfeqop) o),
            'on_update', confupdtype, 'on_delete', confdeltype, 'set_columns', tine.column_names(relation, confdelsetcols),
            'match_full', confmatchtype = 'f', 'deferrable', condeferrable, 'deferred', condeferred,
            'definition', pg_get_constraintdef(k.oid), 'comment', tine.comment(k.tableoid, k.oid))
            || tine.given('period', to_jsonb(k) -> 'conperiod')
            || tine.given('switches', (SELECT jsonb_agg(tine.switch(event, holder, enabled) ORDER BY holder, event) FROM tine.key_triggers(k.oid) WHERE enabled <> 'O'))
            ORDER BY k.oid)
        FROM pg_constraint k WHERE conrelid = relation AND contype = 'f' AND conparentid = 0
          AND to_jsonb(k) -> 'conenforced' IS DISTINCT FROM 'false');
END $$;

-- What a table or partition has that it does not take from a parent.
CREATE OR REPLACE FUNCTION tine.describe_parts(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    kinds CONSTANT "char"[] := ARRAY(SELECT contype FROM pg_constraint WHERE conrelid = relation);
BEGIN
    RETURN tine.relation_name(relation) || tine.given('refused', to_jsonb(tine.refused(relation))) || jsonb_build_object(
        'oid', relation::int8,
        'partition_by', pg_get_partkeydef(relation),
        'triggers', tine.describe_triggers(relation),
        'indexes', (
            SELECT jsonb_agg(jsonb_build_object(
                'name', c.relname, 'constraint', k.contype, 'unique', indisunique, 'nulls_not_distinct', indnullsnotdistinct,
                'deferrable', k.condeferrable, 'deferred', k.condeferred, 'method', amname,
                'predicate', pg_get_expr(indpred, relation), 'comment', tine.comment(k.tableoid, k.oid), 'index_comment', tine.comment(c.tableoid, c.oid),
                'definition', coalesce(pg_get_constraintdef(k.oid), pg_get_indexdef(indexrelid)),
                'keys', (
                    SELECT jsonb_agg(jsonb_build_object(
                        'column', (tine.column_names(relation, ARRAY[indkey[n - 1]]))[1],
                        'expression', pg_get_indexdef(indexrelid, n, false),
                        'collation', nullif(indcollation[n - 1], 0)::regcollation,
                        'operator', tine.operator(coalesce(k.conexclop[n], tine.equality(indclass[n - 1]))))
                        || tine.given('unhashable', CASE WHEN indkey[n - 1] = 0 AND (indisunique OR indisexclusion) THEN (
                            SELECT to_jsonb(NOT oprcanhash) FROM pg_operator
                            WHERE oid = coalesce(k.conexclop[n], tine.equality(indclass[n - 1])) AND oprname = '=') END)
                        || tine.given('as', (
                            SELECT to_jsonb(format_type(opcintype, -1)) FROM pg_opclass o JOIN pg_type t ON t.oid = opcintype, pg_attribute
                            WHERE o.oid = indclass[n - 1] AND indisunique AND amname = 'btree' AND typtype <> 'p'
                              AND (attrelid, attnum) = (CASE indkey[n - 1] WHEN 0 THEN indexrelid ELSE relation END, coalesce(nullif(indkey[n - 1], 0), n))
                              AND CASE WHEN atttypid = opcintype AND opcdefault THEN false ELSE tine.is_natural(o.oid, atttypid) IS NOT TRUE END)) ORDER BY n)
                    FROM generate_series(1, indnkeyatts) n)) ORDER BY indexrelid)
            FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
            LEFT JOIN pg_constraint k ON conrelid = relation AND conindid = indexrelid AND contype IN ('p', 'u', 'x')
            WHERE indrelid = relation AND indisvalid AND NOT tine.is_prepared(c.relname) AND NOT EXISTS (
                SELECT FROM pg_inherits JOIN pg_index parent ON parent.indexrelid = inhparent WHERE inhrelid = c.oid AND parent.indisvalid)),
        'checks', CASE WHEN 'c' = ANY (kinds) THEN tine.describe_checks(relation) END,
        'foreign_keys', CASE WHEN 'f' = ANY (kinds) THEN tine.describe_foreign_keys(relation) END);
END $$;

CREATE OR REPLACE FUNCTION tine.describe_trimmings(relation regclass) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (
        SELECT FROM pg_class WHERE oid = relation AND (relrowsecurity OR relforcerowsecurity OR relhasrules OR relkind = 'p' OR relreplident <> 'd')
        UNION ALL SELECT FROM pg_class WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE oid = relation) AND reloptions IS NOT NULL
        UNION ALL SELECT FROM pg_index WHERE indrelid = relation AND (indisclustered OR (SELECT reloptions FROM pg_class WHERE oid = indexrelid) IS NOT NULL)
        UNION ALL SELECT FROM pg_constraint WHERE conrelid = relation AND NOT convalidated
        UNION ALL SELECT FROM pg_statistic_ext WHERE stxrelid = relation
        UNION ALL SELECT FROM pg_policy WHERE polrelid = relation
        UNION ALL SELECT FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND (attstattarget <> -1 OR attcompression <> ''
            OR attoptions::text LIKE '%n_distinct%' OR attstorage <> (SELECT typstorage FROM pg_type WHERE oid = atttypid)))
    THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT jsonb_agg(statement ORDER BY statement) FROM (
        SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', relation) FROM pg_class WHERE oid = relation AND relrowsecurity
        UNION ALL
        SELECT format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', relation) FROM pg_class WHERE oid = relation AND relforcerowsecurity
        UNION ALL
        SELECT made FROM pg_statistic_ext, format('STATISTICS %s.%I', stxnamespace::regnamespace, stxname) name, unnest(ARRAY[pg_get_statisticsobjdef(oid),
            'ALTER ' || name || ' SET STATISTICS ' || nullif(stxstattarget, -1), 'COMMENT ON ' || name || ' IS ' || quote_literal(tine.comment(tableoid, oid))]) made
        WHERE stxrelid = relation AND made IS NOT NULL
        UNION ALL
        SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s', relation, conname, pg_get_constraintdef(oid))
        FROM pg_constraint k WHERE conrelid = relation AND conislocal AND conparentid = 0 AND to_jsonb(k) -> 'conenforced' = 'false'
        UNION ALL
        SELECT rtrim(pg_get_ruledef(oid), ';') FROM pg_rewrite WHERE ev_class = relation AND ev_type <> '1'
        UNION ALL
        SELECT format('ALTER TABLE ONLY %s %s %I', relation, clause, relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid,
            LATERAL (VALUES (indisclustered, 'CLUSTER ON'), (indisreplident, 'REPLICA IDENTITY USING INDEX')) marks (marked, clause)
        WHERE indrelid = relation AND marked
        UNION ALL
        SELECT format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation, CASE relreplident WHEN 'f' THEN 'FULL' ELSE 'NOTHING' END)
        FROM pg_class WHERE oid = relation AND relkind IN ('r', 'p') AND relreplident IN ('f', 'n')
        UNION ALL
        SELECT format('ALTER TABLE ONLY %s ALTER %I SET %s', relation, attname, clause) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid, unnest(ARRAY[
            'STATISTICS ' || nullif(attstattarget, -1), (SELECT '(' || string_agg(option, ', ') || ')' FROM unnest(attoptions) option WHERE option ^@ 'n_distinct'),
            'COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END,
            'STORAGE ' || CASE nullif(attstorage, typstorage) WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END]) clause
        WHERE attrelid = relation AND attnum > 0 AND clause IS NOT NULL AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = relation)
        UNION ALL
        SELECT format('ALTER TABLE ONLY %s SET (toast.%I = %L)', relation, option_name, option_value)
        FROM pg_class, pg_options_to_table(reloptions) WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE oid = relation AND relkind = 'r')
        UNION ALL -- a key's definition lacks the options of its index
        SELECT format('ALTER INDEX %s SET (%I = %L)', conindid::regclass, option_name, option_value)
        FROM pg_constraint JOIN pg_class i ON i.oid = conindid, pg_options_to_table(reloptions) WHERE conrelid = relation AND contype IN ('p', 'u') AND relkind = 'i'
        UNION ALL -- partitioned indexes that some partition still lacks
        SELECT string_agg(step, E';\n' ORDER BY attaches, indexrelid, step)
        FROM pg_partition_tree(relation) JOIN pg_index ON indrelid = relid AND NOT indisvalid AND NOT isleaf, LATERAL (
            SELECT false, coalesce((SELECT format('ALTER TABLE ONLY %s ADD CONSTRAINT %I %s', relid, conname, pg_get_constraintdef(oid))
                FROM pg_constraint WHERE conrelid = relid AND conindid = indexrelid AND contype <> 'f'), pg_get_indexdef(indexrelid))
            UNION ALL SELECT true, format('ALTER INDEX %s ATTACH PARTITION %s', inhparent::regclass, inhrelid::regclass) FROM pg_inherits WHERE inhparent = indexrelid
        ) steps (attaches, step) HAVING count(*) > 0
        UNION ALL
        SELECT concat_ws(' ', format('CREATE POLICY %I ON %s', polname, relation), CASE WHEN NOT polpermissive THEN 'AS RESTRICTIVE' END,
            'FOR', CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
            'TO ' || array_to_string(nullif(polroles, '{0}')::regrole[], ', '),
            'USING (' || pg_get_expr(polqual, relation) || ')', 'WITH CHECK (' || pg_get_expr(polwithcheck, relation) || ')')
        FROM pg_policy WHERE polrelid = relation
        UNION ALL
        SELECT format('COMMENT ON POLICY %I ON %s IS %L', polname, relation, comment)
        FROM pg_policy, tine.comment(tableoid, oid) comment WHERE polrelid = relation AND comment IS NOT NULL) trimmings (statement));
END $$;

-- The hash by which a table places a row, as a number from 0 to 2^64, in terms of built-in functions. It follows compute_partition_hash_value
-- and hash_combine64. NULL if a key is hashed in a way that another server would not repeat, or the text would be too long.
CREATE OR REPLACE FUNCTION tine.partition_hash(relation oid, OUT keys text, OUT hash text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    k record;
BEGIN
    hash := '0::int8';
    FOR k IN SELECT coalesce(quote_ident(attname), pg_get_expr(partexprs, relation)) AS key,
            opcdefault AND typtype <> 'p' AND partnatts <= 4 AND coalesce(attcollation = partcollation[n], partnatts = 1 AND partcollation[n] IN (0, 100)) AS plain
        FROM pg_partitioned_table CROSS JOIN generate_series(0, partnatts - 1) n JOIN pg_opclass o ON o.oid = partclass[n] JOIN pg_type t ON t.oid = opcintype
        LEFT JOIN pg_attribute ON attrelid = relation AND attnum = partattrs[n]
        WHERE partrelid = relation ORDER BY n
    LOOP
        keys := concat_ws(', ', keys, k.key);
        hash := CASE WHEN k.plain AND hash IS NOT NULL THEN format(
            '(%1$s # CASE num_nulls(%2$s) WHEN 0 THEN (mod(hash_record_extended(ROW(%2$s), 8816678312871386365)::numeric + 5305509591434766563'
            ' + (%1$s << 54) + ((%1$s >> 7) & 144115188075855871) + 46116860184273879040, 18446744073709551616) - 9223372036854775808)::int8 ELSE 0::int8 END)', hash, k.key) END;
    END LOOP;
    hash := 'mod(' || hash || '::numeric + 18446744073709551616, 18446744073709551616)';
END $$;

-- PostgreSQL's own text names a table that is partitioned by hash by its OID, which means nothing on a row host, or once main has dropped it.
CREATE OR REPLACE FUNCTION tine.partition_constraint(partition oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    definition text := pg_get_partition_constraintdef(partition);
    bound text[];
BEGIN
    FOR bound IN SELECT regexp_matches(definition, 'satisfies_hash_partition\(''(\d+)''::oid, (\d+), (\d+), ', 'g') LOOP
        SELECT coalesce(replace(definition, format('satisfies_hash_partition(%L::oid, %s, %s, %s)', bound[1], bound[2], bound[3], keys),
            '(mod(' || hash || ', ' || bound[2] || ') = ' || bound[3] || ')'), definition) INTO definition FROM tine.partition_hash(bound[1]::oid);
    END LOOP;
    RETURN definition;
END $$;

CREATE OR REPLACE FUNCTION tine.describe_partitions(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(tine.describe_parts(relid) || jsonb_build_object(
            'parent', tine.relation_name(parentrelid), 'bound', pg_get_expr(p.relpartbound, relid),
            'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
            'constraint', tine.partition_constraint(relid))
            || tine.given('comment', to_jsonb(obj_description(relid, 'pg_class'))) || tine.given('options', to_jsonb(p.reloptions))
            || tine.given('own', (
                SELECT jsonb_agg(own || CASE WHEN whole.attnotnull THEN '{}' ELSE tine.describe_not_null(relid, a.attnum) END ORDER BY a.attnum)
                FROM tine.column_rules(relid) own JOIN pg_attribute a ON (a.attrelid, a.attname) = (relid, (own ->> 'name')::name)
                JOIN pg_attribute whole ON (whole.attrelid, whole.attname) = (relation, a.attname)
                WHERE own NOT IN (SELECT tine.column_rules(relation)))) ORDER BY level, p.oid)
        FROM pg_partition_tree(relation) JOIN pg_class p ON p.oid = relid WHERE level > 0);
END $$;

CREATE OR REPLACE FUNCTION tine.describe_table(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    key_columns int2[];
    key_classes oid[];
BEGIN
    SELECT (indkey::int2[])[0:indnkeyatts - 1], (indclass::oid[])[0:indnkeyatts - 1] INTO key_columns, key_classes
    FROM pg_index WHERE indrelid = relation AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
      AND NOT EXISTS (
        SELECT FROM generate_series(0, indnkeyatts - 1) n JOIN pg_attribute ON attrelid = relation AND attnum = indkey[n]
        WHERE NOT attnotnull OR attcollation <> indcollation[n] OR tine.is_natural(indclass[n], atttypid) IS NOT TRUE
           OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated))
    ORDER BY indisprimary DESC, indexrelid LIMIT 1;

    RETURN (SELECT tine.describe_parts(relation) || jsonb_build_object(
        'key', tine.column_names(relation, key_columns),
        'row_security', relrowsecurity, 'unlogged', relpersistence = 'u', 'options', reloptions,
        'has_rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation),
        'inherits', (SELECT jsonb_agg(tine.relation_name(inhparent) ORDER BY inhseqno) FROM pg_inherits WHERE inhrelid = relation),
        'inherited', relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = relation),
        'trimmings', tine.describe_trimmings(relation::regclass),
        'dropped', (SELECT jsonb_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attrelid = relation AND attisdropped),
        'columns', (
            SELECT coalesce(jsonb_agg(jsonb_build_object(
                'name', attname, 'field', 'c' || attnum,
                'type', format_type(atttypid, atttypmod), 'stored', tine.base_type(atttypid, atttypmod),
                'collation', nullif(attcollation, 0)::regcollation,
                'equal', tine.operator(tine.equality(key_classes[array_position(key_columns, attnum)])),
                'comment', col_description(relation, attnum),
                'sequence', tine.relation_name(coalesce( -- an identity may still own the sequence from when it was a serial
                    CASE WHEN attidentity <> '' THEN (SELECT objid FROM pg_depend WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, relation, attnum)
                        AND classid = 'pg_class'::regclass AND deptype = 'i' AND objid IN (SELECT seqrelid FROM pg_sequence)) END,
                    pg_get_serial_sequence(relation::regclass::text, attname)::regclass::oid)::regclass)
            ) || rules || tine.describe_not_null(relation, attnum) ORDER BY attnum), '[]')
            FROM tine.column_rules(relation) rules JOIN pg_attribute ON attname = (rules ->> 'name')::name
            WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped),
        'partitions', CASE relkind WHEN 'p' THEN tine.describe_partitions(relation) END)
    FROM pg_class WHERE oid = relation);
END $$;

CREATE OR REPLACE FUNCTION tine.describe_kind(kind text, object oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    CASE kind
    WHEN 'table' THEN
        RETURN tine.describe_table(object);
    WHEN 'schema' THEN
        RETURN (SELECT jsonb_build_object('oid', object::int8, 'name', nspname) FROM pg_namespace WHERE oid = object);
    WHEN 'view' THEN
        RETURN (SELECT tine.relation_name(object) || jsonb_build_object(
            'oid', object::int8, 'kind', relkind, 'options', reloptions, 'triggers', tine.describe_triggers(object),
            'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = object AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
            'has_rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = object AND ev_type <> '1'),
            'layout', CASE relkind WHEN 'm' THEN tine.describe_table(object) END,
            'definition', rtrim(pg_get_viewdef(object), ';'))
            || tine.given('comments', (SELECT jsonb_object_agg(attname, description) FROM pg_attribute JOIN pg_description d
                ON (classoid, objoid, objsubid) = ('pg_class'::regclass, attrelid, attnum) WHERE attrelid = object))
            || tine.given('trimmings', CASE relkind WHEN 'v' THEN tine.describe_trimmings(object::regclass) END)
            || tine.given('references', (
                SELECT jsonb_agg(jsonb_build_object('table', coalesce(pg_partition_root(confrelid)::oid, confrelid)::int8,
                    'fields', ARRAY(SELECT 'c' || attnum FROM pg_attribute WHERE attrelid = coalesce(pg_partition_root(confrelid)::oid, confrelid)
                                    AND attname = ANY (tine.column_names(confrelid, confkey)) ORDER BY attnum)) ORDER BY k.oid)
                FROM pg_constraint k WHERE conrelid = object AND contype = 'f' AND conparentid = 0))
            || tine.given('defaults', (SELECT jsonb_agg(c) FROM tine.column_rules(object) c WHERE relkind = 'v' AND c -> 'default' <> 'null'))
        FROM pg_class WHERE oid = object);
    WHEN 'function' THEN
        RETURN (SELECT tine.name(pronamespace, proname) || jsonb_build_object(
            'oid', object::int8, 'kind', prokind, 'arguments', pg_get_function_identity_arguments(object),
            'result', pg_get_function_result(object), 'language', lanname, 'volatility', provolatile, 'security_definer', prosecdef,
            'definition', CASE WHEN prokind <> 'a' THEN pg_get_functiondef(object) END)
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = object);
    WHEN 'sequence' THEN
        RETURN (SELECT tine.relation_name(object) || jsonb_build_object(
            'oid', object::int8, 'type', seqtypid::regtype,
            'options', format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s',
                seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END),
            'owner_table', tine.relation_name(refobjid), 'identity', deptype = 'i',
            'owner_column', (tine.column_names(refobjid, ARRAY[refobjsubid::int2]))[1])
            || tine.given('unlogged', (SELECT to_jsonb(relpersistence = 'u') FROM pg_class WHERE oid = object))
        FROM pg_sequence LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = object
             AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')
        WHERE seqrelid = object);
    WHEN 'type' THEN
        RETURN (SELECT tine.name(typnamespace, typname) || jsonb_build_object(
            'oid', object::int8, 'kind', typtype, 'labels', labels,
            'domain', CASE typtype WHEN 'd' THEN jsonb_build_object('not_null', typnotnull, 'default', pg_get_expr(typdefaultbin, 0), 'checks', (
                SELECT jsonb_agg(jsonb_build_object('name', conname, 'expression', pg_get_expr(conbin, 0), 'definition', pg_get_constraintdef(k.oid)) ORDER BY conname)
                FROM pg_constraint k WHERE contypid = object AND contype = 'c')) || tine.given('not_null_name', to_jsonb(not_null_name)) END,
            'definition', CASE typtype
                WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', object::regtype,
                    (SELECT string_agg(quote_literal(label), ', ') FROM unnest(labels) label))
                WHEN 'd' THEN concat_ws(' ', 'CREATE DOMAIN', object::regtype, format_type(typbasetype, typtypmod),
                    'COLLATE ' || nullif(typcollation, 0)::regcollation, 'DEFAULT ' || pg_get_expr(typdefaultbin, 0),
                    'CONSTRAINT ' || quote_ident(not_null_name), CASE WHEN typnotnull THEN 'NOT NULL' END,
                    (SELECT string_agg(format('CONSTRAINT %I %s', conname, replace(pg_get_constraintdef(k.oid), ') NOT VALID', ')')), ' ' ORDER BY conname)
                     FROM pg_constraint k WHERE contypid = object AND contype = 'c'))
                ELSE format('CREATE TYPE %s AS (%s)', object::regtype,
                    (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
                        'COLLATE ' || nullif(attcollation, field.typcollation)::regcollation), ', ' ORDER BY attnum)
                     FROM pg_attribute JOIN pg_type field ON field.oid = atttypid WHERE attrelid = pg_type.typrelid AND attnum > 0 AND NOT attisdropped))
                END)
        FROM pg_type, LATERAL (SELECT array_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = object) e (labels),
            LATERAL (SELECT min(conname::text) FROM pg_constraint WHERE contypid = object AND contype = 'n' AND conname <> typname || '_not_null') n (not_null_name)
        WHERE oid = object);
    END CASE;
END $$;

CREATE OR REPLACE FUNCTION tine.describe(kind text, object oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC
SET extra_float_digits = 3 SET standard_conforming_strings = on SET quote_all_identifiers = off SET bytea_output = hex
SET lc_monetary = 'C' SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN tine.describe_kind(kind, object) || jsonb_build_object('comment',
        obj_description(object, CASE kind WHEN 'function' THEN 'pg_proc' WHEN 'type' THEN 'pg_type' WHEN 'schema' THEN 'pg_namespace' ELSE 'pg_class' END::name));
END $$;

CREATE OR REPLACE FUNCTION tine.define_cast(c pg_cast) RETURNS text
LANGUAGE sql STABLE RETURN format('CREATE CAST (%s AS %s) %s %s', c.castsource::regtype, c.casttarget::regtype,
    CASE c.castmethod WHEN 'f' THEN 'WITH FUNCTION ' || c.castfunc::regprocedure WHEN 'i' THEN 'WITH INOUT' ELSE 'WITHOUT FUNCTION' END,
    CASE c.castcontext WHEN 'i' THEN 'AS IMPLICIT' WHEN 'a' THEN 'AS ASSIGNMENT' END);

-- The user's objects that no description defines, since all branches use main's, with the statements that make them elsewhere.
CREATE OR REPLACE FUNCTION tine.unversioned() RETURNS TABLE (catalog oid, object oid, home oid, name name, definition text)
LANGUAGE sql STABLE AS $$
    SELECT t.tableoid, t.oid, typnamespace, typname, CASE WHEN rngcanonical = 0 THEN format(
        'CREATE TYPE %s AS RANGE (subtype = %s, subtype_opclass = %s.%I, multirange_type_name = %s%s)', t.oid::regtype, rngsubtype::regtype,
        opcnamespace::regnamespace, opcname, rngmultitypid::regtype, ', collation = ' || nullif(rngcollation, 0)::regcollation) END
    FROM pg_range JOIN pg_type t ON t.oid = rngtypid JOIN pg_opclass o ON o.oid = rngsubopc WHERE t.oid >= 16384
    UNION ALL
    SELECT p.tableoid, p.oid, pronamespace, proname, format('CREATE AGGREGATE %s.%I (%s) (%s)', pronamespace::regnamespace, proname,
        coalesce(nullif(pg_get_function_arguments(p.oid), ''), '*'), concat_ws(', ',
            'sfunc = ' || aggtransfn, 'stype = ' || aggtranstype::regtype, 'initcond = ' || quote_literal(agginitval),
            'finalfunc = ' || nullif(aggfinalfn, 0)::regproc, CASE WHEN aggfinalextra THEN 'finalfunc_extra' END,
            'finalfunc_modify = ' || CASE aggfinalmodify WHEN 'r' THEN 'read_only' WHEN 's' THEN 'shareable' ELSE 'read_write' END,
            CASE WHEN aggkind = 'h' THEN 'hypothetical' END))
    FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid WHERE aggfnoid::oid >= 16384
    UNION ALL
    SELECT tableoid, oid, oprnamespace, oprname, format('CREATE OPERATOR %s.%s (%s)', oprnamespace::regnamespace, oprname, concat_ws(', ',
        'function = ' || oprcode, 'leftarg = ' || nullif(oprleft, 0)::regtype, 'rightarg = ' || oprright::regtype))
    FROM pg_operator WHERE oid >= 16384 AND oprcode <> 0
    UNION ALL
    SELECT tableoid, oid, 11, '', tine.define_cast(k)
    FROM pg_cast k WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
        WHERE t.oid IN (castsource, casttarget) AND NOT tine.is_users(nspname) AND nspname <> 'pg_catalog')
    UNION ALL
    SELECT d.tableoid, d.oid, dictnamespace, dictname, format('CREATE TEXT SEARCH DICTIONARY %s (template = %s.%I%s)',
        d.oid::regdictionary, tmplnamespace::regnamespace, tmplname, ', ' || dictinitoption)
    FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate WHERE d.oid >= 16384
    UNION ALL
    SELECT c.tableoid, c.oid, cfgnamespace, cfgname, format('CREATE TEXT SEARCH CONFIGURATION %s (parser = %s.%I)', c.oid::regconfig, prsnamespace::regnamespace, prsname)
        || coalesce((SELECT string_agg(format('; ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s', c.oid::regconfig, alias, dictionaries), '' ORDER BY tokid)
            FROM ts_token_type(cfgparser), LATERAL (SELECT string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno)
                FROM pg_ts_config_map WHERE mapcfg = c.oid AND maptokentype = tokid) m (dictionaries) WHERE dictionaries IS NOT NULL), '')
    FROM pg_ts_config c JOIN pg_ts_parser p ON p.oid = cfgparser WHERE c.oid >= 16384
$$;
