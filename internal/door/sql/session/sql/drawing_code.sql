-- The names by which a read may come to use a sequence without calling a function itself: of views, and of tables with policies.
-- The empty name stands for an operator, a cast or a domain. Any function of the user's that is not immutable counts, as when it is called by name.
WITH RECURSIVE builtin (pattern) AS (
    SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc WHERE proname IN ('nextval', 'currval', 'lastval', 'setval')
), relations AS MATERIALIZED (
    SELECT c.oid, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v') AND tine.is_users(nspname)
), functions AS MATERIALIZED (
    SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND provolatile <> 'i' AND lanname NOT IN ('c', 'internal') AND tine.is_users(nspname)
), parts (class, part, relation, tree) AS MATERIALIZED (
    SELECT w.tableoid, w.oid, ev_class, ev_action::text FROM pg_rewrite w WHERE ev_class = ANY (ARRAY(SELECT oid FROM relations))
    UNION ALL SELECT tableoid, oid, polrelid, polqual::text FROM pg_policy WHERE polrelid = ANY (ARRAY(SELECT oid FROM relations))
    UNION ALL SELECT tableoid, oid, 0, conbin::text FROM pg_constraint WHERE contypid >= 16384
    UNION ALL SELECT tableoid, oid, 0, '' FROM pg_operator WHERE oprcode::oid IN (TABLE functions)
    UNION ALL SELECT tableoid, oid, 0, '' FROM pg_cast WHERE castfunc IN (TABLE functions)
), drawing (relation) AS (
    SELECT relation FROM parts, builtin WHERE tree ~ pattern OR EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (class, part, 'pg_proc'::regclass) AND refobjid IN (TABLE functions))
    UNION
    SELECT parts.relation FROM drawing JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, drawing.relation) JOIN parts ON (class, part) = (classid, objid)
)
SELECT ARRAY(SELECT coalesce(relname, '') FROM drawing LEFT JOIN relations ON oid = relation)
