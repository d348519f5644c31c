-- A shortcut is a flat copy of all that one cut inherits from branches. It is a
-- layer like any other, whose branch is the cut's marker, negated. It goes when
-- the marker does, and by then every branch that could read it is fenced. For a cut
-- of another server's, the number is 2^62 plus the id of the branch that was forked from it, and it goes with that branch.
CREATE TABLE IF NOT EXISTS tine_run.shortcuts (marker int8 PRIMARY KEY);

-- Whether the shortcut exists, after making it if that takes at most budget rows.
-- reader is a branch that sees the cut. The caller's transaction is REPEATABLE READ.
CREATE OR REPLACE FUNCTION tine_run.build_shortcut(cut int8, reader int8, branches int8[], snapshots pg_snapshot[], budget int8) RETURNS bool
LANGUAGE plpgsql AS $$
DECLARE
    inherited CONSTANT text := 'tine_branch = ANY ($1) AND tine.current_in(($2)[array_position($1, tine_branch)], tine_from, tine_to)';
    t tine.tables;
    written tine.tables[];
    size int8;
BEGIN
    IF EXISTS (SELECT FROM tine_run.shortcuts WHERE marker = cut) THEN
        RETURN true;
    END IF;
    PERFORM tine.check_open(reader);
    FOR t IN SELECT * FROM tine.occupied() LOOP
        CONTINUE WHEN NOT EXISTS (SELECT FROM tine.written(ARRAY[t.id], branches));
        EXECUTE format('SELECT count(*) FROM (SELECT FROM tine_rows.v%s WHERE %s LIMIT $3 + 1) s', t.id, inherited)
        INTO size USING branches, snapshots, budget;
        budget := budget - size;
        IF budget < 0 THEN
            RETURN false;
        ELSIF size > 0 THEN
            written := written || t;
        END IF;
    END LOOP;
    INSERT INTO tine_run.shortcuts VALUES (cut);
    INSERT INTO tine.positions (sequence, branch, real)
    SELECT DISTINCT sequence, -cut, tine.position(sequence, branches, snapshots) FROM tine.positions WHERE branch = ANY (branches);
    FOREACH t IN ARRAY coalesce(written, '{}') LOOP
        EXECUTE format($sql$
            INSERT INTO tine_rows.v%1$s (tine_branch, tine_deleted, tine_extra %2$s)
            SELECT %3$s $3, tine_deleted, tine_extra %2$s FROM tine_rows.v%1$s v WHERE %4$s ORDER BY %5$s v.tine_branch DESC
        $sql$, t.id, (SELECT string_agg(', ' || attname, '') FROM pg_attribute -- a branch adds columns to its own tables
                      WHERE attrelid = ('tine_rows.v' || t.id)::regclass AND attnum > 0 AND NOT attisdropped AND attname !~ '^tine_'),
            'DISTINCT ON (' || nullif(array_to_string(t.key, ', '), '') || ')',
            inherited, nullif(array_to_string(t.key, ', '), '') || ',')
        USING branches, snapshots, -cut;
    END LOOP;
    RETURN true;
END $$;
