package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

const largeTables = `CREATE TABLE parent (id serial PRIMARY KEY, code text UNIQUE, stamp text);
	CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent);
	CREATE TABLE log (line text);
	INSERT INTO parent (code) SELECT n FROM generate_series(1, 21000) n; INSERT INTO child VALUES (1, 1); INSERT INTO log SELECT code FROM parent;
	CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.stamp := ''fired''; RETURN NEW; END';
	CREATE TRIGGER stamp BEFORE INSERT ON parent FOR EACH ROW EXECUTE FUNCTION stamp();
	GRANT SELECT ON parent TO pg_monitor; ANALYZE`

const largeRows = `SELECT concat_ws(' ', (SELECT count(*) || ':' || max(stamp) FROM parent), (SELECT count(*) FROM child), (SELECT count(*) FROM log))`

func TestTruncateOfALargeTableWritesNoRows(t *testing.T) {
	prepare(t, largeTables)
	main, before, fork := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main"), shared.Fork(t, "main")
	const definition = `SELECT (oid, relacl, ARRAY(SELECT conname FROM pg_constraint WHERE c.oid IN (conrelid, confrelid) ORDER BY 1),
		ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'stamp')) FROM pg_class c WHERE oid = 'parent'::regclass`
	was, s, other := main.column(definition), connect(t, fork.DatabaseURL()), connect(t, fork.DatabaseURL())
	require.Contains(t, s.outcome(`TRUNCATE parent`), "0A000")
	s.must(`BEGIN; TRUNCATE parent, log CASCADE; ROLLBACK`)
	require.Equal(t, []string{"1 21000"}, s.column(largeRows))
	require.Equal(t, []string{"1 21000"}, other.column(largeRows))

	s.must(`BEGIN; TRUNCATE parent, log RESTART IDENTITY CASCADE; INSERT INTO parent (code) VALUES ('a'); INSERT INTO child VALUES (2, 1); COMMIT`)
	require.Contains(t, s.outcome(`INSERT INTO child VALUES (3, 2)`), "23503")
	require.Contains(t, s.outcome(`INSERT INTO parent (code) VALUES ('a')`), "23505")
	require.Equal(t, []string{"1:fired 1 0"}, other.column(largeRows))
	side := main.column(`SELECT id FROM tine.tables WHERE relation = 'parent'::regclass`)[0]
	require.Equal(t, []string{"0"}, main.column(`SELECT count(*) FROM tine_rows.v`+side))

	lands(t, fork)
	require.Equal(t, []string{"1:fired 1 0"}, main.column(largeRows))
	require.Equal(t, was, main.column(definition))
	require.Equal(t, []string{"1 21000"}, connect(t, before.DatabaseURL()).column(largeRows))
}

func TestTruncateOfALargeTableLosesNothingThatTheTargetWrote(t *testing.T) {
	prepare(t, largeTables)
	parent := shared.Fork(t, "main")
	apart := shared.Fork(t, parent.Name)
	late, lateChild := shared.Fork(t, "main"), shared.Fork(t, parent.Name)
	change(t, late, `TRUNCATE parent CASCADE`)
	change(t, apart, `TRUNCATE log`)
	change(t, lateChild, `TRUNCATE parent CASCADE`)
	change(t, shared.Branch(t, "main"), `INSERT INTO parent (code) VALUES ('new')`)
	change(t, parent, `INSERT INTO parent (code) VALUES ('new')`)
	require.NotEmpty(t, shared.Merge(t, late.Name).Conflicts)
	require.NotEmpty(t, shared.Merge(t, lateChild.Name).Conflicts)
	require.Empty(t, shared.Merge(t, apart.Name).Conflicts)
	require.Equal(t, []string{"21001:fired 1 0"}, connect(t, parent.DatabaseURL()).column(largeRows))
}

func TestTruncateAloneShowsInADiffAndMerges(t *testing.T) {
	prepare(t, largeTables)
	main, fork, sibling := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, fork, `TRUNCATE parent CASCADE`)
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
	require.NoError(t, err)
	require.Equal(t, "all rows", diff.Changes[0].Key)
	lands(t, fork)
	require.Equal(t, []string{"0 21000"}, main.column(largeRows))

	change(t, fork, `INSERT INTO parent (code) VALUES ('a')`)
	lands(t, fork)
	change(t, sibling, `UPDATE parent SET stamp = 'late' WHERE id = 5`)
	require.NotEmpty(t, shared.Merge(t, sibling.Name).Conflicts)
	require.Equal(t, []string{"1:fired 0 21000"}, main.column(largeRows))
}
