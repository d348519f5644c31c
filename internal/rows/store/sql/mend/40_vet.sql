-- The stray triggers that an earlier release let in.
DO $$
DECLARE
    stray record;
BEGIN
    FOR stray IN SELECT * FROM tine.stray_triggers s WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = 'tine_history')
        AND (SELECT tgparentid = 0 FROM pg_trigger WHERE oid = s.oid)
    LOOP
        EXECUTE format('DROP TRIGGER %I ON %s', stray.name, stray.relation::regclass);
    END LOOP;
END $$;

SELECT tine.close_bodies(ARRAY(SELECT function FROM tine.planned_uses(NULL)), NULL);
