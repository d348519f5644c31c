-- What a write of many rows needs in order to go as sets. See sets.go.

-- The setting tine.singly counts down the rows of the running statement. Those that find it at 0 are left for a set.
CREATE OR REPLACE FUNCTION tine_run.begin_singly() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
    done text := set_config('tine.singly', (TG_ARGV[0]::int + 1)::text, true) || set_config('tine.staged', '0', true);
BEGIN
    RETURN NULL;
END $$;

-- Rows are charged only once they are stored. Until then temp_file_limit bounds the small ones, and this the large, which that does not see.
CREATE OR REPLACE FUNCTION tine_run.weigh_staged() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
    bytes CONSTANT int8 := set_config('tine.staged', (current_setting('tine.staged')::int8 + pg_column_size(NEW))::text, true);
BEGIN
    PERFORM tine_run.within_limit(bytes, tine_run.field(7)::int8);
    RETURN NEW;
END $$;

CREATE OR REPLACE FUNCTION tine_run.is_left() RETURNS bool
LANGUAGE sql RETURN current_setting('tine.singly') = '0';

-- Tells the door whether an error may now hide an earlier row's. After such a one, it sets tine.row_by_row and runs the statement again.
CREATE OR REPLACE FUNCTION tine_run.note_gathering(gathering bool) RETURNS void
LANGUAGE plpgsql AS $$ BEGIN RAISE INFO '%', gathering USING ERRCODE = 'TN008'; END $$;

-- Counts a row, and says whether it is the first to be left. A temporary function, which no translation knows of, might look for the rows so far.
CREATE OR REPLACE FUNCTION tine_run.leaves_rest() RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    remaining int8 := current_setting('tine.singly')::int8 - 1;
BEGIN
    IF remaining = 0 THEN
        IF NOT tine_run.read_committed() OR tine_run.recall('tine.row_by_row') <> '' OR EXISTS (SELECT FROM pg_catalog.pg_depend
            WHERE (refclassid, refobjid, classid) = ('pg_catalog.pg_namespace'::regclass, pg_my_temp_schema(), 'pg_catalog.pg_proc'::regclass)) THEN
            remaining := -1;
        ELSE
            PERFORM tine_run.note_gathering(true);
        END IF;
    END IF;
    RETURN set_config('tine.singly', remaining::text, true) = '0';
END $$;

-- One uncommitted row here holds thousands of the locks that tine_run.lock would take one by one. Whoever wants one of them
-- tries to add a row for it, and so waits. The kinds are ranges that are adjacent just where they conflict:
-- 0 wants to share, 1 holds exclusively, 2 wants exclusively and 3 holds shared. Every row is gone by commit.
--
-- What must hold: a transaction adds a set only while no other has a lock in the table, and after it has crowded
-- the table and taken its key 6. So everybody who comes later looks here, and nobody who came earlier is overlooked.
CREATE OR REPLACE FUNCTION tine_run.drop_lock_set() RETURNS trigger
LANGUAGE plpgsql AS $$ BEGIN DELETE FROM tine_run.lock_sets WHERE ctid = NEW.ctid; RETURN NULL; END $$;

DO $$ BEGIN
    IF to_regclass('tine_run.lock_sets') IS NULL THEN
        CREATE UNLOGGED TABLE tine_run.lock_sets (
            crowded int8range NOT NULL, hashes int8multirange NOT NULL, kind int4range NOT NULL,
            EXCLUDE USING gist (crowded WITH &&, hashes WITH &&, kind WITH -|-));
        ALTER TABLE tine_run.lock_sets ALTER hashes SET STORAGE EXTERNAL;
        CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON tine_run.lock_sets DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION tine_run.drop_lock_set();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION tine_run.spot(hash int8) RETURNS int8range
LANGUAGE sql IMMUTABLE RETURN int8range(hash >> 1, (hash >> 1) + 1);

-- Whether surely no other open transaction has written one of the branch's tables.
CREATE OR REPLACE FUNCTION tine_run.writes_alone(tbl int8) RETURNS bool
LANGUAGE plpgsql AS $$ BEGIN RETURN tine_run.vacant(tine_run.table_key(tine_run.branch(), tbl, 3), true); END $$;

-- tine_run.lock for each of some values.
CREATE OR REPLACE FUNCTION tine_run.lock_all(tbl int8, hashes int8[], exclusive bool) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    crowded CONSTANT int8 := tine_run.table_key(tine_run.branch(), tbl, 0);
BEGIN
    IF tine_run.holds_whole(tine_run.held(), tbl) OR hashes = '{}' THEN
        RETURN true;
    ELSIF tine_run.join_lockers(crowded, exclusive) AND tine_run.locks_alone(crowded) THEN
        BEGIN
            IF tine_run.acquire(crowded # (6::int8 << 32), true, 'n') AND tine_run.acquire(crowded, false, 'w') THEN
                INSERT INTO tine_run.lock_sets
                SELECT tine_run.spot(crowded), range_agg(tine_run.spot(hash)), CASE WHEN exclusive THEN int4range(1, 2) ELSE int4range(3, 4) END
                FROM (SELECT unnest(hashes) ORDER BY 1) sorted (hash); -- numbers are sorted faster than ranges
                IF tine_run.locks_alone(crowded) THEN
                    RETURN true;
                END IF;
            END IF;
            RAISE SQLSTATE 'TN0RB';
        EXCEPTION WHEN SQLSTATE 'TN0RB' THEN -- another came in between
        END;
    END IF;
    PERFORM tine_run.lock(tbl, hash, exclusive, 'w') FROM unnest(hashes) hash;
    RETURN true;
END $$;

-- Waits until no other transaction's set stands in the way of a lock. It keeps nothing.
CREATE OR REPLACE FUNCTION tine_run.meet_sets(crowded int8, hash int8, exclusive bool) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tine_run.lock_sets
    VALUES (tine_run.spot(crowded), multirange(tine_run.spot(hash)), CASE WHEN exclusive THEN int4range(2, 3) ELSE int4range(0, 1) END) ON CONFLICT DO NOTHING;
    RAISE SQLSTATE 'TN0RB';
EXCEPTION WHEN SQLSTATE 'TN0RB' THEN
    RETURN true;
END $$;

-- The same, for a moment only. A longer wait is for key 6, which unlike a row is freed when the holder rolls back to an earlier savepoint.
CREATE OR REPLACE FUNCTION tine_run.passes_sets(crowded int8, hash int8, exclusive bool) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    RETURN tine_run.meet_sets(crowded, hash, exclusive);
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine_run.holds_in_set(crowded int8, hash int8, exclusive bool) RETURNS bool
LANGUAGE sql RETURN EXISTS (
    SELECT FROM tine_run.lock_sets s WHERE s.crowded && tine_run.spot($1) AND hashes && tine_run.spot(hash) AND (kind @> 1 OR NOT exclusive));

CREATE OR REPLACE FUNCTION tine_run.all_differ(hashes int8[]) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN (SELECT count(DISTINCT hash) = count(*) FROM (SELECT unnest(hashes)) given (hash));
