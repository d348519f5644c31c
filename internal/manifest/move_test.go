package manifest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// The script rebuilds the state from its records after each command.
func TestAHandleOutlastsItsBranchesAndRestarts(t *testing.T) {
	s := newScript(t)
	must := func(c Command) Outcome {
		t.Helper()
		outcome := s.apply(c)
		require.Nil(t, outcome.Err)
		for _, b := range outcome.Branches {
			s.ids[b.Name] = b.ID
		}
		return outcome
	}
	reclaim := func() {
		for _, view := range s.state.Unfenced() {
			must(Command{Fenced: []branch.ID{view.Branch}})
		}
		for _, view := range s.state.Unneeded() {
			must(Command{Forget: []branch.ID{view.Branch}})
		}
	}
	must(Command{Fork: &Fork{Name: "start", Cut: s.cut("main"), Count: 1, ReadOnly: true}})
	handle := must(Command{Fork: &Fork{Name: "b", Cut: s.cut("main"), Count: 1}}).Branches[0].ID
	must(Command{CreateToken: &Token{Can: []string{"reset"}, Under: handle}})

	reset := func() Command { return Command{Fork: &Fork{Cut: s.cut("start"), Count: 1, Reset: &Reset{Name: "b"}}} }
	must(reset())
	require.ErrorIs(t, s.apply(reset()).Err, branch.ErrBusy)
	require.ErrorIs(t, s.apply(Command{Fork: &Fork{Cut: s.cut("b"), Count: 1}}).Err, branch.ErrBusy)
	require.Equal(t, []branch.ID{handle}, s.state.Moves())
	require.Empty(t, s.state.UnfencedOn(branch.MainHost))
	reclaim()
	require.True(t, s.state.Forgotten(handle))
	require.Len(t, s.state.Tokens(), 1)

	must(Command{CreateDatabase: &CreateDatabase{Database: branch.Database{Owner: handle, Name: "other"}, Cut: s.cut("b")}})
	source := s.cut("b")
	heir := must(Command{Fork: &Fork{Cut: s.cut("main"), Count: 1, Rebase: &Rebase{Name: "b", Attempt: "a"}}}).Branches[0].ID
	require.Equal(t, source.Branch, s.state.Holder(handle).ID)
	require.ErrorIs(t, s.apply(Command{Intend: &Merge{Attempt: "lost", Cut: s.cut("main"), Target: source.Branch}}).Err, branch.ErrBusy)
	merge := must(Command{Intend: &Merge{Attempt: "m", Cut: source, Target: heir}}).Merge.ID
	must(Command{Decide: &Decide{ID: merge, Verdict: Committed, ClosedAt: 100, Sure: true}})
	must(Command{Finish: merge})
	must(Command{Succeed: heir})
	reclaim()
	require.Equal(t, heir, s.state.Holder(handle).ID)
	require.Len(t, s.state.Databases(heir), 1)
	require.Equal(t, []branch.ID{branch.Main}, slices.Collect(s.state.Above(s.state.Holder(handle))))

	must(Command{Fork: &Fork{Cut: s.cut("main"), Count: 1, Rebase: &Rebase{Name: "b", Attempt: "unfinished"}}})
	must(Command{Discard: []string{"b", "start"}})
	reclaim()
	require.Empty(t, s.state.Heirs())
	require.Empty(t, s.state.Tokens())
	require.Equal(t, 1, s.state.handles.Len())
	require.NoError(t, scanLog(s.records, handle, 0, func(e Entry) bool { t.Error("the log still has", e); return false }))
}

func TestACallThatTwoMovesOvertookLooksAgain(t *testing.T) {
	s := newScript(t)
	s.ids["start"] = s.apply(Command{Fork: &Fork{Name: "start", Cut: s.cut("main"), Count: 1, ReadOnly: true}}).Branches[0].ID
	s.ids["b"] = s.apply(Command{Fork: &Fork{Name: "b", Cut: s.cut("main"), Count: 1}}).Branches[0].ID
	var late *branch.Cut
	for range 2 {
		late = s.cut("b")
		s.ids["b"] = s.apply(Command{Fork: &Fork{Cut: s.cut("start"), Count: 1, Reset: &Reset{Name: "b"}}}).Branches[0].ID
		s.apply(Command{Fenced: []branch.ID{late.Branch}})
		s.apply(Command{Forget: []branch.ID{late.Branch}})
	}
	require.True(t, s.state.Forgotten(late.Branch))
	for _, c := range []Command{
		{Fork: &Fork{Cut: late, Count: 1}},
		{Intend: &Merge{Attempt: "from", Cut: late, Target: branch.Main}},
		{Intend: &Merge{Attempt: "into", Cut: s.cut("main"), Target: late.Branch}},
	} {
		require.ErrorIs(t, s.apply(c).Err, branch.ErrBusy)
	}
}
