-- Tine draws from no sequence in a user's session. See numbers.sql.
CREATE SEQUENCE tine.object_ids;
CREATE SEQUENCE tine.table_ids;
LOCK tine.objects, tine.tables;
SELECT setval('tine.object_ids', nextval(pg_get_serial_sequence('tine.objects', 'id'))), setval('tine.table_ids', nextval(pg_get_serial_sequence('tine.tables', 'id')));
ALTER TABLE tine.objects ALTER id DROP IDENTITY, ALTER id SET DEFAULT tine.next_id('tine.object_ids');
ALTER TABLE tine.tables ALTER id DROP IDENTITY, ALTER id SET DEFAULT tine.next_id('tine.table_ids');
ALTER SEQUENCE tine.last_drawn SET LOGGED;
REVOKE SELECT ON tine.last_drawn FROM PUBLIC;

-- Each branch's latest use of a sequence from each backend, so that no two transactions want one row. See tine.own_readings.
CREATE TABLE tine.uses (
    branch   int8,
    sequence oid,
    backend  int,                            -- negative if it set the sequence, and zero for a merge
    value    int8 NOT NULL,
    called   bool NOT NULL,
    at       int8 NOT NULL,                  -- a tine.next_order
    PRIMARY KEY (branch, sequence, backend)
);

-- What the branches of earlier formats have drawn was not recorded. Sequence 0 says so.
UPDATE tine.draws SET readings = '{"0": null}' WHERE readings = '{}';
INSERT INTO tine.uses SELECT branch, 0, 0, 0, false, 0 FROM (SELECT branch FROM tine.annexes UNION SELECT branch FROM tine.positions) owners;
DO $$
DECLARE
    side name;
BEGIN
    FOR side IN SELECT relname FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND relname ~ '^[hv]\d+$' LOOP
        EXECUTE format(CASE WHEN side ^@ 'h' THEN 'ALTER TABLE tine_rows.%s ALTER tine_order SET DEFAULT tine.next_order()' ELSE
            'INSERT INTO tine.uses SELECT DISTINCT tine_branch, 0, 0, 0, false, 0 FROM tine_rows.%s WHERE tine_branch > 1 ON CONFLICT DO NOTHING' END, side);
    END LOOP;
END $$;
DROP SEQUENCE tine.history_order;
DROP FUNCTION IF EXISTS tine.state_in(oid, int8, int8);
