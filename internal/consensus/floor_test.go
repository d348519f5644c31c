package consensus_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// startWitnessed starts three nodes whose outside witness knows of every answer, and of no disk's count.
func startWitnessed(t *testing.T) *consensustest.Cluster {
	var mu sync.Mutex
	heard := consensus.Floors{}
	return consensustest.Start(t, consensustest.Options{
		Nodes: 3, Groups: specs,
		Configure: func(_ int, config *consensus.Config) {
			config.CheckDisk = func(context.Context, consensus.Disk, []consensus.GroupID) (consensus.Floors, error) {
				mu.Lock()
				defer mu.Unlock()
				return maps.Clone(heard), nil
			}
		},
		Started: func(i int, h *consensus.Host) {
			serve(i, h)
			h.SetWitness(func(_ context.Context, id consensus.GroupID, reach consensus.Reach) error {
				mu.Lock()
				defer mu.Unlock()
				heard.Raise(id, reach)
				return nil
			})
		},
	})
}

func TestNodesThatAreAllPutBackElectNobody(t *testing.T) {
	t.Parallel()
	c := startWitnessed(t)
	addToAll(t, c.Host(0))
	var old [3]*vfs.MemFS
	for i := range old {
		c.Stop(i)
		old[i] = c.CopyDisk(i)
	}
	for i := range old {
		c.Restart(i)
	}
	addToAll(t, c.Host(0))
	for i := range old {
		c.SwapDisk(i, old[i])
	}
	for i := range old {
		c.Restart(i)
	}
	c.Await("two nodes to say that they have been put back", func() bool {
		return len(slices.DeleteFunc(c.Hosts(), func(h *consensus.Host) bool { return !errors.Is(h.Standing(), consensus.ErrPutBack) })) >= 2
	})
	requireSilent(t, c.Host(0))
}

func TestANodeThatIsOnlyBehindCatchesUp(t *testing.T) {
	t.Parallel()
	c := startWitnessed(t)
	c.Settle()
	c.Stop(2)
	values := addToAll(t, c.Host(0))
	c.Stop(0)
	c.Stop(1)
	behind := c.Restart(2)
	c.Restart(1)
	requireAll(t, behind, values)
	require.NoError(t, behind.Standing())
}
