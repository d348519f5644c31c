package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A winner has taken main, which has taken its ancestor. It lands without that ancestor in a branch that has neither.
func TestSinceLandsNoKeylessRowThatMainHasTakenFromTheAncestor(t *testing.T) {
	for _, name := range []string{"main first", "the ancestor first", "not in main", "removed again"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE trail (name text)`)
			main, prepared, release := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			want := "(mains) (prepared) (winners)"
			change(t, prepared, `INSERT INTO trail VALUES ('prepared')`)
			if name == "removed again" {
				change(t, prepared, `DELETE FROM trail`)
				want = "(mains) (winners)"
			}
			if name != "not in main" {
				landsIn(t, prepared, main)
			}
			winner := shared.Fork(t, prepared.Name)
			change(t, main, `INSERT INTO trail VALUES ('mains')`)
			change(t, winner, `INSERT INTO trail VALUES ('winners')`)
			landsIn(t, main, winner)
			request := api.MergeRequest{Branch: winner.Name, Into: release.Name, Since: prepared.Name}
			if strings.HasSuffix(name, " first") {
				reply, err := shared.Client.Merge(t.Context(), request)
				require.NoError(t, err)
				require.Len(t, reply.Conflicts, 1)
				requireRows(t, release, `TABLE trail`, "")
			} else {
				landsWith(t, winner, release, request)
				requireRows(t, release, `TABLE trail`, "(mains) (winners)")
			}
			if name == "the ancestor first" {
				landsIn(t, prepared, release)
			} else {
				landsIn(t, main, release)
			}
			landsWith(t, winner, release, request)
			landsIn(t, prepared, release)
			requireRows(t, release, `TABLE trail`, want)
		})
	}
}

// A winner refreshes from its ancestor, and a later winner lands its work. Its own merge still brings what that refresh did.
func TestSinceBringsARefreshThatAnotherWinnerLeftOut(t *testing.T) {
	for name, news := range map[string]string{"nothing": `SELECT`, "a row": `INSERT INTO t VALUES ('news')`, "a deletion": `INSERT INTO t VALUES ('news'); DELETE FROM t WHERE v = 'news'`} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (v text PRIMARY KEY)`)
			main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, prepared, `INSERT INTO t VALUES ('fixture')`)
			first := shared.Fork(t, prepared.Name)
			change(t, prepared, news)
			landsIn(t, prepared, first)
			landsIn(t, prepared, first)
			second := shared.Fork(t, prepared.Name)
			change(t, first, `INSERT INTO t VALUES ('early')`)
			landsIn(t, first, second)
			landsWith(t, second, main, api.MergeRequest{Since: prepared.Name})
			change(t, first, `INSERT INTO t VALUES ('late')`)
			landsWith(t, first, main, api.MergeRequest{Since: prepared.Name})
			requireRows(t, main, `SELECT v FROM t WHERE v = 'news'`, map[bool]string{true: "(news)"}[name == "a row"])
			landsIn(t, prepared, main)
			landsIn(t, first, main)
			requireRows(t, main, `SELECT v FROM t WHERE v <> 'news'`, "(early) (fixture) (late)")
			requireRows(t, main, `SELECT count(*) = 4 FROM t`, map[bool]string{true: "(t)", false: "(f)"}[name == "a row"])
		})
	}
}
