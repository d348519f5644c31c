-- A procedure that has committed cannot be run again for an EXECUTE that it misses. It asks the door by a notice, and waits
-- for the translation to appear here. The branch role has no rights on this table. See awaited.go in package rewrite.
CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.awaited (
    pid         int PRIMARY KEY,
    ticket      uuid NOT NULL,
    translation text NOT NULL,
    given       timestamptz NOT NULL DEFAULT now()
);

CREATE OR REPLACE FUNCTION tine_run.collect(ticket uuid) RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT translation FROM tine_run.awaited a WHERE a.pid = pg_backend_pid() AND a.ticket = collect.ticket);

-- A transaction that keeps its snapshot sees later rows only through tine_run.latest, which writes.
CREATE OR REPLACE FUNCTION tine_run.sees_nothing_later() RETURNS bool
LANGUAGE sql STABLE RETURN NOT tine_run.read_committed() AND NOT tine_run.may_write();

-- Such a one's answer comes here by COPY FREEZE, whose rows every snapshot shows.
CREATE UNLOGGED TABLE IF NOT EXISTS tine_run.awaited_frozen (LIKE tine_run.awaited);

-- It gives up the table's lock, since each delivery truncates it.
CREATE OR REPLACE FUNCTION tine_run.collect_frozen(ticket uuid, OUT answer text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $$
BEGIN
    SELECT translation INTO answer FROM tine_run.awaited_frozen a WHERE a.pid = pg_backend_pid() AND a.ticket = collect_frozen.ticket;
    RAISE SQLSTATE 'TN0RB';
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
END $$;

CREATE OR REPLACE FUNCTION tine_run.await_answer(ticket uuid) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began CONSTANT timestamptz := clock_timestamp();
    answer text;
BEGIN
    WHILE answer IS NULL LOOP
        IF clock_timestamp() - began > '15 seconds' AND tine_run.sees_nothing_later() THEN -- see DeliverFrozen
            RETURN 'again';
        ELSIF clock_timestamp() - began > '1 minute' THEN
            RAISE 'the session''s node did not answer in time' USING ERRCODE = 'query_canceled';
        END IF;
        PERFORM pg_sleep(least(0.001 + extract(epoch FROM clock_timestamp() - began) / 10, 0.1));
        answer := CASE WHEN tine_run.read_committed() THEN tine_run.collect(ticket) WHEN tine_run.sees_nothing_later() THEN tine_run.collect_frozen(ticket)
            ELSE tine_run.latest(format('SELECT tine_run.collect(%L)', ticket)) END;
    END LOOP;
    RETURN answer;
END $$;

-- So does code that may have done what no rollback undoes: moved a cursor, set a sequence, or drawn from a seeded random().
CREATE OR REPLACE FUNCTION tine_run.should_await() RETURNS bool
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN tine_run.recall('tine.awaits') <> '' AND tine_run.field(11) <> '0';
END $$;

-- known are the session's translations, which gain this one. It is NULL if the statement must be run again after all.
CREATE OR REPLACE FUNCTION tine_run.await(source text, known jsonb) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ticket CONSTANT uuid := gen_random_uuid();
    translation text;
BEGIN
    RAISE INFO '% %', pg_backend_pid(), ticket USING ERRCODE = 'TN007', DETAIL = source, HINT = CASE WHEN tine_run.sees_nothing_later() THEN 'frozen' ELSE '' END;
    translation := tine_run.await_answer(ticket);
    IF translation = 'again' THEN
        RETURN NULL;
    ELSIF length(known::text) > 65536 THEN -- each EXECUTE reads them all
        known := jsonb_strip_nulls(jsonb_build_object('outdated', known -> 'outdated', 'committed', known -> 'committed'));
    END IF;
    PERFORM set_config('tine.translations', (known || jsonb_build_object(source, translation))::text, NOT known ? 'committed');
    RETURN translation;
END $$;
