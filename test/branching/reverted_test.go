package branching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// These are merges that meet what a revert has left.

// landRevertibly merges, taking one side of each conflict, and returns the merge's id.
func (s *site) landRevertibly(into *site, take branch.Side) uint64 {
	s.t.Helper()
	request := api.MergeRequest{Into: into.Name, KeepSeconds: anHour}
	reply := s.merge(request)
	require.Equal(s.t, take == "", reply.Landed, "conflicts: %v", reply.Conflicts)
	if !reply.Landed {
		for _, conflict := range reply.Conflicts {
			request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: take})
		}
		reply = s.merge(request)
		require.Empty(s.t, reply.Conflicts)
	}
	return reply.ID
}

func mustRevert(t *testing.T, merge uint64) uint64 {
	t.Helper()
	reply := revert(t, api.RevertRequest{Merge: merge, KeepSeconds: anHour})
	require.Empty(t, reply.Conflicts)
	return reply.ID
}

func TestATableThatWasGivenBackIsNotDropped(t *testing.T) {
	root := newSite(t).fork()
	owner, cousin := root.fork(), root.fork()
	maker := owner.fork()
	has := func(s *site) (found bool) {
		require.NoError(t, s.sql.QueryRow(t.Context(), "SELECT to_regclass($1) IS NOT NULL", s.area+"_made").Scan(&found))
		return found
	}
	maker.exec("CREATE TABLE %s_made (id int PRIMARY KEY)")
	maker.exec("INSERT INTO %s_made VALUES (7)")
	made := maker.landRevertibly(owner, "")
	taken := owner.landRevertibly(cousin, "")
	removed := mustRevert(t, made)
	owner.mustLand(maker)
	require.False(t, has(maker), "a revert of a descendant's work travels")
	mustRevert(t, taken)
	mustRevert(t, removed)
	owner.mustLand(maker)
	require.True(t, has(maker))

	cousin.mustLand(owner)
	require.False(t, has(cousin))
	var id int
	require.NoError(t, owner.sql.QueryRow(t.Context(), "SELECT id FROM "+owner.area+"_made").Scan(&id))
	require.Equal(t, 7, id)
}

// The source has seen the very version that the target shows. But the target chose it over another, which the source then preferred.
func TestAChoiceOfTheirsOutlastsItsRevert(t *testing.T) {
	for _, name := range []string{"main", "branch"} {
		t.Run(name, func(t *testing.T) {
			target := newSite(t)
			if name == "branch" {
				target = target.fork()
			}
			loser := target.fork()
			loser.set("k", "rejected")
			target.set("k", "kept")
			dissenter, editor := target.fork(), target.fork()
			mustRevert(t, loser.landRevertibly(target, branch.Theirs))
			loser.landRevertibly(dissenter, branch.Ours)

			require.ElementsMatch(t, inEveryStore("k"), target.contested(dissenter.merge(api.MergeRequest{Into: target.Name})))
			require.Equal(t, everywhere("k", "kept"), target.read())
			editor.set("k", "edited")
			editor.mustLand(target)
			require.Equal(t, everywhere("k", "edited"), target.read())
		})
	}
}

// The maker has chosen the absence of what it made, and has not seen the taker restore that. A file or directory that is as both once had it gives way.
func TestTheRevertOfARevertIsAWrite(t *testing.T) {
	maker := newSite(t).fork()
	taker := maker.fork()
	maker.set("k", "made")
	for _, dir := range []string{"dir", "dir/inner"} {
		require.NoError(t, maker.files.Mkdir(t.Context(), maker.path(dir), 0o755))
	}
	maker.put(place{branch.Files, "dir/inner/k"}, "made")
	givenBack := mustRevert(t, maker.landRevertibly(taker, ""))
	taker.landRevertibly(maker, branch.Ours)
	require.Empty(t, maker.read())
	mustRevert(t, givenBack)

	want := []place{{branch.Rows, "k"}, {branch.Objects, "k"}}
	require.ElementsMatch(t, want, taker.contested(maker.merge(api.MergeRequest{Into: taker.Name})))
	require.ElementsMatch(t, want, maker.contested(taker.merge(api.MergeRequest{Into: maker.Name})))
	maker.landRevertibly(taker, branch.Theirs)
	require.Equal(t, contents{want[0]: "made", want[1]: "made"}, taker.read())
}
