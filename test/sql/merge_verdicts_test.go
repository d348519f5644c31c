package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A branch reverts a merge of its child's, which carried another branch's write to row 2. The child then wrote rows 1 and 2.
// So undoing row 1 is the branch's own verdict, and undoing row 2 would also undo the other's write.
func TestARevertOfAChildsMergeLeavesOutOnlyTheRowsThatOthersWrote(t *testing.T) {
	for _, name := range []string{"main", "a cousin"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'old'), (2, 'old')`)
			other, parent := shared.Branch(t, "main"), shared.Fork(t, "main")
			if name != "main" {
				other = shared.Fork(t, "main")
			}
			child := shared.Fork(t, parent.Name)
			change(t, other, `UPDATE t SET v = 'others' WHERE id = 2`)
			landsIn(t, other, child)
			change(t, child, `UPDATE t SET v = v || '+childs'`)
			landsIn(t, child, other)
			revert, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: landsWith(t, child, parent, api.MergeRequest{}), KeepSeconds: new(3600.0)})
			require.NoError(t, err)

			redone := shared.Fork(t, other.Name)
			require.True(t, settle(t, parent, other, "theirs").Landed)
			requireRows(t, other, `TABLE t`, "(1,old) (2,others+childs)")

			takesBack(t, revert.ID)
			change(t, parent, `UPDATE t SET v = 'parents'`)
			landsIn(t, parent, redone)
			requireRows(t, redone, `TABLE t`, "(1,parents) (2,parents)")
		})
	}
}

// Main holds its own edit as a version that the fork wrote, by a join or by redoing a refresh. The fork's revert of that merge must not undo it unasked.
func TestRevertingWhatAMergeWroteItselfSparesMainsEdit(t *testing.T) {
	revert := func(t *testing.T, merge uint64) uint64 {
		reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merge, KeepSeconds: new(3600.0)})
		require.NoError(t, err)
		require.True(t, reply.Landed, "%s", reply.Conflicts)
		return reply.ID
	}
	for _, name := range []string{"joined", "joined, through a sibling", "redone", "joined, and reverted twice"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'old', 'old')`)
			main, fork, sibling := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, main, `UPDATE t SET a = 'mains'`)
			if name != "redone" {
				change(t, fork, `UPDATE t SET b = 'forks'`)
			}
			merge := landsWith(t, main, fork, api.MergeRequest{Combine: true})
			if name == "redone" {
				merge = revert(t, revert(t, merge))
			}
			landsIn(t, fork, main)
			if name == "joined, and reverted twice" {
				merge = revert(t, revert(t, merge))
			}
			revert(t, merge)
			if name == "joined, through a sibling" {
				landsIn(t, fork, sibling)
				fork = sibling
			}
			require.True(t, settle(t, fork, main, "theirs").Landed)
			requireRows(t, main, `SELECT a FROM t`, "(mains)")
		})
	}
}

// Main holds its own edit under a later one, which the fork's revert replaces by a choice. Only that row is then a conflict.
func TestOursInTheRevertOfARefreshSparesMainsEdit(t *testing.T) {
	const edit = `UPDATE t SET b = b || '+'`
	for _, name := range []string{"the fork's", "the fork's earlier", "main's", "a sibling's", "through a sibling", "redone", "reverted twice"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'old', 'old'), (2, 'old', 'old')`)
			main, fork, sibling := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, main, `UPDATE t SET a = 'mains' WHERE id = 1`)
			request := api.RevertRequest{Merge: landsWith(t, main, fork, api.MergeRequest{}), KeepSeconds: new(3600.0)}
			switch name {
			case "main's":
				change(t, main, edit)
				landsIn(t, main, fork)
			case "a sibling's":
				landsIn(t, main, sibling)
				change(t, sibling, edit)
				landsIn(t, sibling, fork)
				landsIn(t, sibling, main)
			default:
				change(t, fork, edit)
				landsIn(t, fork, main)
			}
			if name == "the fork's earlier" {
				change(t, fork, edit+` WHERE id = 1`)
			}
			revert := func() api.MergeReply {
				reply, err := shared.Client.Revert(t.Context(), request)
				require.NoError(t, err)
				if reply.Landed {
					request.Merge, request.Choices = reply.ID, nil
				}
				return reply
			}
			request.Choices = []api.Choice{{Conflict: revert().Conflicts[0].ID, Take: "ours"}}
			require.True(t, revert().Landed)
			change(t, fork, `UPDATE t SET a = 'forks' WHERE id = 2`)
			choice := "theirs"
			switch name {
			case "through a sibling":
				landsIn(t, fork, sibling)
				fork = sibling
			case "redone":
				require.True(t, revert().Landed)
				choice = ""
			case "reverted twice":
				require.True(t, revert().Landed)
				require.True(t, revert().Landed)
			}
			require.True(t, settle(t, fork, main, choice).Landed)
			requireRows(t, main, `TABLE t`, "(1,mains,old+) (2,forks,old+)")
		})
	}
}
