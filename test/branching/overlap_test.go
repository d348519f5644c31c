package branching_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// A merge that is slow to prepare its rows stands for a large one.
func TestASlowMergeHoldsUpOnlyThoseThatMeetIt(t *testing.T) {
	m := prepareMerge(t)
	unrelated, rival, child := m.main.fork(), m.main.fork(), m.source.fork()
	unrelated.set("other", "1")
	rival.set("changed", "rival")
	child.set("added", "edited")
	m.request.KeepSeconds = anHour
	slow, _, release := m.stall("rows-staged")

	passed := unrelated.merge(api.MergeRequest{})
	require.True(t, passed.Landed)
	require.Empty(t, slow)
	require.Equal(t, everywhere("changed", "old", "other", "1"), m.main.read())

	defer time.AfterFunc(time.Second, release).Stop() // the next two queue meanwhile, and end alike if they come later
	followed := make(chan api.MergeReply)
	go func() {
		reply, _ := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, Into: m.main.Name})
		followed <- reply
	}()
	require.ElementsMatch(t, inEveryStore("changed"), rival.contested(rival.merge(api.MergeRequest{})))
	overtaken, last := <-slow, <-followed
	require.Equal(t, map[api.Store]int{"rows": 1, "files": 1, "objects": 1}, last.Counts, "its parent's writes arrive once")
	require.Equal(t, everywhere("changed", "new", "added", "edited", "other", "1"), m.main.read())

	log := m.main.log()
	require.Equal(t, []uint64{last.ID, last.ID, overtaken.ID, passed.ID}, []uint64{log.Last, log.Merges[0].ID, log.Merges[1].ID, log.Merges[2].ID})
	refusal := revert(t, api.RevertRequest{Merge: overtaken.ID})
	require.ElementsMatch(t, inEveryStore("added"), m.main.contested(refusal))
	require.True(t, revert(t, api.RevertRequest{Merge: overtaken.ID, Choices: choose(refusal, "theirs")}).Landed)
	require.Equal(t, everywhere("changed", "old", "added", "edited", "other", "1"), m.main.read())
}

func choose(refusal api.MergeReply, side branch.Side) (choices []api.Choice) {
	for _, conflict := range refusal.Conflicts {
		choices = append(choices, api.Choice{Conflict: conflict.ID, Take: side})
	}
	return choices
}

// The next merge lands before this one has finished, and each can still be reverted by itself.
func TestAMergeFinishesAfterTheNext(t *testing.T) {
	m := prepareMerge(t)
	next := elsewhere(m.main, shared.Fork(t, m.main.Name))
	next.set("other", "1")
	m.request.KeepSeconds = anHour
	shared.Hold(t, coordinator)
	defer shared.Up(t, coordinator)
	_, abandon := m.begin("resolved", "kill")
	abandon()
	require.True(t, next.merge(api.MergeRequest{}).Landed)
	require.True(t, revert(t, api.RevertRequest{Merge: m.source.merge(m.request).ID}).Landed)
	require.Equal(t, everywhere("changed", "old", "other", "1"), m.main.read())
}
