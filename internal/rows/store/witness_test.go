package rowstore

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// notary is a Witness in memory.
type notary struct {
	mu     sync.Mutex
	kept   branch.Testimony
	paused func() // before the next testimony arrives
}

func (n *notary) Record(_ context.Context, t branch.Testimony) (bool, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.paused != nil {
		n.paused()
		n.paused = nil
	}
	if t.Server == n.kept.Server {
		n.kept = n.kept.Join(t)
	}
	return t.Server == n.kept.Server, nil
}

func (n *notary) Admit(_ context.Context, server branch.ServerStart) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kept.Server = server
	return nil
}

func (n *notary) Recall(context.Context) ([]branch.Testimony, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return []branch.Testimony{n.kept}, nil
}

// A node may be paused for any time between a cut and the manifest. So either the next primary is asked for that cut, or there is none.
func TestACutIsWitnessedBeforeAnybodyHasIt(t *testing.T) {
	t.Parallel()
	w, n := worldAt(t, newDatabase(t), shop), new(notary)
	w.sql(`UPDATE tine.timeline SET witnessed_since = now()`)
	s, err := Open(t.Context(), Config{
		URL: w.address, Latest: func() branch.RowCut { return branch.RowCut{} }, Witness: n,
		Watches: func() bool { return false }, // or a login of its own could put the true timeline back
	})
	require.NoError(t, err)
	defer s.Close()
	asked := func() branch.Testimony {
		parts, _ := n.Recall(t.Context())
		return parts[0]
	}

	cut, err := s.Cut(t.Context())
	require.NoError(t, err)
	require.Equal(t, cut, asked().Marker)
	require.Equal(t, []uint64{asked().Xid}, asked().Commits, "a marker with a later id may have committed first")

	twins, err := s.TwinCuts(t.Context(), cut, []branch.ID{7})
	require.NoError(t, err)
	require.Greater(t, asked().Marker.Marker, twins[0].Rows.Marker)

	n.paused = func() { // the others admit a new primary, to which this node then connects
		n.kept.Server++
		s.witness.timeline.Add(1)
	}
	_, err = s.Cut(t.Context())
	require.ErrorContains(t, err, "failed over first")
}
