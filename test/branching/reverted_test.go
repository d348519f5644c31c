package branching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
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

func TestABranchRevertsOnlyItsDescendantsWork(t *testing.T) {
	childThatTook := func(target, other *site) *site {
		child := target.fork()
		other.mustLand(child)
		return child
	}
	for _, c := range []struct {
		name    string
		source  func(main, parent, target *site) *site
		reverts bool
	}{
		{"a child", func(_, _, target *site) *site { return target.fork() }, true},
		{"a grandchild", func(_, _, target *site) *site { return target.fork().fork() }, true},
		{"a child that took the target", func(_, _, target *site) *site { return childThatTook(target, target) }, true},
		{"a child that took its sibling", func(_, _, target *site) *site { return childThatTook(target, target.fork()) }, true},
		{"a child that has of main what the target took", func(main, _, target *site) *site {
			child := target.fork()
			main.mustLand(target)
			target.mustLand(child)
			return child
		}, true},
		{"main", func(main, _, _ *site) *site { return main }, false},
		{"the parent", func(_, parent, _ *site) *site { return parent }, false},
		{"a sibling", func(_, parent, _ *site) *site { return parent.fork() }, false},
		{"a child that took main", func(main, _, target *site) *site { return childThatTook(target, main) }, false},
		{"a child that took a cousin", func(_, parent, target *site) *site { return childThatTook(target, parent.fork()) }, false},
		{"a rebased child", func(_, _, target *site) *site {
			child := target.fork()
			child.rebase(api.RebaseRequest{})
			return child
		}, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			main := newSite(t)
			parent := main.fork()
			target := parent.fork()
			source := c.source(main, parent, target)
			source.set("k", "v")
			id := source.landRevertibly(target, "")
			if source != main {
				source.discard()
			}
			require.Equal(t, c.reverts, !target.log().Merges[0].RevertibleUntil.IsZero())
			if c.reverts {
				undone := mustRevert(t, id)
				require.Empty(t, target.read())
				mustRevert(t, undone)
			} else {
				for _, dryRun := range []bool{true, false} {
					_, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: id, DryRun: dryRun})
					require.ErrorIs(t, err, client.ErrUnsupported)
					require.ErrorContains(t, err, "tine reset "+target.Name+" --to SNAPSHOT")
				}
				require.Equal(t, id, target.log().Last)
			}
			require.Equal(t, everywhere("k", "v"), target.read())
		})
	}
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
