-- Each name by which a statement reaches code of main's, as in stateful_code.sql, with a text that names what that code reaches in turn.
WITH functions AS (
    SELECT p.oid, proname::text, prosrc, prosqlbody FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid >= 16384 AND tine.is_users(nspname)
), relations AS (
    SELECT c.oid, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= 16384 AND tine.is_users(nspname)
), parts (class, object, name) AS (
    SELECT 'pg_proc'::regclass, oid, proname FROM functions
    UNION ALL SELECT w.tableoid, w.oid, relname FROM pg_rewrite w JOIN relations r ON r.oid = ev_class
    UNION ALL SELECT p.tableoid, p.oid, relname FROM pg_policy p JOIN relations r ON r.oid = polrelid
    UNION ALL SELECT t.tableoid, t.oid, '>' || relname FROM pg_trigger t JOIN relations r ON r.oid = tgrelid WHERE NOT tgisinternal
    UNION ALL SELECT d.tableoid, d.oid, '>' || relname FROM pg_attrdef d JOIN relations r ON r.oid = adrelid
    UNION ALL SELECT c.tableoid, c.oid, '>' || relname FROM pg_constraint c JOIN relations r ON r.oid = conrelid WHERE contype = 'c'
    UNION ALL SELECT tableoid, oid, '' FROM pg_constraint WHERE contypid <> 0
    UNION ALL SELECT tableoid, oid, '>' FROM pg_event_trigger
)
SELECT proname, prosrc FROM functions
UNION ALL SELECT name, quote_ident(proname) FROM parts JOIN pg_depend ON (classid, objid) = (class, object)
    JOIN functions f ON (refclassid, refobjid) = ('pg_proc'::regclass, f.oid)
UNION SELECT '', quote_ident(proname) FROM pg_depend JOIN functions f ON (refclassid, refobjid) = ('pg_proc'::regclass, f.oid)
    WHERE classid <> ALL ('{pg_proc,pg_rewrite,pg_policy,pg_trigger,pg_attrdef,pg_constraint,pg_event_trigger}'::regclass[])
UNION ALL SELECT name, quote_ident(relname) FROM parts JOIN pg_depend ON (classid, objid) = (class, object)
    JOIN relations r ON (refclassid, refobjid) = ('pg_class'::regclass, r.oid) WHERE name <> relname
UNION ALL SELECT writer.name, 'UPDATE ' || quote_ident(r.relname) FROM ( -- what may write any table that it names
        SELECT w.tableoid, w.oid, '>' || relname FROM pg_rewrite w JOIN relations r ON r.oid = ev_class
        UNION ALL SELECT 'pg_proc'::regclass, oid, proname FROM functions WHERE prosqlbody::text ~ ':resultRelation [1-9]') writer (class, object, name)
    JOIN pg_depend ON (classid, objid) = (class, object) JOIN relations r ON (refclassid, refobjid) = ('pg_class'::regclass, r.oid)
UNION ALL SELECT '>' || parent.relname, 'UPDATE ' || quote_ident(child.relname)
    FROM (SELECT inhparent, inhrelid FROM pg_inherits
          UNION SELECT confrelid, conrelid FROM pg_constraint WHERE contype = 'f' AND confupdtype::text || confdeltype::text ~ '[cnd]') pair (above, below)
    JOIN relations parent ON parent.oid = above JOIN relations child ON child.oid = below
