-- DDL holds a table's versions until its transaction ends, and every merge, diff and round of reclaim must learn whether its own
-- branches have written there. Nobody can add versions meanwhile. So the holder tells who has any, in the one way that others can
-- see before it commits and that ends with its lock: by more locks.
--
-- The writers are a filter of 27 words of 27 bits. Each word that is not zero is an advisory lock, whose key has the table's OID,
-- the word's number and its bits. Word 27 says which of the others there are. Only a lock that is found says that a branch is no writer.

CREATE OR REPLACE FUNCTION tine.word_of(branch int8) RETURNS int
LANGUAGE sql IMMUTABLE RETURN (branch % 27 + 27) % 27;

CREATE OR REPLACE FUNCTION tine.bit_of(branch int8) RETURNS int
LANGUAGE sql IMMUTABLE RETURN 1 << tine.word_of(branch / 27);

-- The caller has the versions to itself. The server's table of locks is small, so a transaction takes a few hundred of these at most.
CREATE OR REPLACE FUNCTION tine.tell_writers(id int8) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    most_writers CONSTANT int := 1500; -- which leave few bits clear
    most_locks CONSTANT int := 400;
    versions CONSTANT oid := ('tine_rows.v' || id)::regclass;
    told CONSTANT oid[] := coalesce(nullif(current_setting('tine.told', true), ''), '{}'); -- a table for each lock
    writers int8[] := '{}';
    words int8[];
BEGIN
    IF versions = ANY (told) OR cardinality(told) >= most_locks OR NOT tine.read_committed() THEN
        RETURN;
    ELSIF tine.is_filled('v', id) THEN
        EXECUTE format($sql$
            WITH RECURSIVE writers (branch) AS (
                SELECT min(tine_branch) FROM tine_rows.v%1$s
                UNION ALL SELECT (SELECT min(tine_branch) FROM tine_rows.v%1$s WHERE tine_branch > branch) FROM writers WHERE branch IS NOT NULL)
            SELECT ARRAY(SELECT branch FROM writers WHERE branch IS NOT NULL LIMIT $1)
        $sql$, id) INTO writers USING most_writers;
    END IF;
    IF cardinality(writers) < most_writers THEN
        words := ARRAY(SELECT tine.word_of(w)::int8 << 27 | bit_or(tine.bit_of(w)) FROM unnest(writers) w GROUP BY tine.word_of(w))
            || (SELECT 27::int8 << 27 | coalesce(bit_or(1 << tine.word_of(w)), 0) FROM unnest(writers) w);
        PERFORM pg_try_advisory_xact_lock_shared(versions::int8 << 32 | word) FROM unnest(words) word;
    END IF;
    PERFORM set_config('tine.told', (told || array_fill(versions, ARRAY[coalesce(cardinality(words), 1)]))::text, true);
END $$;

DROP FUNCTION IF EXISTS tine.list_seized, tine.announce_seized, tine.seized_without;
DROP TABLE IF EXISTS tine.seized;

-- The tables whose versions are held, with the words of their filters. It reads all of the server's locks, and so is for when one is in the way.
CREATE OR REPLACE FUNCTION tine.seized() RETURNS TABLE (id int8, words jsonb)
LANGUAGE sql SET enable_seqscan = on SET enable_hashjoin = on SET jit = off AS $$
    WITH locks AS MATERIALIZED (
        SELECT * FROM pg_locks WHERE granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND (locktype = 'relation' AND mode = 'AccessExclusiveLock' OR locktype = 'advisory' AND objsubid = 1 AND mode = 'ShareLock'))
    SELECT substr(relname, 2)::int8, jsonb_object_agg(word.objid::int8 >> 27, word.objid::int8 & (1 << 27) - 1) FILTER (WHERE word.granted)
    FROM locks held JOIN pg_class c ON c.oid = held.relation
    LEFT JOIN locks word ON (word.virtualtransaction, word.classid) = (held.virtualtransaction, held.relation)
    WHERE relnamespace = 'tine_rows'::regnamespace AND relname ~ '^v[0-9]+$' GROUP BY relname
$$;

-- Whether a filter says that none of the branches has a version.
CREATE OR REPLACE FUNCTION tine.spares(words jsonb, branches int8[]) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN NOT EXISTS (
    SELECT FROM unnest(branches) b
    WHERE ((words ->> '27')::int & (1 << tine.word_of(b)) = 0 OR (words ->> tine.word_of(b)::text)::int & tine.bit_of(b) = 0) IS NOT TRUE);

-- Those of some branches that have nothing to do with any table that is held.
CREATE OR REPLACE FUNCTION tine.clear_of_ddl(branches int8[]) RETURNS int8[]
LANGUAGE plpgsql AS $$
BEGIN
    IF branches = '{}' OR NOT EXISTS (SELECT FROM tine.tables WHERE tine.size_unless_locked(to_regclass('tine_rows.v' || id)) IS NULL) THEN
        RETURN branches;
    END IF;
    RETURN ARRAY(
        WITH held AS MATERIALIZED (SELECT words FROM tine.seized() JOIN tine.tables USING (id) WHERE branch = 1)
        SELECT b FROM unnest(branches) b WHERE NOT EXISTS (SELECT FROM held WHERE NOT tine.spares(words, ARRAY[b])));
END $$;
