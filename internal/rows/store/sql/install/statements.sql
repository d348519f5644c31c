-- Finding the statement that an event trigger fired for. PostgreSQL tells the trigger only its tag.
--
-- The text serves to hand the statement back to PostgreSQL (see rehearse.sql) and to take locks early.
-- What the statement did is always read from the catalogs, so a miss here can cost a refusal and never a row.

CREATE OR REPLACE FUNCTION tine.creates_view(words text[]) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN array_to_string(words[:7], ' ') ~ '^create (or replace )?((global |local )?temp(orary)? )?(recursive )?view ';

-- The ALTER, DROP, REFRESH and CREATE VIEW statements of a script, and its rollbacks and resets. Words are tokens without the comments: a bare one in
-- lower case, a quoted name with its quotes, and a string as one quote. It takes no slice of the pieces, since each would copy them all.
CREATE OR REPLACE FUNCTION tine.split(script text, backslashes bool) RETURNS TABLE (statement text, words text[])
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    pieces CONSTANT text[] := ARRAY(
        SELECT m[1] FROM regexp_matches(script, '[ \t\f\v]+|(?:\w|[^\x01-\x7f])+|.', 'g') WITH ORDINALITY p (m, n) ORDER BY n);
    last CONSTANT int := cardinality(pieces);
    start int := 1;
    here int := 1;
    upto int; -- the last piece of the token that begins here
    depth int;
    escapes bool;
    tag int; -- the number of pieces in a dollar quote that begins here
    word text;
BEGIN
    words := '{}';
    WHILE here <= last + 1 LOOP
        upto := here;
        word := coalesce(pieces[here], ';');
        tag := CASE WHEN word <> '$' THEN NULL WHEN pieces[here + 1] = '$' THEN 2
            WHEN pieces[here + 2] = '$' AND pieces[here + 1] ~ '^([A-Za-z_]|[^\x01-\x7f])' THEN 3 END;
        IF word = '-' AND pieces[here + 1] = '-' THEN
            WHILE pieces[upto + 1] NOT IN (E'\n', E'\r') LOOP
                upto := upto + 1;
            END LOOP;
            word := NULL;
        ELSIF word = '/' AND pieces[here + 1] = '*' THEN
            upto := here + 1;
            depth := 1;
            WHILE depth > 0 AND upto < last LOOP
                word := pieces[upto + 1] || pieces[upto + 2];
                depth := depth + CASE word WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
                upto := upto + CASE WHEN word IN ('/*', '*/') THEN 2 ELSE 1 END;
            END LOOP;
            word := NULL;
        ELSIF word IN ('''', '"') THEN
            escapes := word = '''' AND (backslashes OR coalesce(pieces[here - 1] IN ('e', 'E'), false));
            upto := here + 1;
            WHILE upto < last AND (pieces[upto] <> word OR pieces[upto + 1] = word) LOOP
                upto := upto + CASE WHEN pieces[upto] = word OR escapes AND pieces[upto] = E'\\' THEN 2 ELSE 1 END;
            END LOOP;
            IF word = '"' THEN
                FOR n IN here + 1 .. least(upto, last) LOOP
                    word := word || pieces[n];
                END LOOP;
            END IF;
        ELSIF tag IS NOT NULL THEN
            upto := here + 2 * tag - 1;
            WHILE upto < last AND (pieces[upto] <> '$' OR pieces[upto - 1] <> pieces[here + tag - 2] OR pieces[upto - tag + 1] <> '$') LOOP
                upto := upto + 1;
            END LOOP;
            word := '''';
        ELSIF word ~ '^([A-Za-z_]|[^\x01-\x7f])' THEN
            WHILE pieces[upto + 1] ~ '^([\w$]|[^\x01-\x7f])' LOOP
                upto := upto + 1;
                word := word || pieces[upto];
            END LOOP;
            word := lower(word COLLATE "C");
        ELSIF word ~ '^\s' THEN
            word := NULL;
        END IF;

        IF word = ';' THEN
            IF words[1] IN ('alter', 'drop', 'refresh', 'rollback', 'abort') OR words[1] = 'reset' AND words[2] ~* '^(all|"?tine\M)' OR tine.creates_view(words) THEN
                statement := (SELECT string_agg(pieces[n], '' ORDER BY n) FROM generate_series(start, here - 1) n);
                RETURN NEXT;
            END IF;
            words := '{}';
            start := here + 1;
        ELSIF word IS NOT NULL THEN
            words := words || word;
        END IF;
        here := least(upto, greatest(last, here)) + 1;
    END LOOP;
END $$;

-- The script that holds the running statement, unless that is the client's own.
CREATE OR REPLACE FUNCTION tine.inner_script() RETURNS text
LANGUAGE plpgsql SET lc_messages = 'C' AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    stack := substring(stack FROM 'before_ddl"?\(\) line \d+ at [A-Za-z ]+\n(.*)$');
    IF stack ^@ 'SQL statement "' THEN
        RETURN regexp_replace(substr(stack, 16), '"(\n(PL/pgSQL function|SQL function|SQL statement|extension script) .*)?$', '');
    END IF;
    RETURN (SELECT string_agg(prosrc, E'\n;') FROM pg_proc WHERE proname = substring(stack FROM '^SQL function "([^\n]*)" statement'));
END $$;

-- The statements of which one is running. A client's script runs in order, so each call takes the next with
-- the tag from what is left of it. That count would not survive a rollback or a reset, nor tell one run of a function from the next.
-- Views are not counted, since few of them are asked about.
CREATE OR REPLACE FUNCTION tine.running_statements(tag text, backslashes bool) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    script text := tine.inner_script();
    run CONSTANT text := CASE WHEN script IS NULL THEN extract(epoch FROM statement_timestamp()) || ' ' || hashtextextended(current_query(), 0) END;
    lead CONSTANT jsonb := to_jsonb((string_to_array(lower(tag), ' '))[1:2]);
    saved CONSTANT text := current_setting('tine.script', true);
    pending jsonb;
BEGIN
    IF saved ^@ (run || ' ') THEN
        pending := substr(saved, length(run) + 2);
    ELSE
        SELECT coalesce(jsonb_agg(to_jsonb(s) || jsonb_build_object(
            'lead', CASE WHEN tine.creates_view(words) THEN '{create,view}' ELSE words[1:2] END) ORDER BY ordinality), '[]') INTO pending
        FROM tine.split(coalesce(script, current_query()), backslashes) WITH ORDINALITY s;
    END IF;
    IF run IS NULL OR tag = 'CREATE VIEW' OR jsonb_array_length(pending) < 2 OR pending @? '$[*].lead[0] ? (@ == "rollback" || @ == "abort" || @ == "reset")' THEN
        RETURN (SELECT coalesce(jsonb_agg(s), '[]') FROM jsonb_array_elements(pending) s WHERE s -> 'lead' = lead);
    END IF;
    FOR n IN 0 .. jsonb_array_length(pending) - 1 LOOP
        IF pending -> n -> 'lead' = lead THEN
            PERFORM set_config('tine.script', run || ' ' || (pending - n)::text, false);
            RETURN jsonb_build_array(pending -> n);
        END IF;
    END LOOP;
    RETURN '[]';
END $$;

-- The relations that a statement is about, with their partitions and children. NULL stands for one that was not found.
CREATE OR REPLACE FUNCTION tine.named_relations(words text[], path name[]) RETURNS TABLE (named oid, is_partition bool)
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE starts (n) AS (
        SELECT n FROM generate_series(3, cardinality(words)) n
        WHERE n = 3 + cardinality(array_positions(ARRAY[words[3] = 'concurrently', words[3:4] = '{if,exists}', words[3:4] = '{if,exists}',
                words[3] = 'only' OR words[3:5] = '{if,exists,only}'], true))
           OR words[1] = 'drop' AND words[n - 1] = ','
           OR words[n - 2:n - 1] IN ('{attach,partition}', '{detach,partition}')
    ), names (parts, is_partition) AS (
        SELECT CASE WHEN words[n] ~ '^([a-z_"]|[^\x01-\x7f])' AND words[n + 1] IS DISTINCT FROM '&' THEN parse_ident(array_to_string(
            words[n:n + CASE WHEN words[n + 1] IS DISTINCT FROM '.' THEN 0 WHEN words[n + 3] IS DISTINCT FROM '.' THEN 2 ELSE 4 END], ''), false)::name[] END,
            words[n - 1] = 'partition'
        FROM starts
    ), found (relation, is_partition) AS (
        SELECT coalesce(indrelid, c.oid), is_partition FROM names LEFT JOIN LATERAL (
            SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relname = parts[cardinality(parts)] AND coalesce(nspname = parts[cardinality(parts) - 1], nspname = ANY (path))
              AND pg_has_role(session_user, relowner, 'MEMBER')
            ORDER BY array_position(path, nspname) LIMIT 1) c ON true
        LEFT JOIN pg_index ON indexrelid = c.oid
        WHERE c.oid IS NOT NULL OR parts IS NULL OR words[3:4] <> '{if,exists}'
        UNION
        SELECT inhrelid, is_partition FROM found JOIN pg_inherits ON inhparent = relation
    )
    TABLE found
$$;
