-- Open migrations of main that have begun to use an object.
--
-- A description spells the names of what it uses, and side tables are made of its types. Whoever renames or changes one of those
-- brings its users in step, but no catalog shows a use that is yet to be committed, and PostgreSQL locks next to nothing for one.
-- So the newcomer shares an advisory lock on the object before it describes anything, and the changer takes that whole before it looks.

CREATE OR REPLACE FUNCTION tine.use_lock(object oid) RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine use', object::int8);

-- Shares the lock of all that this transaction has made some objects, or their parts, depend on, and of the schemas of those.
-- It needs none for what it has made itself, nor for a table, which PostgreSQL has locked.
CREATE OR REPLACE FUNCTION tine.announce_uses(objects oid[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(tine.use_lock(used)) FROM (
        WITH wholes AS (
            SELECT catalog::oid, object FROM unnest(objects) object, unnest('{pg_class, pg_type, pg_proc}'::regclass[]) catalog
        ), parts AS (
            TABLE wholes
            UNION SELECT part.* FROM wholes, LATERAL (
                SELECT classid, objid FROM ONLY pg_depend WHERE (refclassid, refobjid) = (catalog, object) AND deptype IN ('a', 'i') OFFSET 0) part
        ), uses AS (
            SELECT DISTINCT used.* FROM parts, LATERAL (
                SELECT refclassid, refobjid FROM ONLY pg_depend
                WHERE (classid, objid) = (catalog, object) AND CASE WHEN deptype = 'n' THEN tine.wrote(xmin) END OFFSET 0) used (catalog, object)
        )
        SELECT object FROM uses WHERE catalog = 'pg_namespace'::regclass
        UNION
        SELECT unnest(ARRAY[home, CASE WHEN catalog <> 'pg_class'::regclass OR EXISTS (SELECT FROM pg_sequence WHERE seqrelid = object) THEN object END])
        FROM uses, LATERAL (
            SELECT refobjid FROM ONLY pg_depend
            WHERE (classid, objid) = (catalog, coalesce((SELECT nullif(typelem, 0) FROM pg_type t WHERE (t.tableoid, t.oid) = (catalog, object)), object))
              AND CASE WHEN refclassid IN ('pg_namespace'::regclass, 'pg_class'::regclass) THEN NOT tine.wrote(xmin) END OFFSET 0) homes (home) -- a row type's is its table
        ORDER BY 1
    ) every (used) WHERE used IS NOT NULL;
    PERFORM pg_relation_size('pg_catalog.pg_replication_origin'); -- a new lock brings news of the catalogs
END $$;

-- Waits for the newcomers to some objects, and to the types that contain them, and keeps others out. Each that commits may have made another such type.
CREATE OR REPLACE FUNCTION tine.exclude_newcomers(objects oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    locked oid[] := '{}';
    wanted oid[];
BEGIN
    LOOP
        wanted := tine.with_containers(objects, objects);
        EXIT WHEN locked @> wanted;
        PERFORM pg_advisory_xact_lock(tine.use_lock(object)) FROM unnest(wanted) object;
        locked := wanted;
    END LOOP;
    PERFORM pg_relation_size('pg_catalog.pg_replication_origin');
END $$;
