-- Stand-ins for all that reads the time at which the transaction began. The door may have begun
-- it again since, on this connection or another, and then tine.began has the time of the client's BEGIN.

CREATE OR REPLACE FUNCTION tine_run.now() RETURNS timestamptz
LANGUAGE sql STABLE PARALLEL SAFE RETURN coalesce(nullif(current_setting('tine.began', true), '')::timestamptz, now());

-- Each has the name of its original, which a result or a FROM item takes from it.
CREATE OR REPLACE FUNCTION tine_run.transaction_timestamp() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();
CREATE OR REPLACE FUNCTION tine_run."current_timestamp"() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();
CREATE OR REPLACE FUNCTION tine_run."localtimestamp"() RETURNS timestamp LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();
CREATE OR REPLACE FUNCTION tine_run."current_date"() RETURNS date LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();
CREATE OR REPLACE FUNCTION tine_run."current_time"() RETURNS timetz LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();
CREATE OR REPLACE FUNCTION tine_run."localtime"() RETURNS time LANGUAGE sql STABLE PARALLEL SAFE RETURN tine_run.now();

-- Precedes each conversion of text to a time. PostgreSQL would read 'now' and its kin by its own transaction's clock.
CREATE OR REPLACE FUNCTION tine_run.clock_moved(text) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF $1 COLLATE "C" ~* '\mnow\M' OR $1 COLLATE "C" ~* '\m(today|tomorrow|yesterday)\M' AND tine_run."current_date"() <> current_date THEN
        RAISE 'could not read the clock in this way, since the transaction has been moved to another connection' USING ERRCODE = 'serialization_failure';
    END IF;
    RETURN $1;
END $$;

CREATE OR REPLACE FUNCTION tine_run.timely(text) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE RETURN CASE WHEN current_setting('tine.began', true) <> '' THEN tine_run.clock_moved($1) ELSE $1 END;

-- The same, for a value of any type that PL/pgSQL is about to convert.
CREATE OR REPLACE FUNCTION tine_run.timely_value(anyelement) RETURNS anyelement
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.current_setting('tine.began', true) OPERATOR(pg_catalog.<>) '' THEN
        PERFORM tine_run.clock_moved(pg_catalog.concat($1));
    END IF;
    RETURN $1;
END $$;

-- Follows an assignment whose source cannot be seen. Only such a word could have given the time, to the microsecond, at which the door began again.
CREATE OR REPLACE FUNCTION tine_run.check_assigned(value text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF strpos(value COLLATE "C", localtime::text) > 0 OR tine_run."current_date"() <> current_date AND value COLLATE "C" ~ '\d{4}' THEN
        PERFORM tine_run.clock_moved('now');
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.is_timely(anyelement) RETURNS bool
LANGUAGE sql STABLE PARALLEL SAFE AS $$
    SELECT CASE WHEN pg_catalog.current_setting('tine.began', true) OPERATOR(pg_catalog.<>) '' THEN tine_run.check_assigned(pg_catalog.concat($1)) END
$$;

CREATE OR REPLACE FUNCTION tine_run.age(timestamptz) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamptz, $1);
CREATE OR REPLACE FUNCTION tine_run.age(timestamp) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamp, $1);
CREATE OR REPLACE FUNCTION tine_run.age(xid) RETURNS int LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN age($1);
