-- Giving a host's tables the indexes of their layouts. See reindex.go.

-- Keeps branches from writing a table, and returns true, unless one is in the middle of that.
CREATE OR REPLACE FUNCTION tine.try_hold_versions(id int8) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    EXECUTE format('LOCK tine_rows.v%s IN SHARE MODE', id);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- It leaves to indexes.go the user's indexes of a copy that is larger than large bytes, and their mirrors on versions that a branch
-- is writing. To wait for that branch would end its transaction.
CREATE OR REPLACE FUNCTION tine.create_indexes(id int8, large int8) RETURNS void
LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
    mirror bool;
    held bool;
    definition text;
BEGIN
    FOR mirror, definition IN SELECT key ~ '^tine_rows\.v\d+_i', value FROM tine.copies c, jsonb_each_text(layout -> 'indexes')
        WHERE c.id = id AND to_regclass(key) IS NULL AND (key ~ '^tine_main\.t\d+_i' AND pg_relation_size('tine_main.t' || id) > large) IS NOT TRUE
    LOOP
        IF mirror THEN
            held := coalesce(held, tine.try_hold_versions(id));
            CONTINUE WHEN NOT held;
        END IF;
        BEGIN
            EXECUTE definition;
        EXCEPTION WHEN data_exception OR program_limit_exceeded OR invalid_object_definition OR undefined_object OR undefined_function THEN
            IF definition ^@ 'CREATE UNIQUE' THEN
                RAISE;
            END IF; -- reads do without it
        END;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION tine.build_indexes(id int8, large int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tine.create_indexes($1, large);
    UPDATE tine.copies c SET indexed = true WHERE c.id = $1;
END $$;

CREATE OR REPLACE FUNCTION tine.drop_indexes(names jsonb) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    name text;
BEGIN
    FOR name IN SELECT jsonb_array_elements_text(names) LOOP
        EXECUTE format('DROP INDEX IF EXISTS %s', name);
    END LOOP;
END $$;

-- These two do nothing, and return false, if the table is in long use.
CREATE OR REPLACE FUNCTION tine.try_drop_indexes(names jsonb) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    PERFORM tine.drop_indexes(names);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION tine.try_build_indexes(id int8, large int8) RETURNS bool
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    -- The cuts that have been pulled will be served either way, and they rely on a unique index.
    PERFORM set_config('lock_timeout', '0', true) FROM tine.copies c, jsonb_each_text(layout -> 'indexes')
    WHERE c.id = $1 AND to_regclass(key) IS NULL AND value ^@ 'CREATE UNIQUE';
    PERFORM tine.build_indexes($1, large);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Whether a merge, or other work of Tine's that began before some time, uses any of some relations. Nothing ends that for a change's sake.
CREATE OR REPLACE FUNCTION tine.held_by_merges(relations oid[], before timestamptz) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN EXISTS (
        SELECT FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
        WHERE relation = ANY (relations) AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND granted
          AND (pid IS NULL OR pid <> pg_backend_pid() AND NOT starts_with(usename, 'tine_branch') AND backend_type = 'client backend'
               AND application_name <> 'tine indexer' AND xact_start < before));
END $$;

-- Waits until none uses the tables of some indexes. All who read those tables would queue behind a drop meanwhile.
CREATE OR REPLACE FUNCTION tine.outwait_merges(indexes jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    WHILE tine.held_by_merges(ARRAY(SELECT indrelid FROM jsonb_array_elements_text(indexes) name JOIN pg_index ON indexrelid = to_regclass(name)), transaction_timestamp()) LOOP
        PERFORM pg_sleep(0.1);
    END LOOP;
END $$;

-- Does what those have left, with no turn, unless another node is at it.
CREATE OR REPLACE FUNCTION tine.reindex(id int8, stamp text, large int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_try_advisory_xact_lock(tine.lock_key(-1000 - 2 * $1)) THEN -- see tine.claim_copy
        PERFORM tine.outwait_merges(layout -> 'stale') FROM tine.copies c WHERE c.id = $1;
        PERFORM tine.drop_indexes(layout -> 'stale') FROM tine.copies c WHERE c.id = $1;
        PERFORM tine.create_indexes($1, large) FROM tine.copies c WHERE c.id = $1 AND snapshot IS NOT NULL;
        PERFORM tine.require_stamp($1, stamp);
        UPDATE tine.copies c SET layout = layout - 'stale', indexed = snapshot IS NOT NULL WHERE c.id = $1;
    END IF;
END $$;
