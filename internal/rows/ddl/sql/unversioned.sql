-- The user's objects that descriptions leave out, each with its kind, schema, name, arguments and the statement that makes it.
WITH clauses (object, list) AS (
    SELECT aggfnoid::oid, concat_ws(', ',
        'SFUNC = ' || aggtransfn, 'STYPE = ' || aggtranstype::regtype, 'INITCOND = ' || quote_literal(agginitval),
        'FINALFUNC = ' || nullif(aggfinalfn, 0)::regproc, CASE WHEN aggfinalextra THEN 'FINALFUNC_EXTRA' END,
        'FINALFUNC_MODIFY = ' || CASE aggfinalmodify WHEN 'r' THEN 'READ_ONLY' WHEN 's' THEN 'SHAREABLE' ELSE 'READ_WRITE' END,
        'COMBINEFUNC = ' || nullif(aggcombinefn, 0)::regproc,
        'MSFUNC = ' || nullif(aggmtransfn, 0)::regproc, 'MINVFUNC = ' || nullif(aggminvtransfn, 0)::regproc,
        'MSTYPE = ' || nullif(aggmtranstype, 0)::regtype, 'MFINALFUNC = ' || nullif(aggmfinalfn, 0)::regproc,
        CASE WHEN aggmfinalextra THEN 'MFINALFUNC_EXTRA' END, 'MINITCOND = ' || quote_literal(aggminitval),
        'SORTOP = ' || tine.operator(aggsortop), CASE aggkind WHEN 'h' THEN 'HYPOTHETICAL' END)
    FROM pg_aggregate WHERE aggfnoid::oid >= 16384
), found (kind, catalog, object, namespace, name, arguments, statement) AS (
    SELECT 'aggregate', pg_proc.tableoid, oid, pronamespace, proname, pg_get_function_identity_arguments(oid),
        format('CREATE AGGREGATE %s.%I(%s) (%s)', pronamespace::regnamespace, proname, coalesce(nullif(pg_get_function_arguments(oid), ''), '*'), list)
    FROM clauses JOIN pg_proc ON oid = object
    UNION ALL
    SELECT 'implicit', tableoid, oid, oprnamespace, oprname, '', format('CREATE OPERATOR %s.%s (%s)', oprnamespace::regnamespace, oprname,
        concat_ws(', ', 'FUNCTION = ' || oprcode, 'LEFTARG = ' || nullif(oprleft, 0)::regtype, 'RIGHTARG = ' || oprright::regtype))
    FROM pg_operator WHERE oid >= 16384
    UNION ALL
    SELECT 'implicit', tableoid, oid, NULL, '', '', format('CREATE CAST (%s AS %s) %s %s', castsource::regtype, casttarget::regtype,
        CASE castmethod WHEN 'f' THEN 'WITH FUNCTION ' || castfunc::regprocedure WHEN 'i' THEN 'WITH INOUT' ELSE 'WITHOUT FUNCTION' END,
        CASE castcontext WHEN 'a' THEN 'AS ASSIGNMENT' WHEN 'i' THEN 'AS IMPLICIT' END)
    FROM pg_cast WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_range WHERE (rngtypid, rngmultitypid) = (castsource, casttarget))
    UNION ALL
    SELECT 'named', t.tableoid, t.oid, typnamespace, typname, '', CASE t.oid
        WHEN rngtypid THEN format('CREATE TYPE %s AS RANGE (%s)', rngtypid::regtype, concat_ws(', ', 'SUBTYPE = ' || rngsubtype::regtype,
            'MULTIRANGE_TYPE_NAME = ' || rngmultitypid::regtype, 'COLLATION = ' || nullif(rngcollation, 0)::regcollation))
        ELSE format('SELECT NULL::%s', rngtypid::regtype) END -- a multirange comes with its range
    FROM pg_range JOIN pg_type t ON t.oid IN (rngtypid, rngmultitypid) WHERE rngtypid >= 16384
    UNION ALL
    SELECT 'named', d.tableoid, d.oid, dictnamespace, dictname, '', format('CREATE TEXT SEARCH DICTIONARY %s (%s)', d.oid::regdictionary,
        concat_ws(', ', format('TEMPLATE = %s.%I', tmplnamespace::regnamespace, tmplname), dictinitoption))
    FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate WHERE d.oid >= 16384
    UNION ALL
    SELECT 'named', c.tableoid, c.oid, cfgnamespace, cfgname, '',
        concat_ws('; ', format('CREATE TEXT SEARCH CONFIGURATION %s (PARSER = %s.%I)', c.oid::regconfig, prsnamespace::regnamespace, prsname), (
            SELECT string_agg(format('ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s', c.oid::regconfig, alias, array_to_string(dictionaries, ', ')), '; ')
            FROM ts_token_type(cfgparser), LATERAL (
                SELECT array_agg(mapdict::regdictionary ORDER BY mapseqno) FROM pg_ts_config_map WHERE mapcfg = c.oid AND maptokentype = tokid) m (dictionaries)
            WHERE dictionaries IS NOT NULL))
    FROM pg_ts_config c JOIN pg_ts_parser p ON p.oid = cfgparser WHERE c.oid >= 16384
    UNION ALL
    SELECT 'foreign', c.tableoid, c.oid, relnamespace, relname, '', format('CREATE FOREIGN TABLE %s (%s) SERVER tine_nowhere', c.oid::regclass, (
        SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod), CASE WHEN attnotnull THEN 'NOT NULL' END,
            CASE attgenerated WHEN '' THEN 'DEFAULT ' || pg_get_expr(adbin, adrelid) END), ', ' ORDER BY attnum)
        FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_foreign_table JOIN pg_class c ON c.oid = ftrelid WHERE NOT relispartition
)
(SELECT kind, coalesce(nspname, ''), name, arguments, statement FROM found LEFT JOIN pg_namespace n ON n.oid = namespace
 WHERE tine.is_users(nspname) IS NOT FALSE AND NOT tine.in_extension(catalog, object) ORDER BY object)
UNION ALL
SELECT 'member', nspname, relname, '', '' FROM pg_extension e
JOIN ONLY pg_depend ON refclassid = e.tableoid AND refobjid = e.oid AND deptype = 'e' AND classid = 'pg_class'::regclass
JOIN pg_class c ON c.oid = objid JOIN pg_namespace n ON n.oid = relnamespace
