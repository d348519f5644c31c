package consensus_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// requireSilent shows that a node neither reads nor writes, for longer than it
// would take to give up on the missing nodes and hold an election.
func requireSilent(t *testing.T, h *consensus.Host) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := read(ctx, h.Group(everywhere), "k")
	require.ErrorIs(t, err, branch.ErrUnavailable)
}

// A write is on nodes 0 and 1 alone. Node 0 goes down and node 1 forgets the
// write. If node 1 now voted, it and node 2 would be a majority without it.
func TestForgetfulDiskCannotVoteAwayAWrite(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3)
			c.Settle()
			old := c.CopyDisk(1)
			addToAll(t, c.Host(0))
			requireAll(t, c.Host(2), addToAll(t, c.Host(1)))
			c.Stop(2)
			values := addToAll(t, c.Host(0))
			c.Stop(0)
			c.SwapDisk(1, old)
			if disk == "empty" {
				c.Wipe(1)
			}
			c.Restart(1)
			requireSilent(t, c.Restart(2))
			require.Error(t, c.Host(1).Standing())

			c.Restart(0)
			requireAll(t, c.Host(1), values)
			c.Settle()
		})
	}
}

func TestAMachinePutBackWithItsMemoryIsRefilled(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Settle()
	old := c.CopyDisk(1)
	var values map[consensus.GroupID]uint64
	for range 20 {
		values = addToAll(t, c.Host(0))
	}
	requireAll(t, c.Host(1), values)
	c.Partition(1)
	c.SwapDisk(1, old)
	h := c.Restart(1)
	life := h.Life()
	consensus.NeverStopped(h, c.Host(0))
	consensus.NeverStopped(h, c.Host(2))
	c.Heal()
	c.Await("the node to rejoin under a new id", func() bool { return h.Life() != life })
	c.Settle()
	requireAll(t, h, values)
}

func TestEmptyFounderDoesNotFoundAgain(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	values := addToAll(t, c.Host(0))
	c.Stop(1)
	c.Stop(2)
	c.Wipe(0)
	requireSilent(t, c.Restart(0))
	require.ErrorContains(t, c.Host(0).Standing(), "node1 node2")
	c.Restart(1)
	c.Restart(2)
	requireAll(t, c.Host(0), values)
}

// fill writes several times what the logs keep, and more than one chunk of a snapshot.
// Each counter that it returns was proposed once.
func fill(t *testing.T, h *consensus.Host) (keys []string) {
	for range 40 {
		key, err := addNewMethod.Call(testContext(t), h, everywhere, new(strings.Repeat("x", 16<<10)))
		require.NoError(t, err)
		keys = append(keys, *key)
	}
	return keys
}

func requireAppliedOnce(t *testing.T, g *consensus.Group, keys []string) {
	t.Helper()
	for _, key := range keys {
		n, err := read(testContext(t), g, key)
		require.NoError(t, err)
		require.EqualValues(t, 1, n)
	}
}

func TestCatchesUpAfterTheLogIsCut(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Settle()
	behind := (c.Leader(everywhere) + 1) % 3
	c.Crash(behind)
	var keys []string
	for range 3 {
		keys = append(keys, fill(t, c.Host((behind+1)%3))...)
	}
	g := c.Host(c.Leader(everywhere)).Group(everywhere)
	c.Await("the log to be cut", func() bool { return consensus.LogLength(g) < 40 })

	for range 2 { // by snapshot, then from its own disk
		requireAppliedOnce(t, c.Restart(behind).Group(everywhere), keys)
		c.Crash(behind)
	}
}

func TestRefusesAnotherNodesDisk(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	_, err := consensus.Start(t.Context(), consensus.Config{Name: "other", Dir: "/node", FS: c.CopyDisk(0), Groups: specs(0)})
	require.ErrorContains(t, err, `belongs to node "node0"`)
	_, err = consensus.Start(t.Context(), consensus.Config{Name: consensustest.Name(0), Dir: "/node", FS: c.CopyDisk(0), Groups: specs(0)[:2]})
	require.ErrorContains(t, err, "number of shards")
}
