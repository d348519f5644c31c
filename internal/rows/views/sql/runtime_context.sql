-- The context says which branch a transaction serves. It is the setting
-- tine.context, whose fields are listed in token.go.

-- IMMUTABLE, so that a caller's plan holds the key and checking a token reads no table.
CREATE OR REPLACE FUNCTION tine_run.key() RETURNS bytea
LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN (SELECT key FROM tine_run.installed); END $$;

CREATE OR REPLACE FUNCTION tine_run.field(n int) RETURNS text
LANGUAGE sql STABLE RETURN split_part(current_setting('tine.context'), '|', n);

CREATE OR REPLACE FUNCTION tine_run.branch() RETURNS int8
LANGUAGE sql STABLE RETURN tine_run.field(2)::int8;

-- The branch, once the signature on the whole context has been checked.
CREATE OR REPLACE FUNCTION tine_run.verified_branch() RETURNS int8
LANGUAGE plpgsql STABLE AS $$
DECLARE
    token text := current_setting('tine.context', true);
BEGIN
    IF left(token, 64) = encode(sha256(textsend(substr(token, 65)) || tine_run.key()), 'hex') THEN
        RETURN split_part(token, '|', 2)::int8;
    END IF;
    RAISE 'this transaction belongs to no branch' USING ERRCODE = 'insufficient_privilege';
END $$;

CREATE OR REPLACE FUNCTION tine_run.read_committed() RETURNS bool
LANGUAGE sql STABLE RETURN current_setting('transaction_isolation') ^@ 'read ';

CREATE OR REPLACE VIEW tine_run.schemas AS SELECT branch, generation FROM tine.schemas WHERE to_xid = '9223372036854775807';

-- Empty while a branch has the schema that it inherited.
CREATE OR REPLACE FUNCTION tine_run.generation(branch int8) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT s.generation FROM tine_run.schemas s WHERE s.branch OPERATOR(pg_catalog.=) $1), '');
END $$;

CREATE OR REPLACE FUNCTION tine_run.era() RETURNS int8
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN tine.era();

CREATE OR REPLACE FUNCTION tine_run.outdated(generation text) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'could not serialize access due to a concurrent change of the schema' USING ERRCODE = 'TN003', DETAIL = generation;
END $$;

CREATE OR REPLACE FUNCTION tine_run.lives(branch int8) RETURNS bool
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tine.fenced(branch) THEN
        RAISE 'branch discarded' USING ERRCODE = 'TN002';
    END IF;
    RETURN true;
END $$;

-- A change that only adds may have passed the branch's open writers: see tine_run.begin_addition. They can go on by any generation since.
CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.additions (branch int8 PRIMARY KEY, generation text NOT NULL, since text[] NOT NULL);

-- Whether two generations differ only so.
CREATE OR REPLACE FUNCTION tine_run.only_adds(branch int8, one text, other text) RETURNS bool
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN EXISTS (SELECT FROM tine_run.additions a WHERE a.branch = $1 AND since || generation @> ARRAY[one, other]);

-- The same in a new snapshot, since a cursor's may be older than its session's generation.
CREATE OR REPLACE FUNCTION tine_run.only_adds_now(branch int8, one text, other text) RETURNS bool
LANGUAGE plpgsql AS $$ BEGIN RETURN tine_run.only_adds(branch, one, other); END $$;

-- Every read passes this, in the snapshot of its data: the branch is not
-- discarded, and has the schema for which the statement was rewritten.
CREATE OR REPLACE FUNCTION tine_run.admit(branch int8, generation text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    actual text := coalesce(tine.own_generation(branch), '');
BEGIN
    IF tine.check_open(branch) AND actual = generation THEN
        RETURN true;
    END IF;
    RETURN (pg_current_xact_id_if_assigned() IS NOT NULL OR tine_run.recall('tine.locks') <> '')
        AND (tine_run.only_adds(branch, generation, actual) OR tine_run.only_adds_now(branch, generation, actual)) OR tine_run.outdated(actual);
END $$;

-- True only if tine_run.admit would be, and as a rule without reading a table. The door knew
-- of that many discards, and the branch's was not one of them. The sequences are read after
-- the caller's snapshot is taken, so they announce all that it can see. It is inlined.
CREATE OR REPLACE FUNCTION tine_run.undisturbed(branch int8, generation text, discards int8) RETURNS bool
LANGUAGE sql RETURN pg_sequence_last_value('tine.last_fence') <= discards AND tine_run.read_committed()
    AND (pg_sequence_last_value('tine.last_rewrite') >= pg_snapshot_xmin(pg_current_snapshot())::text::int8) IS NOT TRUE
    AND (generation = '' AND pg_sequence_last_value('tine.last_altered') < branch OR tine_run.generation(branch) = generation);

CREATE OR REPLACE FUNCTION tine_run.gate() RETURNS bool
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    branch int8 := tine_run.verified_branch();
    generation text := tine_run.field(6);
BEGIN
    RETURN tine_run.undisturbed(branch, generation, tine_run.field(8)::int8) OR tine_run.admit(branch, generation);
END $$;

-- Moves the transaction to the context of a later schema, as a change of it goes along.
CREATE OR REPLACE FUNCTION tine_run.bind(token text) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    actual text := tine_run.generation(split_part(set_config('tine.context', token, true), '|', 2)::int8);
BEGIN
    RETURN actual = tine_run.field(6) OR tine_run.outdated(actual);
END $$;

CREATE OR REPLACE FUNCTION tine_run.begin_write() RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    branch int8 := tine_run.verified_branch();
    actual text := tine_run.field(6);
    newest text;
BEGIN
    -- A sign marks Lineage.Limited. Once such a branch has no room for another sample, rows that would go free are refused too.
    IF starts_with(tine_run.field(7), '+') THEN
        PERFORM tine_run.has_room(branch, tine_run.field(7)::int8);
    END IF;
    IF tine_run.field(7) <> '0' AND current_setting('transaction_read_only') = 'off' AND pg_try_advisory_xact_lock_shared(tine.lock_key(branch)) THEN
        -- A statement of its own, so that its snapshot follows the lock.
        IF tine_run.undisturbed(branch, actual, tine_run.field(8)::int8) AND (pg_sequence_last_value('tine.last_hold') % 2 = 1) IS NOT TRUE THEN
            RETURN branch;
        END IF;
    ELSIF tine_run.field(7) = '0' THEN
        RAISE 'a snapshot cannot be written, nor a branch with read-only credentials' USING ERRCODE = 'read_only_sql_transaction', HINT = 'Fork it first.';
    ELSIF current_setting('transaction_read_only') = 'on' THEN
        RAISE 'cannot write or lock rows in a read-only transaction' USING ERRCODE = 'read_only_sql_transaction';
    END IF;
    PERFORM tine.begin_write(branch); -- which keeps others from changing the schema
    actual := coalesce(tine.own_generation(branch), '');
    IF NOT tine_run.read_committed() THEN
        -- Reads go by the snapshot's schema, and writes must go by the latest. tine.ahead keeps later writes to it.
        newest := coalesce(tine_run.latest(format('SELECT tine_run.generation(%s)', branch)), '');
        IF newest <> actual AND actual = tine_run.field(6) AND tine_run.latest(format('SELECT tine_run.only_adds(%s, %L, %L)::text', branch, actual, newest))::bool THEN
            RETURN branch;
        END IF;
        PERFORM set_config('tine.ahead', '=' || newest, true) WHERE newest <> actual;
        actual := newest;
    END IF;
    RETURN CASE WHEN actual = tine_run.field(6) OR tine_run.only_adds(branch, tine_run.field(6), actual) OR tine_run.outdated(actual) THEN branch END;
END $$;

DO $$ BEGIN
    IF (SELECT relpersistence = 'u' FROM pg_class WHERE oid = 'tine_run.written'::regclass) THEN -- up to 0.6.0
        ALTER TABLE tine_run.written SET LOGGED;
    END IF;
END $$;

-- Counts a row against the branch's limit. A row stands for 256 kB with a
-- chance in proportion to its size, so nearly all rows cost no write.
CREATE OR REPLACE FUNCTION tine_run.account(own int8, bytes int, allowed int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine_run.written VALUES (own, greatest(bytes, 262144));
    RETURN tine_run.within_limit((SELECT sum(w.bytes) FROM tine_run.written w WHERE branch = own), allowed);
END $$;

CREATE OR REPLACE FUNCTION tine_run.has_room(own int8, allowed int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    RETURN tine_run.within_limit((SELECT sum(w.bytes) + 262144 FROM tine_run.written w WHERE branch = own), allowed);
END $$;

-- No handler may catch this, or a loop could go on writing the rows that are not sampled.
CREATE OR REPLACE FUNCTION tine_run.within_limit(bytes numeric, allowed int8) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF bytes > allowed THEN
        RAISE 'this branch is at its limit of % of rows written', pg_size_pretty(allowed)
        USING ERRCODE = 'TN053', HINT = 'Fork it and go on in the fork, or raise its --max-bytes or the node''s limit.';
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.goes_free(bytes int) RETURNS bool
LANGUAGE sql RETURN timestamp_hash(clock_timestamp()::timestamp) & 262143 >= bytes;

CREATE OR REPLACE FUNCTION tine_run.charge(bytes int) RETURNS bool
LANGUAGE sql RETURN tine_run.goes_free(bytes) OR tine_run.account(tine_run.branch(), bytes, tine_run.field(7)::int8);

-- A setting of Tine's that lasts for the transaction, and rolls back with savepoints.
CREATE OR REPLACE FUNCTION tine_run.recall(name text) RETURNS text
LANGUAGE sql STABLE RETURN coalesce(current_setting(name, true), '');

DO $$ BEGIN
    IF (SELECT atttypid = 'int'::regtype FROM pg_attribute WHERE attrelid = 'tine_run.latch'::regclass AND attnum = 1) THEN -- up to 0.6.0
        ALTER TABLE tine_run.latch ALTER id TYPE int8;
        ALTER TABLE tine_run.spring ALTER id TYPE int8;
    END IF;
END $$;

-- Evaluates a query on all that is committed, whatever the isolation level.
-- PostgreSQL lends that snapshot to a foreign key's cascade, and so to its triggers.
-- Each call has a key of its own, or it would pass over the dead rows of all earlier ones. A key that another open
-- transaction had used would make it wait, so the key begins with the process's number.
CREATE OR REPLACE FUNCTION tine_run.latest(query text) RETURNS text
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    place tid;
BEGIN
    PERFORM set_config('tine.latest', query, true);
    INSERT INTO tine_run.latch VALUES (pg_backend_pid()::int8 << 32 | (timestamp_hash(clock_timestamp()::timestamp) & 2147483647)) RETURNING ctid INTO place;
    DELETE FROM tine_run.latch WHERE ctid = place;
    RETURN nullif(current_setting('tine.latest'), '');
END $$;

-- A cascade runs as the table's owner, so this function belongs to the branch role.
CREATE OR REPLACE FUNCTION tine_run.answer_latest() RETURNS trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
DECLARE
    answer text;
BEGIN
    EXECUTE current_setting('tine.latest') INTO answer;
    PERFORM set_config('tine.latest', coalesce(answer, ''), true);
    RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER answer BEFORE DELETE ON tine_run.spring EXECUTE FUNCTION tine_run.answer_latest();

-- The age beyond which a row's xmin precedes a horizon. Ages have 32 bits, so none does once the horizon is 2^31 transactions old.
CREATE OR REPLACE FUNCTION tine_run.age_of(horizon xid8) RETURNS int
LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN CASE
    WHEN age(horizon::xid) >= 0 AND pg_snapshot_xmax(pg_current_snapshot())::text::int8 - horizon::text::int8 < 2147483648 THEN age(horizon::xid)
    ELSE 2147483647 END;

-- Whether a live row was written before a cut's oldest open transaction. On main's server the row
-- has its own xmin, and on a row host the full id of main's transaction. Both forms are inlined.
CREATE OR REPLACE FUNCTION tine_run.precedes(writer xid, horizon xid8, horizon_age int) RETURNS bool
LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN age(writer) > horizon_age;

CREATE OR REPLACE FUNCTION tine_run.precedes(writer xid8, horizon xid8, horizon_age int) RETURNS bool
LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN writer < horizon;
