-- What a direct write does in place of tine_run.begin_write and tine_run.lock. See direct.go.

-- Volatile, so that its snapshot follows the caller's locks.
CREATE OR REPLACE FUNCTION tine_run.admit_now(branch int8, generation text) RETURNS bool
LANGUAGE plpgsql AS $$ BEGIN RETURN tine_run.admit(branch, generation); END $$;

CREATE OR REPLACE FUNCTION tine_run.begin_directly(branch int8, tbl int8, generation text, discards int8) RETURNS bool
LANGUAGE sql RETURN tine_run.read_committed() AND pg_try_advisory_xact_lock_shared(tine_run.writers_key(branch))
    AND pg_try_advisory_xact_lock_shared(tine_run.table_key(branch, tbl, 3)) AND tine_run.vacant(tine_run.table_key(branch, tbl, 5), true)
    AND (pg_sequence_last_value('tine.last_hold') % 2 = 1) IS NOT TRUE
    AND (pg_sequence_last_value('tine.last_fence') <= discards AND generation = '' AND pg_sequence_last_value('tine.last_altered') < branch
         OR tine_run.admit_now(branch, generation));

-- Whether no other open transaction has written to the branch, or locked a row of it. None can until this one ends.
CREATE OR REPLACE FUNCTION tine_run.write_alone(branch int8) RETURNS bool
LANGUAGE sql RETURN pg_try_advisory_xact_lock(tine_run.writers_key(branch));

-- NO KEY UPDATE, if the table is not crowded and nobody holds the row.
CREATE OR REPLACE FUNCTION tine_run.lock_directly(branch int8, tbl int8, hash int8) RETURNS bool
LANGUAGE sql RETURN pg_try_advisory_xact_lock(tine_run.row_key(tine_run.table_key(branch, tbl, 0), hash)) AND tine_run.vacant(tine_run.table_key(branch, tbl, 0), true);

-- KEY SHARE, likewise.
CREATE OR REPLACE FUNCTION tine_run.share_directly(branch int8, tbl int8, hash int8) RETURNS bool
LANGUAGE sql RETURN pg_try_advisory_xact_lock_shared(tine_run.table_key(branch, tbl, 2))
    AND pg_try_advisory_xact_lock_shared(tine_run.row_key(tine_run.table_key(branch, tbl, 0), hash)) AND tine_run.vacant(tine_run.table_key(branch, tbl, 0), true);

-- tine_run.nextval, for a statement that draws once. It has the branch's context only meanwhile, since other branches' writes
-- may follow in its transaction. A failure would waste the value, so the door hands that to the next attempt as spare.
CREATE OR REPLACE FUNCTION tine_run.draw_directly(sequence oid, name name, shape int8[], columns text[], ceiling int8, bound int8, token text, spare text) RETURNS int8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    context text := set_config('tine.context', split_part(token, E'\n', 1), true);
    branch CONSTANT int8 := tine_run.verified_branch();
    source oid := tine_run.position(sequence);
    value CONSTANT int8 := coalesce(tine_run.spared(spare, source), tine_run.draw(sequence, name, shape, columns, ceiling, bound, source));
    at CONSTANT int8 := tine.next_order();
BEGIN
    IF source = sequence THEN -- it may just have got a position
        source := tine_run.position(sequence);
    END IF;
    RAISE INFO '% % % t f %', sequence, source, value, at USING ERRCODE = 'TN011';
    context := set_config('tine.context', '', true);
    RETURN CASE WHEN tine.note_use(branch, source, pg_backend_pid(), value, true, at) IS NOT NULL THEN value END;
END $$;

CREATE OR REPLACE FUNCTION tine_run.account_directly(branch int8, bytes int, allowed int8) RETURNS bool
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN tine_run.signed(stack) AND tine_run.account(branch, bytes, allowed);
END $$;
