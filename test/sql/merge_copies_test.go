package sql

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// A refresh copies a table that main has made. The copy holds main's writes so far, and must pass them on.
func TestACopyBringsMainsWritesToASibling(t *testing.T) {
	for name, key := range map[string]string{"keyed": "PRIMARY KEY", "keyless": ""} {
		t.Run(name, func(t *testing.T) {
			prepare(t, stock)
			main, early, writer, late := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, main, `CREATE TABLE t (id int `+key+`); INSERT INTO t VALUES (1), (2), (3)`)
			landsIn(t, main, early)
			landsIn(t, main, writer)
			change(t, writer, `INSERT INTO t VALUES (9)`)
			change(t, main, `DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (4)`)
			landsIn(t, main, late)

			landsIn(t, late, early)
			requireRows(t, early, `TABLE t`, "(2) (3) (4)")
			require.Equal(t, key != "", tryInto(t, late, writer).Landed, "a ledger must be copied again, which would lose the target's row")

			landsIn(t, main, writer)
			change(t, main, `DELETE FROM t WHERE id = 2`)
			landsIn(t, main, late)
			landsIn(t, late, writer)
			requireRows(t, writer, `TABLE t`, "(3) (4) (9)")
		})
	}
}

func TestACopyKeepsMainsDeletionFromASibling(t *testing.T) {
	prepare(t, stock)
	main, early, late := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, main, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	landsIn(t, main, early)
	change(t, main, `DELETE FROM t`)
	landsIn(t, main, late)
	change(t, early, `UPDATE t SET n = 1`)
	require.Len(t, tryInto(t, early, late).Conflicts, 1)
}

func TestARewriteMeetsMainsWritesInACopy(t *testing.T) {
	prepare(t, stock)
	main, early, late := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, main, `CREATE TABLE t (n int)`)
	landsIn(t, main, early)
	change(t, main, `INSERT INTO t VALUES (1)`)
	landsIn(t, main, late)
	change(t, early, `ALTER TABLE t ALTER n TYPE int USING n + 1`)
	require.Len(t, tryInto(t, early, late).Conflicts, 1)
	require.Len(t, tryInto(t, late, early).Conflicts, 1)
}

func TestRemovingARowThatWasLeftOutDoesNotBringItBack(t *testing.T) {
	prepare(t, `CREATE TABLE t (n int); INSERT INTO t VALUES (1)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, main, `INSERT INTO t VALUES (2)`)
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: "main", Into: fork.Name, Exclude: []api.Exclusion{{Store: branch.Rows, Name: "t"}}})
	require.NoError(t, err)
	change(t, main, `DELETE FROM t WHERE n = 2`)
	require.True(t, settle(t, main, fork, "ours").Landed)
	landsIn(t, fork, main)
	requireRows(t, main, `TABLE t`, "(1)")
	change(t, fork, `INSERT INTO t VALUES (2)`)
	requireRows(t, fork, `TABLE t`, "(1) (2)")
}

// Release 0.4.0 carried no history into a table that a revert refilled.
func TestTheUpgradeMendsAnEarlierRefill(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, name varchar(10)); INSERT INTO t VALUES (1, 'a'), (2, 'b')`)
	main, editor, reader := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, editor, `UPDATE t SET name = 'z' WHERE id = 1`)
	change(t, main, `DELETE FROM t WHERE id = 1`)
	migrator := shared.Fork(t, "main")
	change(t, migrator, `ALTER TABLE t ALTER name TYPE varchar(20)`)
	merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: migrator.Name, KeepSeconds: new(20.0)})
	require.NoError(t, err)
	_, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
	require.NoError(t, err)
	direct := connect(t, shared.Plan.DatabaseURL())
	direct.must(direct.column(`SELECT format('DELETE FROM tine_rows.h%s WHERE c1 = 1', id) FROM tine.tables WHERE relation = 't'::regclass`)[0])

	step, err := os.ReadFile("../../internal/rows/store/sql/upgrade/5/refills.sql")
	require.NoError(t, err)
	direct.must(string(step))
	require.NotEmpty(t, tryInto(t, editor, main).Conflicts)
	landsIn(t, main, reader)
	requireRows(t, reader, `TABLE t`, "(2,b)")
}
