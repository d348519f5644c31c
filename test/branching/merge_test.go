package branching_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

func nonZero(counts map[api.Store]int) map[api.Store]int {
	maps.DeleteFunc(counts, func(_ api.Store, n int) bool { return n == 0 })
	return counts
}

func TestPreparationArrivesOnce(t *testing.T) {
	main := newSite(t)
	prepared := main.fork()
	prepared.set("task", "set up")
	first, second := prepared.fork(), prepared.fork()
	first.set("first", "1")
	second.set("second", "2")

	first.mustLand(main)
	main.set("task", "edited on main")
	second.mustLand(main)
	require.Equal(t, everywhere("task", "edited on main", "first", "1", "second", "2"), main.read())
}

func TestChildDoesNotRestoreWhatItsParentReplaced(t *testing.T) {
	main := newSite(t)
	parent := main.fork()
	parent.set("k", "1")
	child := parent.fork()
	parent.set("k", "2")
	parent.mustLand(main)
	parent.discard()
	shared.AwaitPruning(t)

	require.Empty(t, nonZero(child.mustLand(main).Counts))
	require.Equal(t, everywhere("k", "2"), main.read())
	child.set("k", "3")
	require.Len(t, child.merge(api.MergeRequest{}).Conflicts, 3)
}

func TestConflictReport(t *testing.T) {
	main := newSite(t)
	main.set("k", "b")
	fork := main.fork()
	fork.set("k", "ou")
	fork.set("clean", "x")
	main.set("k", "thr")

	reply := fork.merge(api.MergeRequest{})
	require.False(t, reply.Landed)
	require.Equal(t, everywhere("k", "thr"), main.read())
	require.Equal(t, []place{{branch.Rows, "k"}, {branch.Files, "k"}, {branch.Objects, "k"}}, main.contested(reply))
	row := reply.Conflicts[0]
	require.JSONEq(t, `[{"k":"k","v":"b","tail":""}, {"k":"k","v":"ou","tail":""}, {"k":"k","v":"thr","tail":""}]`, fmt.Sprintf("[%s,%s,%s]", row.Base, row.Ours, row.Theirs))
	for _, c := range reply.Conflicts[1:] {
		require.Regexp(t, `"size":1\b.*"size":2\b.*"size":3\b`, fmt.Sprintf("%s%s%s", c.Base, c.Ours, c.Theirs))
	}
}

func TestChoiceIsVoidOnceTheTargetMoves(t *testing.T) {
	main := newSite(t)
	fork := main.fork()
	fork.set("k", "ours")
	main.set("k", "theirs")
	takeOurs := func(refusal api.MergeReply) (request api.MergeRequest) {
		require.Len(t, refusal.Conflicts, 3)
		for _, conflict := range refusal.Conflicts {
			request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: branch.Ours})
		}
		return request
	}
	stale := takeOurs(fork.merge(api.MergeRequest{}))
	main.set("k", "unseen")
	fresh := takeOurs(fork.merge(stale))
	require.Equal(t, everywhere("k", "unseen"), main.read())
	require.True(t, fork.merge(fresh).Landed)
	require.Equal(t, everywhere("k", "ours"), main.read())
}

func TestExclusions(t *testing.T) {
	main := newSite(t)
	fork := main.fork()
	fork.set("build", "scratch")
	fork.set("builder", "work")
	reply := fork.merge(api.MergeRequest{Exclude: []api.Exclusion{
		{Store: branch.Rows, Name: main.area},
		{Store: branch.Files, Name: main.path("build")},
		{Store: branch.Objects, Name: main.path("builde")},
	}})
	require.True(t, reply.Landed)
	require.Equal(t, contents{{branch.Files, "builder"}: "work", {branch.Objects, "build"}: "scratch"}, main.read())
}

func TestDiffAndDryRun(t *testing.T) {
	main := newSite(t)
	main.set("deleted", "x")
	main.set("modified", "x")
	before := main.read()
	fork := main.fork()
	fork.set("added", "y")
	fork.set("modified", "y")
	fork.set("fleeting", "y")
	for _, store := range stores {
		fork.remove(place{store, "deleted"})
		fork.remove(place{store, "fleeting"})
	}

	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
	require.NoError(t, err)
	got := contents{}
	for _, change := range diff.Changes {
		got[fork.placeOf(change.Store, change.Key)] = string(change.Op)
	}
	require.Equal(t, everywhere("added", "added", "modified", "modified", "deleted", "deleted"), got)

	trial := fork.merge(api.MergeRequest{DryRun: true})
	require.False(t, trial.Landed)
	require.Empty(t, trial.Conflicts)
	require.Equal(t, before, main.read())
	require.Equal(t, trial.Counts, fork.mustLand(main).Counts)
}

// Merges queue: of those that changed one key exactly one lands, and none fails for losing a race.
func TestRacingMerges(t *testing.T) {
	main := newSite(t)
	forks := make([]*site, 12)
	for i := range forks {
		forks[i] = main.fork()
		forks[i].set(fmt.Sprint("own", i), "x")
		if i%2 == 0 {
			forks[i].set("contested", fmt.Sprint(i))
		}
	}
	landed := make([]bool, len(forks))
	var merging sync.WaitGroup
	for i, fork := range forks {
		merging.Go(func() {
			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name})
			assert.NoError(t, err)
			landed[i] = reply.Landed
		})
	}
	merging.Wait()

	var pairs []string
	for i := range forks {
		if i%2 == 0 && landed[i] {
			require.NotContains(t, pairs, "contested")
			pairs = append(pairs, "contested", fmt.Sprint(i))
		}
		if i%2 == 1 || landed[i] {
			pairs = append(pairs, fmt.Sprint("own", i), "x")
		}
	}
	require.True(t, slices.Contains(pairs, "contested"))
	require.Equal(t, everywhere(pairs...), main.read())
}

func TestBadMergesChangeNothing(t *testing.T) {
	main := newSite(t)
	fork, sibling := main.fork(), main.fork()
	fork.set("k", "v")
	snapshots, err := shared.Client.Branches(t.Context(), api.ForkRequest{From: fork.Name, Snapshot: true})
	require.NoError(t, err)
	snapshot := open(t, main.area, snapshots[0])
	defer snapshot.discard()

	for _, c := range []struct {
		request api.MergeRequest
		want    error
	}{
		{api.MergeRequest{Branch: "main"}, client.ErrInvalid},
		{api.MergeRequest{Branch: "missing"}, client.ErrNotFound},
		{api.MergeRequest{Branch: fork.Name, Into: "missing"}, client.ErrNotFound},
		{api.MergeRequest{Branch: fork.Name, Into: fork.Name}, client.ErrInvalid},
		{api.MergeRequest{Branch: fork.Name, Into: sibling.Name, Since: sibling.Name}, client.ErrInvalid},
		{api.MergeRequest{Branch: snapshot.fork().Name, Into: snapshot.Name}, client.ErrReadOnly},
		{api.MergeRequest{Branch: fork.Name, Exclude: []api.Exclusion{{Store: "tables", Name: "t"}}}, client.ErrInvalid},
		{api.MergeRequest{Branch: fork.Name, Choices: []api.Choice{{Conflict: "c", Take: "mine"}}}, client.ErrInvalid},
	} {
		_, err := shared.Client.Merge(t.Context(), c.request)
		require.ErrorIs(t, err, c.want, "%+v", c.request)
	}
	require.Empty(t, main.read())
	require.Empty(t, sibling.read())
}
