-- How PostgreSQL would run a query, with the b-trees that its plan names. See outline.go.
-- It is only advice, so there is none where it would have to fail or wait. It keeps no lock, since it takes them in no fixed order.
DROP FUNCTION IF EXISTS tine_run.outline(text, bool);
CREATE OR REPLACE FUNCTION tine_run.outline(query text, by_index bool, merges bool DEFAULT true) RETURNS jsonb
LANGUAGE plpgsql SET lock_timeout = '100ms' SET client_min_messages = error SET max_parallel_workers_per_gather = 0
SET enable_indexscan = on SET enable_nestloop = on SET enable_hashjoin = on AS $$
DECLARE
    plan jsonb;
BEGIN
    BEGIN
        PERFORM pg_catalog.set_config(name, (NOT by_index)::pg_catalog.text, true)
        FROM pg_catalog.unnest('{enable_seqscan,enable_bitmapscan,enable_sort}'::pg_catalog.text[]) name;
        PERFORM pg_catalog.set_config('enable_mergejoin', merges::pg_catalog.text, true);
        EXECUTE pg_catalog.concat('EXPLAIN (VERBOSE, FORMAT JSON) ', query) INTO plan;
        RAISE 'undone';
    EXCEPTION WHEN OTHERS THEN
    END;
    RETURN tine_run.with_indexes(plan);
END $$;

-- Whether a type's values surely have an order. That of a composite depends on its fields, so it counts as having none.
CREATE OR REPLACE FUNCTION tine_run.sorts(type oid) RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT CASE WHEN typtype = 'd' THEN tine_run.sorts(typbasetype)
        WHEN typsubscript = 'array_subscript_handler'::regproc THEN tine_run.sorts(typelem)
        ELSE typtype IN ('e', 'r', 'm') OR type IN ('varchar'::regtype, 'cidr'::regtype) OR EXISTS (
            SELECT FROM pg_opclass WHERE opcintype = type AND opcdefault AND opcmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')) END
        FROM pg_type WHERE oid = type);
END $$;

-- An index's keys end before the first that is not a column in its usual order. Its columns include those that its predicate tests.
CREATE OR REPLACE FUNCTION tine_run.with_indexes(plan jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN jsonb_build_object('plan', plan #> '{0,Plan}', 'indexes', (
        SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', relname, 'keys', (
            SELECT jsonb_agg(jsonb_build_object('descending', indoption[n] & 1 = 1, 'nullsFirst', indoption[n] & 2 = 2, 'column', (
                SELECT attname FROM pg_attribute, pg_opclass o
                WHERE (attrelid, attnum, attcollation) = (indrelid, indkey[n], indcollation[n]) AND o.oid = indclass[n] AND opcdefault)) ORDER BY n)
            FROM generate_series(0, indnkeyatts - 1) n), 'columns', (
            SELECT jsonb_agg(jsonb_build_object('name', attname, 'sorts', tine_run.sorts(atttypid)) ORDER BY attnum)
            FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
            WHERE (classid, objid, refobjid) = ('pg_class'::regclass, indexrelid, indrelid))))
        FROM pg_class c JOIN pg_index ON indexrelid = c.oid JOIN pg_namespace s ON s.oid = relnamespace
        WHERE relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
          AND relname = ANY (ARRAY(SELECT (name #>> '{}')::name FROM jsonb_path_query(plan, 'strict $.**."Index Name"', '{}', true) name))));
END $$;

-- The same for one of Tine's own connections, under a search path. The branch role owns it.
CREATE OR REPLACE FUNCTION tine_run.outline_as_branch(query text, by_index bool, path text) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', nullif(path, ''), 'pg_temp'), true);
    RETURN tine_run.outline(query, by_index, NOT by_index);
END $$;
