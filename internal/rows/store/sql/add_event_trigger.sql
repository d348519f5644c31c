-- All of Tine's event triggers are made here. It is the one right of a superuser's that a managed main must give.
-- The function lasts only for the transaction that installs Tine.
CREATE OR REPLACE FUNCTION tine.add_event_trigger(name name, event name, function regproc) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE EVENT TRIGGER %1$I ON %2$I EXECUTE FUNCTION %3$s(); ALTER EVENT TRIGGER %1$I ENABLE ALWAYS', name, event, function);
END $$;
