-- A crash or a failover empties unlogged tables, and leaves no history of that. The cuts from before it
-- cannot be shown, so the table gets new side tables and its old ones refuse to be read.
--
-- tine.lives is unlogged too. It is empty from such a crash until tine.outlive_crash has dealt with it.

-- The live rows of side tables that have lost them.
CREATE OR REPLACE FUNCTION tine_rows.lost(name text) RETURNS SETOF record
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RAISE 'a crash of the database emptied unlogged table %, and this branch has lost its rows', name
    USING ERRCODE = 'feature_not_supported', HINT = 'Fork main again. A logged table keeps its rows through a crash.';
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.lost TO PUBLIC;

-- Main's DDL calls this too, since it can drop such a table or make it logged before any node has reconnected.
CREATE OR REPLACE FUNCTION tine.note_losses() RETURNS void
LANGUAGE sql AS $$
    INSERT INTO tine.losses SELECT id FROM tine.tables
    WHERE NOT EXISTS (SELECT FROM tine.lives) AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (leaves) AND relpersistence = 'u')
    ON CONFLICT DO NOTHING
$$;

CREATE OR REPLACE FUNCTION tine.refuse_reads(id int8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    live CONSTANT regclass := 'tine_rows.l' || id;
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW %s AS SELECT * FROM tine_rows.lost(%L) AS (%s)', live,
        (SELECT name FROM tine.tables t WHERE t.id = refuse_reads.id),
        (SELECT string_agg(concat(attname, ' ', format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = live AND attnum > 0));
END $$;

-- Must succeed before a new connection reads through any cut, or takes one.
CREATE OR REPLACE FUNCTION tine.outlive_crash() RETURNS void
LANGUAGE plpgsql SET lock_timeout = '2s' SET enable_seqscan = on AS $$
DECLARE
    t tine.tables;
BEGIN
    IF EXISTS (SELECT FROM tine.lives) THEN
        RETURN;
    END IF;
    LOCK tine.lives IN EXCLUSIVE MODE;
    IF EXISTS (SELECT FROM tine.lives) THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(tine.schema_lock()), tine.note_losses();
    INSERT INTO tine.lives VALUES (extract(epoch FROM now()) * 1e6);
    FOR t IN SELECT * FROM tine.tables WHERE id IN (TABLE tine.losses) ORDER BY id LOOP
        IF t.relation IS NOT NULL THEN
            PERFORM tine.retire(t);
            UPDATE tine.tables SET former = NULL WHERE id = t.id;
            PERFORM tine.refresh('table', t.relation);
        END IF;
        PERFORM tine.refuse_reads(id) FROM tine.tables WHERE id = t.id;
        INSERT INTO tine.changes (side, unrecorded) VALUES (t.id, true);
    END LOOP;
    DELETE FROM tine.losses WHERE id NOT IN (SELECT id FROM tine.tables);
END $$;
