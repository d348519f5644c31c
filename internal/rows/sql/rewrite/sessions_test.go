package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASessionKeepsItsNumberWhenItTakesAShortcut(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY)`, Options{})
	view := w.root
	for range 12 {
		view = w.fork(view)
	}
	s := w.open(view)
	s.branch.Identify(77)
	for long, tries := s.branch.lineage.Branches, 0; s.branch.lineage.Branches == long; tries++ {
		require.Less(t, tries, 100_000, "no shortcut was built")
		s.must(`TABLE t`)
	}
	require.EqualValues(t, 77, s.branch.lineage.Session)
}
