-- The role that branches log in as, and all that it may touch outside their generated views.
DO $$ BEGIN
    IF to_regrole('{{.Role}}') IS NULL THEN
        CREATE ROLE {{.Role}};
    END IF;
    IF to_regrole('{{.Role}}_indexes') IS NULL THEN -- it owns side indexes, and nobody logs in as it
        CREATE ROLE {{.Role}}_indexes IN ROLE {{.Role}};
    END IF;
    EXECUTE format('GRANT CONNECT, TEMPORARY ON DATABASE %I TO {{.Role}}', current_database());
END $$;
ALTER ROLE {{.Role}} LOGIN PASSWORD '{{.Password}}';
-- For the door, which gives it at login. Package setting keeps it from branches.
-- All databases of a server share the row that holds such grants, and no lock of ours reaches the others.
DO $$ BEGIN
    FOR attempt IN 1 .. 100 LOOP
        BEGIN
            GRANT SET ON PARAMETER temp_file_limit TO {{.Role}};
            EXIT;
        EXCEPTION WHEN unique_violation OR internal_error THEN
            IF attempt = 100 THEN
                RAISE;
            END IF;
        END;
    END LOOP;
END $$;

REVOKE ALL ON ALL ROUTINES IN SCHEMA tine_run FROM PUBLIC;
GRANT USAGE ON SCHEMA tine_run TO {{.Role}};
GRANT EXECUTE ON ALL ROUTINES IN SCHEMA tine_run TO {{.Role}};
REVOKE EXECUTE ON FUNCTION tine_run.key, tine_run.ceiling, tine_run.track, tine_run.build_shortcut, tine_run.room_aside, tine_run.bill, tine_run.spent, tine_run.made_bytes,
    tine_run.has_versions, tine_run.mark, tine_run.locks_of FROM {{.Role}};
GRANT SELECT, INSERT, DELETE ON tine_run.events, tine_run.latch, tine_run.lock_sets, tine_run.tally TO {{.Role}};
GRANT SELECT, INSERT, UPDATE, DELETE ON tine_run.spilled TO {{.Role}};
GRANT SELECT ON tine_run.schemas, tine.last_fence, tine.last_altered, tine.last_hold, tine.last_rewrite, tine_run.last_caller TO {{.Role}};
ALTER FUNCTION tine_run.answer_latest OWNER TO {{.Role}};
ALTER FUNCTION tine_run.outline_as_branch OWNER TO {{.Role}};
ALTER FUNCTION tine_run.as_branch OWNER TO {{.Role}};
SELECT tine.conceal(); -- these grants, from dumps
