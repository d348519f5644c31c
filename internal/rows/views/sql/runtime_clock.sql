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

-- Follows an assignment whose source cannot be seen. Only such a word is likely to have given the time at which the door began again,
-- to the microsecond or rounded, where the client's BEGIN would give another.
CREATE OR REPLACE FUNCTION tine_run.check_assigned(value text) RETURNS bool
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tine_run."current_date"() <> current_date AND value COLLATE "C" ~ '\d{4}' OR value COLLATE "C" ~ ':' AND EXISTS (
        SELECT FROM generate_series(0, 6) digits, pg_catalog."time"(localtime, digits) late
        WHERE late <> pg_catalog."time"(tine_run."localtime"(), digits) AND value COLLATE "C" ~ (replace(late::text, '.', '[.]') || '($|[^.0-9])')
    ) THEN
        PERFORM tine_run.clock_moved('now');
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION tine_run.began_again() RETURNS bool
LANGUAGE sql STABLE PARALLEL SAFE RETURN current_setting('tine.began', true) <> '';

CREATE OR REPLACE FUNCTION tine_run.age(timestamptz) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamptz, $1);
CREATE OR REPLACE FUNCTION tine_run.age(timestamp) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamp, $1);
CREATE OR REPLACE FUNCTION tine_run.age(xid) RETURNS int LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN age($1);
