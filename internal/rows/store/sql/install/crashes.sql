-- A crash or a failover empties unlogged tables, and leaves no history of that. The cuts from before it
-- cannot be shown, so the table gets new side tables and its old ones refuse to be read.
--
-- tine.lives is unlogged too. It is empty from such a crash until tine.outlive_crash has dealt with it.

-- The live rows of side tables that have lost them.
CREATE OR REPLACE FUNCTION tine_rows.lost(name text) RETURNS SETOF record
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RAISE 'this branch has lost the rows of table %: it is unlogged and a crash of the database emptied it, or Tine''s triggers on it were off', name
    USING ERRCODE = 'feature_not_supported', HINT = 'Fork main again. A logged table keeps its rows through a crash.';
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.lost(text) TO PUBLIC;

-- Main's DDL calls this too, since it can drop such a table or make it logged before any node has reconnected.
CREATE OR REPLACE FUNCTION tine.note_losses() RETURNS void
LANGUAGE sql AS $$
    INSERT INTO tine.losses SELECT id FROM tine.tables
    WHERE NOT EXISTS (SELECT FROM tine.lives) AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (leaves) AND relpersistence = 'u')
      AND to_regclass('tine.following') IS NULL -- a row host's copies are logged, and its leaves are OIDs of main's server
    ON CONFLICT DO NOTHING
$$;

-- The live rows of a table that a row host does not have.
CREATE OR REPLACE FUNCTION tine_rows.lost(name text, reason text) RETURNS SETOF record
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RAISE 'this branch cannot use table %: %', name, reason USING ERRCODE = 'feature_not_supported',
        HINT = 'The host tries again when main changes the table''s definition, as COMMENT ON TABLE does.';
END $$;
GRANT EXECUTE ON FUNCTION tine_rows.lost(text, text) TO PUBLIC;

DROP FUNCTION IF EXISTS tine.refuse_reads(int8);
CREATE OR REPLACE FUNCTION tine.refuse_reads(id int8, reason text DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    live CONSTANT regclass := 'tine_rows.l' || id;
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW %s AS SELECT * FROM tine_rows.lost(%L%s) AS (%s)', live,
        (SELECT name FROM tine.tables t WHERE t.id = refuse_reads.id), ', ' || quote_literal(reason),
        (SELECT string_agg(concat(attname, ' ', format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = live AND attnum > 0));
END $$;

CREATE OR REPLACE FUNCTION tine.current_timeline() RETURNS text
LANGUAGE sql RETURN left(pg_walfile_name(pg_current_wal_lsn()), 8);

-- A service may have standbys that no setting shows.
CREATE OR REPLACE FUNCTION tine.has_standbys() RETURNS bool
LANGUAGE sql STABLE RETURN tine.managed() OR current_setting('synchronous_standby_names') <> '';

-- Whoever runs the servers can promise that only a standby with every commit is ever promoted.
-- tine.failover = lossless spares each commit a second commit and a Raft write; the time saved was not measured. It is off because the
-- promotion of a wrong standby then loses commits unnoticed. Turn it on only if your failover keeps that promise. See journal/lost-commits.md.
-- A managed main ignores it, since there only the witness tells a promotion from a recovery to an earlier point.
CREATE OR REPLACE FUNCTION tine.failover_is_lossless() RETURNS bool
LANGUAGE sql STABLE RETURN NOT tine.managed() AND current_setting('tine.failover', true) IS NOT DISTINCT FROM 'lossless';

-- Whether a node must have a later marker recorded before it acknowledges a commit. See witness.go.
-- That goes on after the standbys have gone, since one that is promoted may not know that they have.
CREATE OR REPLACE FUNCTION tine.needs_witness() RETURNS bool
LANGUAGE sql STABLE RETURN NOT tine.failover_is_lossless() AND coalesce((SELECT witnessed_since FROM tine.timeline) <= now(), tine.has_standbys());

CREATE OR REPLACE FUNCTION tine.excuse_commits(span interval) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tine.timeline SET (synchronous, witnessed_since) = (false, now() + span)
    WHERE NOT tine.failover_is_lossless() AND (witnessed_since IS NOT NULL OR tine.has_standbys()) AND (span > '0' OR witnessed_since > now());
    RETURN FOUND;
END $$;

-- Takes the database as it now is to have every commit. An operator calls this, and reclaim keeps what it notes current.
-- A promotion is trusted once every node must have learnt that commits need a witness.
CREATE OR REPLACE FUNCTION tine.accept_recovery() RETURNS void
LANGUAGE sql AS $$
    UPDATE tine.timeline SET witnessed_since = pg_conf_load_time() WHERE witnessed_since IS NULL AND tine.has_standbys();
    UPDATE tine.timeline t SET (id, synchronous) = (now.id, now.synchronous)
    FROM (SELECT tine.current_timeline(), tine.has_standbys() AND (tine.failover_is_lossless() OR witnessed_since < now() - interval '1 second')
          FROM tine.timeline) now (id, synchronous)
    WHERE (t.id, t.synchronous) <> (now.id, now.synchronous)
$$;

-- A cut proves only the commits before it. Those after it are sure to have outlived a promotion
-- only if each waited for a standby and had a witness, and the recovery was not told to stop early.
CREATE OR REPLACE FUNCTION tine.check_recovery() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was CONSTANT tine.timeline := (SELECT t FROM tine.timeline t);
    stopped_early bool;
BEGIN
    IF was.id = tine.current_timeline() THEN
        RETURN;
    END IF;
    IF NOT tine.managed() THEN -- which may read no file
        SELECT bool_or(fields[3] <> 'no recovery target specified') INTO stopped_early
        FROM string_to_table(pg_read_file(format('pg_wal/%s.history', tine.current_timeline()), 0, 1 << 24, true), E'\n') line, string_to_array(line, E'\t') fields
        WHERE CASE WHEN cardinality(fields) = 3 THEN fields[1]::int8 >= ('x' || was.id)::bit(32)::int8 END;
    END IF;
    IF stopped_early OR NOT was.synchronous THEN
        RAISE 'the database %, so it may lack acknowledged commits; bring back the server that has them, or go on without them by running SELECT tine.accept_recovery() on it',
            CASE WHEN stopped_early THEN 'has been recovered to an earlier point' ELSE 'has failed over with no synchronous standby, or during a backup' END
        USING ERRCODE = 'cannot_connect_now';
    END IF;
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
    PERFORM tine.check_recovery();
    PERFORM tine.accept_recovery(), pg_advisory_xact_lock_shared(tine.schema_lock()), tine.note_losses();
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
