package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBooksAreLostUnlessTheirOwnProcessHandsThemOver(t *testing.T) {
	s := newScript(t)
	move := func(step BooksStep, run uint64) Books {
		s.apply(Command{Fork: &Fork{Cut: s.cut("main"), Count: 1}})
		s.apply(Command{Books: &MoveBooks{Step: step, Node: "a", Run: run, Before: s.state.NextBranch}})
		return s.state.Shelf().Books["a"]
	}
	require.Equal(t, Books{Run: 1, Open: true}, move(OpenBooks, 1))
	require.Equal(t, s.state.NextBranch, s.state.Shelf().Since, "an earlier release may have counted for that fork")
	require.Equal(t, Books{Run: 1, Open: true}, move(OpenBooks, 1), "a repeat")
	require.Equal(t, Books{Run: 1}, move(HandBooks, 1))
	require.Equal(t, Books{Run: 1}, move(OpenBooks, 1), "a late repeat")
	require.Equal(t, Books{Run: 2, Open: true}, move(OpenBooks, 2))

	crashed := move(OpenBooks, 3)
	require.Equal(t, Books{Run: 3, Open: true, Lost: s.state.NextBranch}, crashed)
	require.Equal(t, crashed, move(HandBooks, 2))
	require.Equal(t, crashed, move(RemoveBooks, 2))
	move(HandBooks, 3)
	require.Zero(t, move(RemoveBooks, 3))
	require.Equal(t, Departure{"a", crashed.Lost}, s.state.Shelf().Departed, "the earlier loss outlasts the node")

	move(OpenBooks, 4)
	move(RemoveBooks, 4)
	require.Equal(t, Departure{"a", s.state.NextBranch}, s.state.Shelf().Departed)
}
