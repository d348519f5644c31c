package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// However a table is stored, and whatever became of the row, two branches that chose differently meet again.
func TestOppositeChoicesMeet(t *testing.T) {
	const plain = `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)`
	for _, c := range []struct{ name, setup, prepared, main, ours, theirs string }{
		{"a deletion", plain, `DELETE FROM t`, `UPDATE t SET n = 30`, "", "(1,30)"},
		{"main's deletion", plain, `UPDATE t SET n = 20`, `DELETE FROM t`, "(1,20)", ""},
		{"two insertions", `CREATE TABLE t (id int PRIMARY KEY, n int)`, `INSERT INTO t VALUES (1, 20)`, `INSERT INTO t VALUES (1, 30)`, "(1,20)", "(1,30)"},
		{"a branch's column", plain, `ALTER TABLE t ADD note text DEFAULT 'x'; UPDATE t SET n = 20`, `UPDATE t SET n = 30`, "(1,20)", "(1,30)"},
		{"main's column", plain, `UPDATE t SET n = 20`, `ALTER TABLE t ADD note text DEFAULT 'x'; UPDATE t SET n = 30`, "(1,20)", "(1,30)"},
		{"a key of two parts", `CREATE TABLE t (id numeric, n int, tag text COLLATE "C" DEFAULT 'it''s', PRIMARY KEY (tag, id)); INSERT INTO t VALUES (1, 10)`,
			`UPDATE t SET n = 20`, `UPDATE t SET n = 30`, "(1,20)", "(1,30)"},
		{"partitions", `CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) STORED) PARTITION BY RANGE (id);
			CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (9); INSERT INTO t VALUES (1, 10)`, `UPDATE t SET n = 20`, `UPDATE t SET n = 30`, "(1,20)", "(1,30)"},
	} {
		for _, side := range []string{"ours", "theirs"} {
			t.Run(c.name+"/"+side, func(t *testing.T) {
				prepare(t, c.setup)
				main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
				change(t, prepared, c.prepared)
				child := shared.Fork(t, prepared.Name)
				change(t, main, c.main)
				require.True(t, settle(t, main, child, side).Landed)
				require.True(t, settle(t, prepared, main, side).Landed)
				mains, childs := c.ours, c.theirs
				if side == "theirs" {
					mains, childs = childs, mains
				}
				requireRows(t, main, `SELECT id, n FROM t`, mains)
				requireRows(t, child, `SELECT id, n FROM t`, childs)

				require.Len(t, tryInto(t, child, main).Conflicts, 1)
				require.True(t, settle(t, main, child, "ours").Landed)
				landsIn(t, child, main)
				requireRows(t, child, `SELECT id, n FROM t`, mains)
				requireRows(t, main, `SELECT id, n FROM t`, mains)
			})
		}
	}
}

// A refresh that takes main's row leaves the branch with nothing to show or to land there.
func TestAChoiceIsNoChange(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, fork, `UPDATE t SET n = 20`)
	change(t, main, `UPDATE t SET n = 30`)
	require.True(t, settle(t, main, fork, "ours").Landed)
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
	require.NoError(t, err)
	require.Empty(t, diff.Changes)
	written := connect(t, main.DatabaseURL()).column(`SELECT xmin::text FROM t`)
	require.Zero(t, tryInto(t, fork, main).Counts["rows"])
	require.Equal(t, written, connect(t, main.DatabaseURL()).column(`SELECT xmin::text FROM t`))
}

// A row that theirs keeps out for a constraint's sake was not chosen against the target's row at its own key. It is left out.
func TestARowThatAChoiceKeepsOutIsNotOverwritten(t *testing.T) {
	for _, key := range []string{"int", "numeric"} {
		t.Run(key, func(t *testing.T) {
			prepare(t, fmt.Sprintf(`CREATE TABLE t (id %s PRIMARY KEY, name text UNIQUE)`, key))
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, fork, `INSERT INTO t VALUES (1, 'taken')`)
			change(t, main, `INSERT INTO t VALUES (2, 'taken')`)
			require.True(t, settle(t, main, fork, "theirs").Landed)
			change(t, fork, `UPDATE t SET name = 'free'; INSERT INTO t VALUES (2, 'new')`)
			require.True(t, settle(t, fork, main, "theirs").Landed)
			requireRows(t, main, `TABLE t`, "(1,free) (2,taken)")
		})
	}
}
