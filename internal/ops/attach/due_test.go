package attach

import (
	"testing"

	"github.com/stretchr/testify/require"

	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/shard"
)

// passOver takes main's changes off the backlog, and writes nothing.
func (s *site) passOver() {
	backlog, err := s.index.Backlog(s.Context(), s.space, counted, s.due)
	require.NoError(s, err)
	require.NoError(s, s.index.Follow(s.Context(), s.space, backlog.Through))
}

func (s *site) requireStatus(pending, diverged int) {
	s.Helper()
	status, err := s.status(s.Context())
	require.NoError(s, err)
	require.Equal(s, []int{pending, diverged}, []int{status.Pending, status.Diverged})
}

func TestASettledPathStaysDue(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"report": "first"})
	s.apply(writeOp("report", "second"))
	_, err := s.begin(t.Context(), replacing, []string{"report"}, nil)
	require.NoError(t, err)
	s.passOver()
	require.NoError(t, s.work(t.Context(), []string{"report"}, shard.Latest, settling))
	s.requireStatus(1, 0)
	s.agrees(contents{"report": "second"})
}

func TestAPathThatHasOnlyBeenClearedStaysDue(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"was": "dir"})
	s.apply(filewire.Op{Verb: filewire.Rmdir, Path: "was"}, writeOp("was", "file"))
	s.driver.fails.Store(new(func() bool { return true }))
	require.NoError(t, s.follow(t.Context()))
	s.driver.fails.Store(nil)
	require.NoError(t, s.work(t.Context(), []string{"was"}, shard.Latest, settling, clearing))
	s.passOver()
	s.requireStatus(1, 0)
	s.agrees(contents{"was": "file"})
}

func TestAStragglerThatFailsIsMarked(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"report": "first"})
	finish := s.holdUp("report")
	s.apply(writeOp("report", "second"))
	backlog, err := s.index.Backlog(t.Context(), s.space, counted, s.due)
	require.NoError(t, err)
	s.apply(writeOp("report", "third"))
	require.NoError(t, s.writeBack(t.Context(), backlog.Names, backlog.Through))
	require.NoError(t, s.follow(t.Context()))
	s.driver.fails.Store(new(func() bool { return true }))
	finish()
	s.driver.fails.Store(nil)
	s.requireStatus(0, 1)
	s.agrees(contents{"report": "third"})
}

func TestContentsStayWhileTheirNewPathStraggles(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"tmp": "only copy"})
	finish := s.holdUp("model")
	s.apply(writeOp("model", "weights"))
	require.NoError(t, s.follow(t.Context()))
	s.apply(rename("tmp", "model"))
	s.settled("tmp")
	require.Equal(t, contents{"tmp": "only copy"}, s.real())
	finish()
	s.agrees(contents{"model": "only copy"})
}

func TestTheSweepFindsWhatNothingNames(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"changed": "1", "removed": "2", "same": "3"})
	s.apply(writeOp("changed", "11"), writeOp("new", "4"), filewire.Op{Verb: filewire.Unlink, Path: "removed"})
	s.passOver()
	s.requireStatus(0, 0)
	s.apply(writeOp("later", "5"))
	require.NoError(t, s.sweep(t.Context()))
	require.NoError(t, s.index.Read(t.Context(), mainView, func(r index.Reader) error {
		for name, want := range map[string]bool{"changed": true, "new": true, "removed": true, "same": false, "later": false} {
			require.Equal(t, want, s.load(r, name).mark.Entry != nil, name)
		}
		return nil
	}))
	s.agrees(contents{"changed": "11", "new": "4", "same": "3", "later": "5"})
}
