-- The rights that a database service gives its customer's login, on stock PostgreSQL.

ALTER ROLE admin CREATEDB CREATEROLE REPLICATION;
GRANT SET ON PARAMETER session_replication_role TO admin;

-- Services patch the server so that this login may create event triggers, and stock PostgreSQL has no such grant. So the one
-- function in which Tine creates them is made to run as a superuser, and the login is then given the triggers. It can abuse this.
CREATE FUNCTION information_schema.lend_event_triggers() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF session_user <> 'admin' THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_end' THEN
        UPDATE pg_proc SET proowner = to_regrole(current_user), prosecdef = true
        WHERE oid IN (SELECT objid FROM pg_event_trigger_ddl_commands()) AND proname = 'add_event_trigger';
    ELSE
        UPDATE pg_event_trigger SET evtowner = 'admin'::regrole WHERE evtname ^@ 'tine_' AND evtowner <> 'admin'::regrole;
    END IF;
END $$;
CREATE EVENT TRIGGER service_lends ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION information_schema.lend_event_triggers();
CREATE EVENT TRIGGER service_gives ON ddl_command_start WHEN TAG IN ('ALTER EXTENSION') EXECUTE FUNCTION information_schema.lend_event_triggers();
ALTER EVENT TRIGGER service_lends ENABLE ALWAYS;
ALTER EVENT TRIGGER service_gives ENABLE ALWAYS;

-- No dump shows a service's patches.
ALTER EXTENSION plpgsql ADD EVENT TRIGGER service_lends;
ALTER EXTENSION plpgsql ADD EVENT TRIGGER service_gives;
