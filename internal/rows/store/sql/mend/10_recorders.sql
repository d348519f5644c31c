-- The recorders of an earlier release.
SELECT tine.create_recorder(t) FROM tine.tables t WHERE relation IS NOT NULL;

-- Its triggers lack the note of tine.stayed_on. The first update makes each row this transaction's.
DO $$
DECLARE
    unnoted CONSTANT oid[] := ARRAY(SELECT oid FROM pg_trigger WHERE (tgname, tgparentid, tgenabled, tgargs) = ('tine_history', oid, 'A', ''));
BEGIN
    IF unnoted <> '{}' AND NOT tine.managed() THEN
        UPDATE pg_trigger SET tgargs = '' WHERE oid = ANY (unnoted);
        UPDATE pg_trigger SET tgargs = xidsend(xmin) WHERE oid = ANY (unnoted);
    END IF;
END $$;
