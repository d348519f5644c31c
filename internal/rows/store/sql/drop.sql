-- Statements that delete everything of the branches $1, each in a transaction of its own.
-- A mirror that arrives meanwhile records itself again, and may hand a belonging on.
SELECT format('DELETE FROM tine.mirrors WHERE branch = ANY (%L)', $1::int8[])
UNION ALL
SELECT format('DELETE FROM tine_rows.v%s WHERE tine_branch = ANY (%L)', id, $1::int8[] || ARRAY(SELECT unnest($1::int8[]) + (1::int8 << 61))) -- see lineage.Records
FROM tine.written(ARRAY(SELECT id FROM tine.tables WHERE branch <> ALL ($1)), $1) id
UNION ALL
SELECT format('SELECT tine.drop_generation(%L)', generation) FROM tine.generations WHERE branch = ANY ($1)
UNION ALL
SELECT format('SELECT tine.drop_side_tables(id) FROM (SELECT id FROM tine.tables WHERE (id, branch) = (%s, %s) FOR UPDATE) owned', id, branch)
FROM tine.tables WHERE branch = ANY ($1)
UNION ALL
SELECT format('SELECT tine.drop_annex(name) FROM (SELECT name FROM tine.annexes WHERE (name, branch) = (%L, %s) FOR UPDATE) owned', name, branch)
FROM tine.annexes WHERE branch = ANY ($1)
UNION ALL
SELECT format('DELETE FROM tine.positions WHERE branch = ANY (%1$L); DELETE FROM tine.uses WHERE branch = ANY (%1$L)', $1)
UNION ALL
SELECT format('DELETE FROM tine.schemas WHERE branch = ANY (%1$L); DELETE FROM tine.lingering WHERE branch = ANY (%1$L)', $1)
UNION ALL
SELECT format('WITH gone AS (DELETE FROM tine_run.shortcuts WHERE marker - (1::int8 << 62) = ANY (%L) RETURNING marker) '
    'INSERT INTO tine.lingering SELECT -marker FROM gone ON CONFLICT DO NOTHING', $1) WHERE to_regnamespace('tine_run') IS NOT NULL
UNION ALL
SELECT format('DELETE FROM tine_run.written WHERE branch = ANY (%L)', $1) WHERE to_regnamespace('tine_run') IS NOT NULL
UNION ALL
SELECT format('DELETE FROM tine_run.additions WHERE branch = ANY (%L)', $1) WHERE to_regclass('tine_run.additions') IS NOT NULL
