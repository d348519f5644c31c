-- PostgreSQL will not alter a table for which its transaction has put off a check, and migrations that write and then alter
-- meet that on main. A branch puts off only the checks that fail at first, so it notes the others too, in tine.pending:
-- an object with the constraint's name for each table and constraint.

CREATE OR REPLACE FUNCTION tine_run.note_pending(relation oid, rule text, by_default bool) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    pending jsonb := coalesce(nullif(tine_run.recall('tine.pending'), ''), '{}');
BEGIN
    IF NOT pending ? (relation || ' ' || rule) AND tine_run.deferred(rule, by_default) THEN
        PERFORM set_config('tine.pending', (pending || jsonb_build_object(relation || ' ' || rule, rule))::text, true);
    END IF;
    RETURN true;
END $$;

-- NULL rules means all.
CREATE OR REPLACE FUNCTION tine_run.forget_pending(rules text[]) RETURNS text
LANGUAGE sql RETURN set_config('tine.pending', coalesce((
    SELECT jsonb_object_agg(key, value)::text FROM jsonb_each_text(nullif(tine_run.recall('tine.pending'), '')::jsonb) WHERE value <> ALL (rules)), ''), true);

CREATE OR REPLACE FUNCTION tine_run.check_settled(relation oid, name text, command text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM jsonb_object_keys(nullif(tine_run.recall('tine.pending'), '')::jsonb) key WHERE key ^@ (relation || ' ')) THEN
        RAISE 'cannot % "%" because it has pending trigger events', command, name USING ERRCODE = 'object_in_use';
    END IF;
END $$;
