-- Keeping the index that a merge has built ahead (see land/prepared.go) out of what others make from main.

-- An index's definition without its name and table.
CREATE OR REPLACE FUNCTION tine.index_recipe(index oid) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT substr(definition, strpos(definition, ending) + length(ending))
    FROM pg_index, pg_get_indexdef(indexrelid) definition, format(' %s USING ', indrelid::regclass) ending WHERE indexrelid = index AND NOT indisunique);

-- pg_dump leaves out an index that is not valid, though writes keep it up. So the transaction that ends the build takes that
-- mark off again, and leaves a comment to say that the index is whole. A managed main cannot, and its dumps show Tine anyway.
--
-- CREATE TABLE (LIKE) copies such an index too. Its table is one that this transaction has locked.
CREATE OR REPLACE FUNCTION tine.hide_prepared() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off
SET standard_conforming_strings = on SET plpgsql.variable_conflict = error AS $$
DECLARE
    made record;
    sources bool[]; -- for each index that it may be a copy of, whether that is prepared
BEGIN
    IF TG_TAG NOT IN ('CREATE INDEX', 'CREATE TABLE', 'CREATE SCHEMA') OR starts_with(session_user, 'tine_branch') THEN
        RETURN;
    END IF;
    FOR made IN SELECT c.oid::regclass AS index, relname, (SELECT indrelid FROM pg_index WHERE indexrelid = c.oid) AS relation
        FROM pg_event_trigger_ddl_commands() d JOIN pg_class c ON c.oid = objid
        WHERE object_type = 'index' AND NOT relispartition
          AND EXISTS (SELECT FROM pg_class p WHERE p.relname > 'tine_prepared_' AND p.relname < 'tine_prepared_a')
    LOOP
        IF tine.is_prepared(made.relname) THEN
            IF NOT tine.managed() THEN
                UPDATE pg_index SET indisvalid = false WHERE indexrelid = made.index;
                INSERT INTO pg_description VALUES (made.index, 'pg_class'::regclass, 0, 'Built for a merge that has yet to land.');
            END IF;
        ELSIF TG_TAG <> 'CREATE INDEX' THEN
            SELECT array_agg(tine.is_prepared(relname)) INTO sources FROM pg_index JOIN pg_class ON oid = indexrelid
            WHERE CASE WHEN indrelid <> made.relation AND indrelid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessShareLock'))
                THEN tine.index_recipe(indexrelid) = tine.index_recipe(made.index) END;
            IF true = ALL (sources) AND TG_TAG = 'CREATE TABLE' THEN
                EXECUTE format('DROP INDEX %s', made.index);
            ELSIF true = ANY (sources) THEN
                RAISE 'cannot tell whether index % is a copy of one that a merge is building', made.index
                    USING ERRCODE = 'object_in_use', HINT = 'Try again once the merge has ended.';
            END IF;
        END IF;
    END LOOP;
END $$;

-- Its name puts it after Tine's other triggers, which would not find an index that it has dropped.
SELECT tine.add_event_trigger('tine_withhold_prepared', 'ddl_command_end', 'tine.hide_prepared')
WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tine_withhold_prepared');
