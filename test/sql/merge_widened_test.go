package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAColumnThatLandedAndWasRetypedKeepsItsValues(t *testing.T) {
	for name, c := range map[string]struct{ kind, retype string }{
		"wider":       {"varchar(3)", `ALTER TABLE t ALTER c TYPE varchar(9); ALTER TABLE t ALTER c TYPE text`},
		"a new label": {"mood", `ALTER TYPE mood ADD VALUE 'c'`},
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE TYPE mood AS ENUM ('a', 'b')`)
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, fork, `ALTER TABLE t ADD c `+c.kind+`; INSERT INTO t VALUES (1, 'a')`)
			landsIn(t, fork, main)
			change(t, main, `INSERT INTO t VALUES (2, 'b')`)
			change(t, fork, c.retype)
			trial := shared.Fork(t, "main")
			landsIn(t, fork, trial)
			requireRows(t, trial, `TABLE t`, "(1,a) (2,b)")
		})
	}
}

func TestOursForAColumnThatBothWidenedKeepsTheTargetsValues(t *testing.T) {
	for _, name := range []string{"main", "branch"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, c varchar(3)); INSERT INTO t VALUES (1, 'old')`)
			source, target := shared.Branch(t, "main"), shared.Fork(t, "main")
			if name == "branch" {
				source = shared.Fork(t, "main")
			}
			change(t, source, `ALTER TABLE t ALTER c TYPE varchar(9); INSERT INTO t VALUES (2, 'source')`)
			change(t, target, `ALTER TABLE t ALTER c TYPE varchar(6); INSERT INTO t VALUES (3, 'target')`)
			require.True(t, settle(t, source, target, "ours").Landed)
			requireRows(t, target, `TABLE t`, "(1,old) (2,source) (3,target)")
		})
	}
}
