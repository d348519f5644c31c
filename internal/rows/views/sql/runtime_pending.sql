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

DROP FUNCTION IF EXISTS tine_run.check_settled(oid, text, text); -- up to 0.6.0
CREATE OR REPLACE FUNCTION tine_run.check_settled(relation oid, id int8, name text, command text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM jsonb_object_keys(nullif(tine_run.recall('tine.pending'), '')::jsonb) key WHERE key ^@ (relation || ' ')) THEN
        RAISE 'cannot % "%" because it has pending trigger events', command, name USING ERRCODE = 'object_in_use';
    END IF;
    -- A query names the generated views of each table that it reads. A held cursor of an earlier transaction reads none any more.
    IF EXISTS (SELECT FROM pg_cursors c
               WHERE c.name <> '' AND c.creation_time >= transaction_timestamp() AND c.statement <> current_query()
                 AND c.statement !~ '^(/\*[^*]*\*/\s*)*(INSERT|UPDATE|DELETE|DO) '
                 AND c.statement ~ format('(FROM|JOIN|TABLE|,) \(*tine_g_\w+\.(rows|probed|steered|placed|sealed_[a-z]+)%1$s_|/\*tine views \[[ \d]*(\m%2$s\M|] tables \[[ \d]*\m%1$s\M)', id, relation)) THEN
        RAISE 'cannot % "%" because it is being used by active queries in this session', command, name USING ERRCODE = 'object_in_use';
    END IF;
END $$;
