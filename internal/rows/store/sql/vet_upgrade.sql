-- Stops an upgrade before it changes anything, if an earlier release took what planned.sql forbids.
DO $$
DECLARE
    faults CONSTANT text := (SELECT string_agg(fault, ' ') FROM tine.planned_faults() fault);
BEGIN
    IF faults IS NOT NULL THEN
        RAISE 'the database is not ready for this release. Connect to it directly, mend this, and start the node again: %', faults;
    END IF;
END $$;
