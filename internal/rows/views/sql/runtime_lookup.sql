-- The checks that a function's copy makes on entry. See sought.go in package rewrite.

-- Those of some schemas that a search path has, in its order, or NULL.
CREATE OR REPLACE FUNCTION tine_run.path_among(path text, login text, schemas text[]) RETURNS text[]
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    part text[];
    home text;
    homes text[];
BEGIN
    FOR part IN SELECT regexp_matches(path, '"((?:[^"]|"")*)"|([^",[:space:]]+)', 'g') LOOP
        home := coalesce(replace(part[1], '""', '"'), lower(part[2] COLLATE "C"));
        home := CASE home WHEN '$user' THEN login ELSE home END;
        IF home = ANY (schemas) AND array_position(homes, home) IS NULL THEN
            homes := homes || home;
        END IF;
    END LOOP;
    RETURN homes;
END $$;

-- Fails unless the path gives each name the meaning that it had.
CREATE OR REPLACE FUNCTION tine_run.same_path(login text, meanings jsonb, path text DEFAULT current_setting('search_path')) RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m record;
    homes text[];
BEGIN
    FOR m IN SELECT * FROM jsonb_to_recordset(meanings) AS given (name text, homes text[], "found" text[], every bool, spare bool) LOOP
        homes := coalesce(tine_run.path_among(path, login, m.homes), '{}');
        IF (CASE WHEN m.every THEN homes ELSE homes[:1] END) <> m.found AND NOT (m.spare AND homes = '{}') THEN
            RAISE 'running a function under a later search path that changes what % means is not supported in a branch',
                coalesce(quote_ident(nullif(m.name, '')), 'a regclass or the like') USING ERRCODE = 'TN004',
                HINT = 'Give the function a SET search_path, or its names their schemas. Or, before the path changes, run SET CONSTRAINTS ALL IMMEDIATE; or afterwards, make a temporary view or trigger again.';
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- Whether a temporary relation's query, triggers, defaults or checks use generated objects, which were made for the role that defined it.
CREATE OR REPLACE FUNCTION tine_run.holds_translation(relation oid) RETURNS bool
LANGUAGE sql STABLE RETURN EXISTS (
    SELECT FROM pg_depend part JOIN pg_depend used USING (classid, objid)
    WHERE (part.refclassid, part.refobjid) = ('pg_class'::regclass, relation) AND part.deptype IN ('a', 'i')
      AND (starts_with((pg_identify_object(used.refclassid, used.refobjid, 0)).schema, 'tine_g_')
           OR used.refclassid = 'pg_proc'::regclass AND used.refobjid IN (SELECT oid FROM pg_proc WHERE oid = used.refobjid AND pronamespace = pg_my_temp_schema())));

-- Fails unless temporary relations hide just the names that they did, and those that will be used may be.
-- outdated are the relations whose view or trigger was made for an earlier schema. They come first among the translations, even as jsonb prints those.
CREATE OR REPLACE FUNCTION tine_run.same_temporary(needs jsonb,
    outdated jsonb DEFAULT CASE WHEN starts_with(tine_run.recall('tine.translations'), '{"outdated"') THEN tine_run.recall('tine.translations')::jsonb -> 'outdated' END,
    path text DEFAULT current_setting('search_path')) RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    n record;
    written regclass[];
    emptied regclass[];
BEGIN
    FOR n IN SELECT * FROM jsonb_to_recordset(needs -> 'names') AS given (name text, home text, hidden bool) LOOP
        IF coalesce(n.hidden, false) <> (to_regclass('pg_temp.' || quote_ident(n.name)) IS NOT NULL
            AND tine_run.path_among(path, needs ->> 'login', ARRAY[n.home, 'pg_temp']) IS DISTINCT FROM ARRAY[n.home, 'pg_temp']) THEN
            RAISE 'running a function after a temporary table has changed what % means is not supported in a branch', quote_ident(n.name) USING ERRCODE = 'TN004',
                HINT = 'Give the name its schema. Or, before that table comes or goes, run SET CONSTRAINTS ALL IMMEDIATE; or afterwards, make a temporary view or trigger again.';
        END IF;
    END LOOP;
    IF outdated IS NOT NULL OR needs ? 'bound' THEN -- a view passes a use on to what it reads, and a table a write to its partitions and referrers
        FOR n IN WITH RECURSIVE used (id, writes) AS (
            SELECT to_regclass('pg_temp.' || quote_ident(name))::oid, how <> 'read'
            FROM unnest('{read,written,emptied}'::text[]) how, jsonb_array_elements_text(needs -> how) name
            UNION
            SELECT next, writes FROM used, LATERAL (
                SELECT d.refobjid FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_rewrite'::regclass, r.oid, 'pg_class'::regclass) WHERE r.ev_class = id
                UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = id
                UNION SELECT inhparent FROM pg_inherits WHERE inhrelid = id
                UNION SELECT conrelid FROM pg_constraint WHERE confrelid = id AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd'))) below (next))
        SELECT id, relname::text FROM used JOIN pg_class c ON c.oid = id WHERE relnamespace = pg_my_temp_schema() AND (writes OR relkind = 'v') LOOP
            IF outdated ? n.relname THEN
                RAISE 'using a temporary view or trigger of % after the schema has changed under it is not supported in a branch', n.relname
                USING ERRCODE = 'TN004', HINT = 'Create it again.';
            ELSIF needs ? 'bound' AND (needs -> 'made' ? n.relname) IS NOT TRUE AND tine_run.holds_translation(n.id) THEN
                RAISE 'using temporary relation %, which other code has defined, as an owner who may be bound by row security, is not supported in a branch', n.relname
                USING ERRCODE = 'TN004', HINT = 'Create the view or trigger in the function that uses it, or pass the rows in a plain temporary table.';
            END IF;
        END LOOP;
    END IF;
    IF NOT needs ?| '{written,emptied}' OR NOT EXISTS (
        SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'tine_run.prepared_unchanged'::regproc) THEN
        RETURN true;
    END IF;

    -- PostgreSQL makes the checks in an index or a partition key only once, and keeps the expression without them. So they are repeated.
    -- A write that may pass on to other tables, through a view, a partition or a cascade, counts for all.
    written := ARRAY(SELECT to_regclass('pg_temp.' || quote_ident(name)) FROM jsonb_array_elements_text(needs -> 'written') name);
    emptied := ARRAY(SELECT to_regclass('pg_temp.' || quote_ident(name)) FROM jsonb_array_elements_text(needs -> 'emptied') name);
    PERFORM tine_run.unaltered('caller', replace(m[2], '''''', '''')) AND tine_run.unchanged('function', replace(m[1], '''''', ''''), replace(m[2], '''''', ''''))
    FROM (SELECT concat(pg_get_indexdef(i.indexrelid), pg_get_partkeydef(t.oid)) FROM pg_class t LEFT JOIN pg_index i ON i.indrelid = t.oid
          WHERE t.relnamespace = pg_my_temp_schema() AND (t.oid = ANY (written)
              OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (written || emptied) AND (relkind <> 'r' OR relhassubclass OR relispartition))
              OR EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY (written || emptied) AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('n', 'd'))))
          OFFSET 0) own (definition),
        regexp_matches(definition, $call$prepared_unchanged\('((?:[^']|'')*)'::text, '((?:[^']|'')*)'::text\)$call$, 'g') m;
    RETURN true;
END $$;
