-- What the server has besides the objects of a branch's catalog, in the JSON that server.go reads.
WITH members AS (
    SELECT classid, objid, extname FROM ONLY pg_depend LEFT JOIN pg_extension e ON e.oid = refobjid AND deptype = 'e'
    WHERE deptype IN ('e', 'i') AND classid IN ('pg_proc'::regclass, 'pg_type'::regclass) AND objid >= 16384 AND (deptype = 'e' OR classid = 'pg_proc'::regclass)
), attributes AS NOT MATERIALIZED (
    SELECT attrelid, jsonb_agg(jsonb_build_object('Name', attname, 'Type', atttypid::int8) ORDER BY attnum) AS columns
    FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped GROUP BY attrelid
), domains AS NOT MATERIALIZED (
    SELECT t.oid, json_build_object('Schema', home.nspname, 'Name', d.typname, 'Array', d.oid <> t.oid) AS domain
    FROM pg_type t JOIN pg_type d ON d.oid IN (t.oid, t.typelem) JOIN pg_namespace home ON home.oid = d.typnamespace WHERE d.typtype = 'd'
), ordering AS (
    SELECT amopopr FROM pg_amop WHERE amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')
)
SELECT json_build_object(
    'User', session_user,
    'Version', current_setting('server_version_num')::int,
    'Callers', ARRAY[0, tine_run.callers(1), tine_run.callers(2), tine_run.callers(3)],
    'SearchPath', coalesce(
        (SELECT substr(setting, 13) FROM pg_db_role_setting, unnest(setconfig) setting
         WHERE setting ^@ 'search_path=' AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
           AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'),
    'Types', (
        SELECT json_agg(json_build_object('OID', t.oid::int8, 'Schema', nspname, 'Name', typname, 'Kind', typtype, 'Category', typcategory,
            'Preferred', typispreferred, 'Array', typarray::int8, 'Base', typbasetype::int8,
            'Ordered', EXISTS (SELECT FROM pg_opclass WHERE opcintype = t.oid AND opcdefault AND opcmethod = 403),
            'Fields', CASE WHEN typrelid <> 0 THEN (SELECT columns FROM attributes WHERE attrelid = typrelid) END))
        FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
        WHERE (t.oid < 16384 OR t.oid IN (SELECT objid FROM members WHERE classid = 'pg_type'::regclass))
          AND NOT (typelem <> 0 AND EXISTS (SELECT FROM pg_type e WHERE e.oid = t.typelem AND e.typarray = t.oid))),
    'Relations', (
        SELECT json_object_agg(relname, nspname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname IN ('pg_catalog', 'information_schema') AND relkind IN ('r', 'v') AND (nspname = 'pg_catalog') = (relname ^@ 'pg_')),
    'Functions', (
        SELECT json_agg(json_build_object('OID', p.oid::int8, 'Schema', nspname, 'Name', proname, 'Kind', prokind,
            'ArgTypes', proargtypes::oid[]::int8[], 'Defaults', pronargdefaults, 'VariadicType', provariadic::int8, 'ResultType', prorettype::int8,
            'Set', proretset, 'Volatility', provolatile, 'Definer', prosecdef, 'Leakproof', proleakproof, 'Language', lanname,
            'Library', regexp_replace(probin, '^.*/|\.so$', '', 'g'), 'Symbol', CASE WHEN lanname IN ('c', 'internal') THEN prosrc END,
            'Operator', CASE WHEN nspname ^@ 'tine_lent_' THEN obj_description(p.oid, 'pg_proc') END,
            'Extension', extname, 'Users', p.oid >= 16384 AND objid IS NULL,
            'Source', CASE WHEN p.oid >= 16384 AND objid IS NULL AND lanname IN ('sql', 'plpgsql') THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc) END,
            'Domains', CASE WHEN 16384 <= ANY (proargtypes) THEN (SELECT json_object_agg(oid, domain) FROM domains WHERE oid = ANY (proargtypes)) END,
            'OutTypes', CASE WHEN proargmodes IS NOT NULL THEN (
                SELECT json_agg(json_build_object('Name', name, 'Type', type::int8))
                FROM unnest(proargnames, proallargtypes, proargmodes) a (name, type, mode) WHERE mode IN ('o', 'b', 't')) END,
            'SupportOIDs', CASE WHEN prokind = 'a' AND p.oid >= 16384 THEN (
                SELECT array_remove(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[], 0)::int8[]
                FROM pg_aggregate WHERE aggfnoid = p.oid) END))
        FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
        LEFT JOIN members ON classid = 'pg_proc'::regclass AND objid = p.oid
        WHERE p.oid < 16384 OR objid IS NOT NULL OR nspname ^@ 'tine_lent_' OR p.oid IN ({{template "uncopied"}})),
    'Operators', (
        SELECT json_agg(json_build_object('Schema', nspname, 'Name', oprname, 'Left', oprleft::int8, 'Right', oprright::int8, 'Function', oprcode::oid::int8,
            'Orders', o.oid IN (TABLE ordering) OR oprnegate IN (TABLE ordering),
            'Domains', CASE WHEN o.oid >= 16384 THEN (SELECT json_object_agg(oid, domain) FROM domains WHERE oid IN (oprleft, oprright)) END))
        FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace WHERE oprcode <> 0),
    'Casts', (
        SELECT json_agg(json_build_object('Source', castsource::int8, 'Target', casttarget::int8, 'Function', castfunc::int8,
            'Implicit', castcontext = 'i', 'Binary', castmethod = 'b'))
        FROM pg_cast WHERE castsource <> casttarget))
