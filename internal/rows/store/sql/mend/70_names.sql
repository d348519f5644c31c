-- What an earlier release made for branches under the user's own names. See hidden.sql.
-- Generations name types and collations, so renaming those begins an era, which row hosts follow. All else is known by its OID.
DO $$
DECLARE
    homes CONSTANT oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE nspname ~ '^tine_(a|was)_' AND to_regclass('tine.following') IS NULL);
    moves jsonb;
    era int8;
    statement text;
BEGIN
    SELECT jsonb_agg(jsonb_build_object('kind', kind, 'object', oid, 'lost', false,
        'from', tine.name(home, name), 'to', tine.name(home, tine.hidden(name))) ORDER BY oid) INTO moves
    FROM (
        SELECT 'type', t.oid, typnamespace, typname FROM pg_type t LEFT JOIN pg_class c ON c.oid = typrelid
        WHERE typsubscript <> 'array_subscript_handler'::regproc AND coalesce(relkind, 'c') = 'c'
        UNION ALL
        SELECT 'collation', oid, collnamespace, collname FROM pg_collation
    ) named (kind, oid, home, name) WHERE home = ANY (homes) AND name <> tine.hidden(name);
    IF moves IS NOT NULL THEN
        era := tine.end_era();
        FOR statement IN SELECT tine.moving(kind, "from", "to") FROM tine.moves_in(moves) LOOP
            EXECUTE statement;
        END LOOP;
        PERFORM tine.begin_era(era, moves), tine.respell_fields(ARRAY(SELECT id FROM tine.moved_columns(moves)));
    END IF;

    FOR statement IN
        SELECT format('ALTER %s RENAME CONSTRAINT %I TO %I',
            CASE contypid WHEN 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END, conname, tine.hidden(conname))
        FROM pg_constraint WHERE connamespace = ANY (homes) AND conname <> tine.hidden(conname)
        UNION ALL -- sequences, and the tables that anchor hash partitions
        SELECT format('ALTER TABLE %s RENAME TO %I', oid::regclass, tine.hidden(relname))
        FROM pg_class WHERE relnamespace = ANY (homes) AND relkind IN ('S', 'p') AND relname <> tine.hidden(relname)
        UNION ALL -- the constructors of ranges, which are a superuser's whoever made the range
        SELECT format('ALTER FUNCTION %s RENAME TO %I', oid::regprocedure, tine.hidden(proname))
        FROM pg_proc WHERE pronamespace = ANY (homes) AND proname <> tine.hidden(proname) AND NOT tine.managed()
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;
