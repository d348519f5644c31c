package sql

import (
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
			require.NotEmpty(t, tryInto(t, late, writer).Conflicts, "a new copy would lose the target's row")

			landsIn(t, main, writer)
			change(t, main, `DELETE FROM t WHERE id = 2`)
			landsIn(t, main, late)
			landsIn(t, late, writer)
			requireRows(t, writer, `TABLE t`, "(3) (4) (9)")
		})
	}
}

func TestUndoingARefreshSparesMainsKeylessRows(t *testing.T) {
	prepare(t, `CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, main, `INSERT INTO t VALUES (3)`)
	refresh, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: "main", Into: fork.Name, KeepSeconds: new(20.0)})
	require.NoError(t, err)
	_, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: refresh.ID})
	require.NoError(t, err)
	change(t, fork, `DELETE FROM t WHERE n = 1`)
	require.True(t, settle(t, fork, main, "theirs").Landed)
	requireRows(t, main, `TABLE t`, "(2) (3)")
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
