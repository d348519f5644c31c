-- What main has now that no branch's description holds, and so no export. $1 is the branch's snapshot of main.
WITH users AS (
    SELECT oid FROM pg_namespace WHERE tine.is_users(nspname)
), relations AS (
    SELECT c.*, format('%s.%I', relnamespace::regnamespace, relname) AS name FROM pg_class c
    WHERE relkind IN ('r', 'p', 'm') AND relnamespace IN (TABLE users) AND NOT tine.in_extension(c.tableoid, c.oid)
), columns AS (
    SELECT a.*, r.name, relispartition FROM relations r JOIN pg_attribute a ON attrelid = r.oid WHERE attnum > 0 AND NOT attisdropped
)
SELECT format('EVENT TRIGGER %I', evtname) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid
WHERE pronamespace IN (TABLE users) AND NOT tine.in_extension(e.tableoid, e.oid)
UNION ALL
SELECT format('STATISTICS %s.%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext WHERE stxrelid IN (SELECT oid FROM relations)
UNION ALL
SELECT format('RULE %I ON %s', rulename, ev_class::regclass) FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
WHERE ev_type <> '1' AND relnamespace IN (TABLE users) AND NOT tine.in_extension(c.tableoid, c.oid)
UNION ALL
SELECT format('PUBLICATION %I', pubname) FROM pg_publication
UNION ALL
SELECT format('CONSTRAINT %I ON %s, which is NOT ENFORCED', conname, name) FROM pg_constraint k JOIN relations r ON r.oid = conrelid
WHERE to_jsonb(k) -> 'conenforced' = 'false' AND conislocal AND conparentid = 0
UNION ALL
SELECT format('%s of %s', what, name) FROM relations r, LATERAL (VALUES
    ('REPLICA IDENTITY', relreplident <> 'd'),
    ('OF ' || format_type(reloftype, NULL), reloftype <> 0),
    ('UNLOGGED', relispartition AND relpersistence = 'u'),
    ('TABLESPACE', reltablespace <> 0),
    ('CLUSTER ON', EXISTS (SELECT FROM pg_index WHERE indrelid = r.oid AND indisclustered)),
    ('the order of the columns', relispartition AND ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
        <> ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = pg_partition_root(r.oid) AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
) parts (what, present) WHERE present
UNION ALL
SELECT format('%s of %s.%I', what, name, attname) FROM columns JOIN pg_type t ON t.oid = atttypid, LATERAL (VALUES
    ('STORAGE', attstorage <> typstorage), ('COMPRESSION', attcompression <> ''), ('SET STATISTICS', attstattarget >= 0), ('the options', attoptions::text LIKE '%n_distinct%'),
    ('the comment', relispartition AND col_description(attrelid, attnum) IS NOT NULL)
) parts (what, present) WHERE present
UNION ALL
SELECT format('the commutator, negator and other hints of OPERATOR %s', o.oid::regoperator) FROM pg_operator o
WHERE oprnamespace IN (TABLE users) AND oprcode <> 0 AND NOT tine.in_extension(o.tableoid, o.oid)
  AND (oprcom <> 0 OR oprnegate <> 0 OR oprrest <> 0 OR oprjoin <> 0 OR oprcanhash OR oprcanmerge)
UNION ALL
SELECT format('the moving, combining and sorting parts of AGGREGATE %s', p.oid::regprocedure) FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid
WHERE pronamespace IN (TABLE users) AND NOT tine.in_extension(p.tableoid, p.oid) AND (aggmtransfn <> 0 OR aggcombinefn <> 0 OR aggsortop <> 0)
UNION ALL
SELECT format('PARALLEL of AGGREGATE %s', p.oid::regprocedure) FROM pg_proc p
WHERE prokind = 'a' AND proparallel <> 'u' AND pronamespace IN (TABLE users) AND NOT tine.in_extension(p.tableoid, p.oid)
UNION ALL
SELECT format('%s INDEX %s.%I', what, i.relnamespace::regnamespace, i.relname)
FROM relations r JOIN pg_index ON indrelid = r.oid JOIN pg_class i ON i.oid = indexrelid, LATERAL (VALUES
    ('the options of', i.reloptions IS NOT NULL AND EXISTS (SELECT FROM pg_constraint WHERE conindid = i.oid AND contype IN ('p', 'u'))),
    ('the unfinished', i.relkind = 'I' AND NOT indisvalid)
) parts (what, present) WHERE present
UNION ALL
SELECT format('the comment on %s %s', o.type, o.identity) FROM pg_description d, pg_identify_object(classoid, objoid, objsubid) o
WHERE objoid >= 16384 AND (classoid, objoid) IN (
    SELECT tableoid, oid FROM pg_constraint WHERE contypid <> 0 AND connamespace IN (TABLE users) AND NOT tine.in_extension('pg_type'::regclass, contypid)
    UNION ALL SELECT tableoid, oid FROM pg_class WHERE relkind = 'c' AND relnamespace IN (TABLE users) AND NOT tine.in_extension('pg_type'::regclass, reltype)
    UNION ALL SELECT tableoid, oid FROM pg_collation WHERE collnamespace IN (TABLE users) AND NOT tine.in_extension(tableoid, oid)
    UNION ALL SELECT tableoid, oid FROM pg_proc WHERE prokind = 'a' AND pronamespace IN (TABLE users) AND NOT tine.in_extension(tableoid, oid))
UNION ALL
SELECT format('OPERATOR CLASS %s.%I', opcnamespace::regnamespace, opcname) FROM pg_opclass c
WHERE opcnamespace IN (TABLE users) AND NOT tine.in_extension(c.tableoid, c.oid) AND NOT EXISTS (
    SELECT FROM tine.objects WHERE (kind, object) = ('shared', c.oid::int8) AND description ? 'made' AND tine.current_in(nullif($1::text, '')::pg_snapshot, from_xid, to_xid))
UNION ALL
SELECT format('CONVERSION %s.%I', connamespace::regnamespace, conname) FROM pg_conversion c WHERE connamespace IN (TABLE users) AND NOT tine.in_extension(c.tableoid, c.oid)
UNION ALL
SELECT format('SERVER %I', srvname) FROM pg_foreign_server s WHERE NOT tine.in_extension(s.tableoid, s.oid)
UNION ALL
SELECT format('base TYPE %s.%I', typnamespace::regnamespace, typname) FROM pg_type t
WHERE typtype = 'b' AND typinput <> 'array_in'::regproc AND typnamespace IN (TABLE users) AND NOT tine.in_extension(t.tableoid, t.oid)
ORDER BY 1
