package attach

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// holdUp has every write of a path wait until the result is called. That returns once the path has been recorded.
func (s *site) holdUp(held string) (finish func()) {
	released := make(chan struct{})
	s.driver.slow.Store(new(func(path string) {
		if path == held {
			<-released
		}
	}))
	s.allowStragglers(true)
	finish = sync.OnceFunc(func() {
		close(released)
		s.allowStragglers(false)
		s.stragglers.running.Wait()
	})
	s.Cleanup(finish)
	return finish
}

// settled follows main, and waits for one path, which a busy machine may have made a straggler.
func (s *site) settled(name string) {
	require.NoError(s, s.follow(s.Context()))
	require.NoError(s, s.writeThrough(s.Context(), []string{name}))
}

func TestALongWriteHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"note": "old"})
	finish := s.holdUp("model")
	s.apply(writeOp("model", "weights"))
	require.NoError(t, s.follow(t.Context()))
	s.apply(writeOp("note", "new"), writeOp("model", "later weights"))
	s.settled("note")
	require.NoError(t, s.retry(t.Context()))
	require.Equal(t, contents{"note": "new"}, s.real())
	status, err := s.status(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, status.Pending)

	finish()
	require.Equal(t, "weights", s.real()["model"])
	s.agrees(contents{"note": "new", "model": "later weights"})
}

func TestContentsStayWhileTheirLongWriteLasts(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"old": "only copy"})
	finish := s.holdUp("new")
	s.apply(rename("old", "new"))
	s.settled("old")
	require.Equal(t, contents{"old": "only copy"}, s.real())

	finish()
	status, err := s.status(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.Paths, "a path that has only waited its turn has not diverged")
	require.Equal(t, 1, status.Pending)
	s.agrees(contents{"new": "only copy"})
}
