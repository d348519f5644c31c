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

CREATE OR REPLACE FUNCTION tine_run.age(timestamptz) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamptz, $1);
CREATE OR REPLACE FUNCTION tine_run.age(timestamp) RETURNS interval
LANGUAGE sql STABLE PARALLEL SAFE RETURN age(tine_run."current_date"()::timestamp, $1);
CREATE OR REPLACE FUNCTION tine_run.age(xid) RETURNS int LANGUAGE sql STABLE PARALLEL RESTRICTED RETURN age($1);
