-- A branch's database, exported by Tine. Load it with: psql -v ON_ERROR_STOP=1 -1 -f FILE
-- It holds no owners, privileges, policies or rules.
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET lc_monetary = 'C';
SET IntervalStyle = postgres;
SET array_nulls = on;
SET xmloption = content;
SET check_function_bodies = off;
SET client_min_messages = warning;
SET search_path = pg_catalog, public;
