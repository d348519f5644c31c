-- EXPLAIN over plain copies of a branch's tables. See likeness.go.

-- Runs DDL as the branch role, under a search path, and out of the sight of the user's event triggers.
CREATE OR REPLACE FUNCTION tine_run.quietly(statement text, path text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica SET client_min_messages = error
SET check_function_bodies = off SET default_tablespace = '' SET max_parallel_maintenance_workers = 0 SET max_parallel_workers_per_gather = 0
BEGIN ATOMIC
    SELECT tine_run.as_branch(format('SELECT set_config(''search_path'', %L, true); %s', path, statement));
END;

CREATE OR REPLACE FUNCTION tine_run.open_likeness(schema name) RETURNS void
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
BEGIN
    PERFORM tine_run.unsealed() WHERE schema !~ '^tine_like_[0-9a-f_]+$';
    EXECUTE format('CREATE SCHEMA %I AUTHORIZATION %s', schema, (SELECT proowner::regrole FROM pg_proc WHERE oid = 'tine_run.as_branch'::regproc));
END $$;

-- The blocks of all that holds a table's rows, and of the longest part of that.
CREATE OR REPLACE FUNCTION tine_run.extent(tbl int8, OUT blocks int8, OUT longest int8)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
BEGIN ATOMIC
    SELECT coalesce(sum(size), 0), coalesce(max(size), 0) FROM (
        SELECT unnest(leaves || relation) FROM tine.tables WHERE id = tbl
        UNION SELECT to_regclass(prefix || tbl) FROM unnest('{tine_rows.v,tine_rows.h,tine_main.t}'::text[]) prefix
    ) holders (holder), LATERAL (SELECT pg_relation_size(holder) / current_setting('block_size')::int) sized (size);
END;

-- A query for a branch's rows in every so many blocks.
CREATE OR REPLACE FUNCTION tine_run.every_nth_block(rows text, columns text, nth int8, blocks int8) RETURNS text
LANGUAGE sql IMMUTABLE RETURN CASE nth WHEN 1 THEN format('SELECT %s FROM %s', columns, rows) ELSE format($sql$
    SELECT tine_r.* FROM pg_catalog.generate_series(%s, %s, %s) tine_n, LATERAL (
        SELECT %s FROM %s WHERE tine_ctid OPERATOR(pg_catalog.>=) pg_catalog.concat('(', tine_n, ',0)')::pg_catalog.tid
            AND tine_ctid OPERATOR(pg_catalog.<=) pg_catalog.concat('(', tine_n, ',65535)')::pg_catalog.tid OFFSET 0) tine_r
$sql$, nth / 2, blocks, nth, columns, rows) END;

-- Fills a views.Copy with about so many bytes at most, in the order of the blocks, and returns how many times larger the table is.
-- The session may have turned off any method, to see what the planner does without.
CREATE OR REPLACE FUNCTION tine_run.fill_copy(copy jsonb, most int8, path text) RETURNS int8
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_indexonlyscan = off SET enable_indexscan = on SET enable_tidscan = on
SET enable_nestloop = on SET synchronize_seqscans = off SET jit = off AS $$
DECLARE
    extent CONSTANT record := tine_run.extent((copy ->> 'id')::int8);
    nth int8 := greatest(1, extent.blocks / 64);
    bytes int8;
BEGIN
    EXECUTE format('SELECT sum(pg_column_size(tine_r.*) + 4) FROM (%s) tine_r', tine_run.every_nth_block(copy ->> 'rows', copy ->> 'columns', nth, extent.longest)) INTO bytes;
    nth := 1 + coalesce(bytes, 0) * nth / most;
    PERFORM tine_run.quietly(concat('INSERT INTO ', copy ->> 'name', ' ', tine_run.every_nth_block(copy ->> 'rows', copy ->> 'columns', nth, extent.longest)), path);
    RETURN nth;
END $$;

-- Gives a copy that has been analyzed the counts that its table would have after VACUUM. No other transaction's can be named.
-- Whole blocks are a poor sample of a column whose values lie together. So such a copy takes main's statistics of the fields that it
-- names, as a private copy would keep those until a tenth of its rows had changed.
CREATE OR REPLACE FUNCTION tine_run.enlarge(copy regclass, tbl int8, times int8, fields jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    parts CONSTANT oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid IN (SELECT copy UNION SELECT relid FROM pg_partition_tree(copy))
        AND relnamespace::regnamespace::text ~ '^tine_like_[0-9a-f_]+$');
    written int8;
BEGIN
    UPDATE pg_class SET reltuples = reltuples * times, relallvisible = CASE relkind WHEN 'r' THEN relpages ELSE 0 END
    WHERE reltuples > 0 AND oid = ANY (parts || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (parts)));
    IF times = 1 OR copy <> ALL (parts) THEN
        RETURN;
    END IF;
    PERFORM tine_run.verified_branch();
    EXECUTE format('SELECT count(*) * $1 FROM tine_rows.v%s TABLESAMPLE SYSTEM (100.0 / $1) REPEATABLE (0) WHERE tine_branch = ANY ($2)', tbl)
    INTO written USING times, tine_run.field(3)::int8[];
    EXECUTE format($sql$
        UPDATE pg_statistic own SET %s FROM tine.tables t, pg_attribute mine, pg_attribute theirs, pg_statistic mains
        WHERE t.id = $2 AND (own.starelid, own.staattnum, own.starelid) = (mine.attrelid, mine.attnum, $1) AND $4 < (SELECT reltuples / 10 FROM pg_class WHERE oid = $1)
          AND (mains.starelid, mains.staattnum, mains.stainherit) = (theirs.attrelid, theirs.attnum, own.stainherit)
          AND theirs.attrelid IN (t.relation, to_regclass('tine_main.t' || t.id)) AND (theirs.atttypid, theirs.attcollation) = (mine.atttypid, mine.attcollation)
          AND CASE theirs.attrelid WHEN t.relation THEN 'c' || theirs.attnum ELSE theirs.attname END = $3 ->> mine.attname
    $sql$, (SELECT string_agg(format('%1$I = mains.%1$I', attname), ', ') FROM pg_attribute WHERE attrelid = 'pg_statistic'::regclass AND attnum > 3))
    USING copy::oid, tbl, fields, written;
END $$;

-- Makes a views.Likeness, returns the lines of its plan, and takes it all back. They are measured only if that is asked for and no table is sampled.
CREATE OR REPLACE FUNCTION tine_run.likened(spelled text, arguments text[], OUT lines text[], OUT measured bool)
LANGUAGE plpgsql AS $$
DECLARE
    likeness jsonb;
    path text := pg_catalog.current_setting('search_path');
    seqscan CONSTANT text := (SELECT CASE source WHEN 'session' THEN setting ELSE 'on' END FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'enable_seqscan');
    step jsonb;
    line text;
    nths int8[] := '{}';
BEGIN
    likeness := pg_catalog.replace(spelled, spelled::jsonb ->> 'stem', pg_catalog.concat('tine_like_', pg_catalog.left(pg_catalog.md5(pg_catalog.gen_random_uuid()::text), 16)));
    BEGIN
        FOR step IN SELECT pg_catalog.jsonb_array_elements(likeness -> 'schemas') LOOP
            PERFORM tine_run.open_likeness(step ->> 0);
        END LOOP;
        PERFORM tine_run.quietly(likeness ->> 'before', path);
        FOR step IN SELECT pg_catalog.jsonb_array_elements(likeness -> 'tables') LOOP
            nths := pg_catalog.array_append(nths, tine_run.fill_copy(step, (likeness ->> 'bytes')::int8, path));
        END LOOP;
        measured := likeness ? 'measuring' AND 1 = ALL (nths);
        PERFORM tine_run.quietly(likeness ->> 'after', path);
        PERFORM tine_run.enlarge((copy ->> 'name')::regclass, (copy ->> 'id')::int8, nths[n], copy -> 'fields')
        FROM pg_catalog.jsonb_array_elements(likeness -> 'tables') WITH ORDINALITY copies (copy, n);

        PERFORM pg_catalog.set_config('enable_seqscan', seqscan, true), pg_catalog.set_config('constraint_exclusion', 'partition', true),
            pg_catalog.set_config('search_path', pg_catalog.concat(likeness ->> 'path', path), true);
        FOR line IN EXECUTE pg_catalog.format(likeness ->> CASE WHEN measured THEN 'measuring' ELSE 'planning' END, VARIADIC arguments) LOOP
            FOR step IN SELECT pg_catalog.jsonb_array_elements(likeness -> 'shown') LOOP
                line := pg_catalog.replace(line, step ->> 0, step ->> 1);
            END LOOP;
            lines := pg_catalog.array_append(lines, line);
        END LOOP;
        RAISE SQLSTATE 'TN0LK';
    EXCEPTION WHEN SQLSTATE 'TN0LK' THEN
    END;
END $$;

-- These two finish an EXPLAIN ANALYZE whose plan has not been measured. They run the branch's own form of the statement, and show that for
-- the top node alone. The others count rows that the branch cannot see, and so could be asked about them.
CREATE OR REPLACE FUNCTION tine_run.top_measured_text(lines text[], analyzed text) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    line text;
    top text;
BEGIN
    FOR line IN EXECUTE analyzed LOOP
        top := coalesce(top, pg_catalog.concat(lines[1], ' ', pg_catalog.substring(line, '\(actual [^()]*\)$')));
        lines := CASE WHEN line ~ '^(Planning|Execution) Time: ' THEN lines || line ELSE lines END;
    END LOOP;
    RETURN top || lines[2:];
END $$;

CREATE OR REPLACE FUNCTION tine_run.top_measured_json(lines text[], analyzed text) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    measured jsonb;
BEGIN
    EXECUTE analyzed INTO measured;
    RETURN ARRAY[jsonb_pretty(jsonb_build_array(
        (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(measured -> 0) WHERE key ~ ' Time$') || jsonb_build_object('Plan',
            (lines[1]::jsonb #> '{0,Plan}') || (SELECT jsonb_object_agg(key, value) FROM jsonb_each(measured #> '{0,Plan}') WHERE key ^@ 'Actual '))))];
END $$;
