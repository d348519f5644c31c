-- A branch's sessions are the doors' clients, and not the server's processes, which they borrow. So before a statement that
-- looks at them, its door asks every node and puts the answer in tine.sessions, as a JSON array of session.Activity.

CREATE OR REPLACE FUNCTION tine_run.pg_backend_pid() RETURNS int
LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN tine_run.field(11)::int;

-- The server does not know the databases that a branch has created.
CREATE OR REPLACE FUNCTION tine_run.database_oid(database name) RETURNS oid
LANGUAGE sql STABLE RETURN coalesce(
    (SELECT oid FROM pg_database WHERE datname = database AND datname = current_database()), (hashtext(database) & 1073741823 | 1073741824)::oid);

-- The door answers this error by running the statement again, where it can.
CREATE OR REPLACE FUNCTION tine_run.told_sessions() RETURNS jsonb
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    IF tine_run.recall('tine.sessions') OPERATOR(pg_catalog.=) '' THEN
        RAISE 'looking at sessions or locks in a statement that cannot be run again is not supported in a branch'
        USING ERRCODE = 'TN004', DETAIL = 'sessions', HINT = 'Look in a query of its own.';
    END IF;
    RETURN pg_catalog.current_setting('tine.sessions');
END $$;

-- The answer is from the statement's start, so code that waits for it to change would wait for ever.
CREATE OR REPLACE FUNCTION tine_run.sessions() RETURNS TABLE (session jsonb, own bool)
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED ROWS 10 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    told CONSTANT jsonb := tine_run.told_sessions();
BEGIN
    IF tine_run.recall('tine.slept') <> '' OR clock_timestamp() - statement_timestamp() > interval '10 seconds' THEN
        RAISE 'looking at sessions or locks after a wait in the same statement is not supported in a branch' USING ERRCODE = 'TN004', HINT = 'Poll from the client.';
    END IF;
    RETURN QUERY SELECT s || jsonb_build_object('datname', name, 'datid', tine_run.database_oid(name)), (s ->> 'pid')::int = tine_run.pg_backend_pid()
    FROM jsonb_array_elements(told) s, coalesce((s ->> 'datname')::name, current_database()) name;
END $$;

-- These stand in for the built-in functions in a routine.
DO $$
DECLARE
    builtin record;
BEGIN
    FOR builtin IN SELECT * FROM (VALUES ('pg_sleep', 'float8'), ('pg_sleep_for', 'interval'), ('pg_sleep_until', 'timestamptz')) builtins (name, takes) LOOP
        EXECUTE format($f$CREATE OR REPLACE FUNCTION tine_run.%s(%s) RETURNS void LANGUAGE sql STRICT RETURN pg_catalog.%1$s(
            CASE WHEN tine_run.recall('tine.sessions') = '' THEN $1 WHEN set_config('tine.slept', 'on', true) = 'on' THEN $1 END)$f$, builtin.name, builtin.takes);
    END LOOP;
END $$;

-- The locks of some backends, each of which serves a branch, as rows of pg_locks. Tine's own locks on tables and rows are advisory
-- ones, and show as PostgreSQL's would: those on rows only while they are waited for. A mode of tine_run.lock_table holds the keys
-- of weaker ones too, so a key counts only if no other explains it.
-- key is set for the branch's own advisory locks, and is the same whether the backend has come to the lock or to its shadow.
CREATE OR REPLACE FUNCTION tine_run.locks_of(backends int[], branches int8[]) RETURNS TABLE (backend int, lock jsonb)
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH held AS MATERIALIZED (
        SELECT l.*, branch, key, own_key FROM unnest(backends, branches) served (pid, branch) JOIN pg_locks l USING (pid),
            LATERAL (SELECT CASE WHEN locktype = 'advisory' AND objsubid = 1 THEN classid::int8 << 32 | objid::int8 END, tine_run.mark(branch)) k (key, mark),
            LATERAL (SELECT CASE WHEN key >> 48 = mark >> 48 THEN key WHEN NOT granted AND tine_run.shadow(key) >> 48 = mark >> 48 THEN tine_run.shadow(key) END) o (own_key)
        WHERE NOT granted OR locktype IN ('advisory', 'virtualxid', 'transactionid')
    ), tables AS MATERIALIZED ( -- a table's keys differ only in bits 32 to 34
        SELECT b.branch, tine_run.table_key(b.branch, id, 0) AS crowded FROM (SELECT DISTINCT branch FROM held WHERE key IS NOT NULL AND own_key IS NULL) b, tine.tables
    ), told AS (
        SELECT held.*, crowded, part, CASE WHEN part IS NULL THEN 0 WHEN mode = 'ShareLock' THEN ('{1,2,3,5,5}'::int[])[part] ELSE ('{8,7,6,4,3}'::int[])[part] END AS level
        FROM held LEFT JOIN tables ON tables.branch = held.branch AND (crowded | (7::int8 << 32)) = (key | (7::int8 << 32)),
            LATERAL (SELECT nullif((key # crowded) >> 32, 0)::int) t (part)
    )
    SELECT pid, jsonb_strip_nulls(jsonb_build_object('locktype', kind, 'granted', granted, 'fastpath', fastpath, 'waitstart', waitstart,
        'virtualxid', virtualxid, 'transactionid', transactionid, 'virtualtransaction', virtualtransaction, 'key', own_key,
        'mode', CASE WHEN kind = locktype THEN mode WHEN kind = 'transactionid' THEN 'ShareLock'
            ELSE ('{AccessShare,RowShare,RowExclusive,ShareUpdateExclusive,Share,ShareRowExclusive,Exclusive,AccessExclusive}'::text[])[shown_level] || 'Lock' END))
    FROM (SELECT *, max(level) OVER (PARTITION BY pid, crowded) AS strongest FROM told) l,
        LATERAL (SELECT CASE WHEN locktype <> 'advisory' OR own_key IS NOT NULL THEN locktype WHEN part > 0 THEN 'relation' ELSE 'transactionid' END,
            CASE WHEN NOT granted AND level = 6 THEN 5 ELSE level END) shown (kind, shown_level) -- SHARE waits in that way for writers to leave
    WHERE NOT granted OR kind = locktype OR part IN (1, 2, 3, 4) AND level IN (strongest, 5) AND level <> 3 -- a writer's, or FOR UPDATE's
$$;

CREATE OR REPLACE FUNCTION tine_run.own_locks() RETURNS jsonb
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT jsonb_agg(lock) FROM tine_run.locks_of(ARRAY[pg_backend_pid()], ARRAY[tine_run.verified_branch()]));

-- The kinds of lock that PostgreSQL might hold for a session, besides those listed. Each is marked by its objsubid, which no query may name.
CREATE OR REPLACE FUNCTION tine_run.doubtful_locks(session jsonb, listed jsonb) RETURNS SETOF jsonb
LANGUAGE sql IMMUTABLE ROWS 10 SET search_path = pg_catalog, pg_temp AS $$
    SELECT jsonb_build_object('locktype', locktype, 'mode', mode || 'Lock', 'granted', true, 'objsubid', -1, 'fastpath', fastpath,
        'virtualtransaction', coalesce(listed -> 0 ->> 'virtualtransaction', ''), 'virtualxid', CASE WHEN locktype = 'virtualxid' THEN '' END,
        'page', CASE WHEN locktype IN ('page', 'tuple') THEN 0 END, 'tuple', CASE WHEN locktype = 'tuple' THEN 1 END)
    FROM (VALUES
        (session ? 'queried', '{relation}'::text[], '{AccessShare,RowShare,RowExclusive}'::text[]),
        (session ? 'commanded', '{relation,object}', '{AccessShare,RowShare,RowExclusive,ShareUpdateExclusive,Share,ShareRowExclusive,Exclusive,AccessExclusive}'),
        (session ? 'serialized', '{relation,page,tuple}', '{SIRead}'),
        (listed @> '[{"locktype": "transactionid", "granted": false}]', '{tuple}', '{AccessShare,RowShare,Exclusive,AccessExclusive}'),
        (session ? 'xact_start' AND NOT listed @> '[{"locktype": "virtualxid"}]', '{virtualxid}', '{Exclusive}')
    ) doubts (applies, locktypes, modes), unnest(locktypes) locktype, unnest(modes) mode, unnest('{true,false}'::bool[]) fastpath
    WHERE applies
$$;

-- See judgeLocks in package rewrite.
CREATE OR REPLACE FUNCTION tine_run.known_lock(objsubid int2) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    IF objsubid IS NOT NULL THEN
        RAISE 'showing all the locks that a transaction holds on relations and rows is not supported in a branch'
        USING ERRCODE = 'TN004', HINT = 'Ask only for locks that are waited for (NOT granted), for advisory locks, or for the mode of a LOCK TABLE.';
    END IF;
    RETURN true;
END $$;

-- The rows of pg_locks. The doubtful ones come last, so that EXISTS may stop before them.
CREATE OR REPLACE FUNCTION tine_run.locks() RETURNS jsonb
LANGUAGE sql SET search_path = pg_catalog, pg_temp RETURN (
    SELECT jsonb_agg(lock || jsonb_build_object('pid', session -> 'pid', 'database', CASE WHEN lock ->> 'locktype' NOT IN ('virtualxid', 'transactionid') THEN session -> 'datid' END)
        ORDER BY lock ? 'objsubid')
    FROM tine_run.sessions(), coalesce(CASE WHEN own THEN tine_run.own_locks() ELSE session -> 'locks' END, '[]') listed,
        LATERAL (SELECT jsonb_array_elements(listed) UNION ALL SELECT tine_run.doubtful_locks(session, listed)) locks (lock));

-- The rows of pg_stat_activity.
CREATE OR REPLACE FUNCTION tine_run.activity() RETURNS jsonb
LANGUAGE sql SET search_path = pg_catalog, pg_temp RETURN (
    SELECT jsonb_agg(session || jsonb_build_object('usename', current_user, 'usesysid', current_user::regrole::oid, 'backend_type', 'client backend')
        || CASE WHEN own THEN jsonb_build_object('xact_start', tine_run.now(), 'query_start', statement_timestamp(), 'state_change', statement_timestamp(),
            'backend_xid', pg_current_xact_id_if_assigned()::xid, 'backend_xmin', pg_snapshot_xmin(pg_current_snapshot())::xid) ELSE '{}' END)
    FROM tine_run.sessions());

CREATE OR REPLACE FUNCTION tine_run.pg_blocking_pids(pid int) RETURNS int[]
LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp RETURN ARRAY(
    SELECT blocker::int FROM tine_run.sessions(), jsonb_array_elements(session -> 'blockers') blocker WHERE (session ->> 'pid')::int = pid);

-- The door carries a signal out when it hears the notice, and so before it passes on the result. It reaches only the branch's own sessions.
CREATE OR REPLACE FUNCTION tine_run.signal(pid int, terminate bool) RETURNS bool
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT tine_run.told_sessions() @> jsonb_build_array(jsonb_build_object('pid', pid)) THEN
        RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
        RETURN false;
    ELSIF tine_run.told_sessions() @> jsonb_build_array(jsonb_build_object('pid', pid, 'protected', true)) THEN
        RAISE 'permission denied to %', CASE WHEN terminate THEN 'terminate process' ELSE 'cancel query' END
        USING ERRCODE = 'insufficient_privilege', DETAIL = 'Read-only credentials may signal only their own session.';
    ELSIF pid = tine_run.pg_backend_pid() AND NOT terminate THEN
        RAISE 'canceling statement due to user request' USING ERRCODE = 'query_canceled';
    END IF;
    RAISE INFO '% %', pid, terminate USING ERRCODE = 'TN016';
    PERFORM pg_sleep(3600) WHERE pid = tine_run.pg_backend_pid(); -- until the door ends this process, lest the statement commit
    RETURN true;
END $$;

-- The door waits for the session to end, whatever the timeout.
CREATE OR REPLACE FUNCTION tine_run.pg_terminate_backend(pid int, timeout int8 = 0) RETURNS bool
LANGUAGE sql STRICT RETURN CASE WHEN timeout < 0 THEN tine_run.refuse('22003', '"timeout" must not be negative') ELSE tine_run.signal(pid, true) END;

CREATE OR REPLACE FUNCTION tine_run.pg_cancel_backend(pid int) RETURNS bool
LANGUAGE sql STRICT RETURN tine_run.signal(pid, false);
