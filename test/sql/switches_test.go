package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

func TestMergeCarriesADisabledForeignKey(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		change(t, target, `CREATE TABLE carts (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY, cart int REFERENCES carts)`)
		for _, step := range []struct{ change, orphan string }{{"DISABLE", "INSERT 0 1"}, {"ENABLE", "error 23503"}} {
			fork := shared.Fork(t, target.Name)
			change(t, fork, "ALTER TABLE lines "+step.change+" TRIGGER ALL")
			lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
			require.Empty(t, lines)
			require.Contains(t, connect(t, target.DatabaseURL()).outcome(`INSERT INTO lines VALUES (1, 1)`), step.orphan)
			change(t, target, `DELETE FROM lines`)
		}
	})
}
