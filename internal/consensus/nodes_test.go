package consensus_test

import (
	"errors"
	"flag"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

var many = flag.Int("many", 12, "nodes in the large cluster")

func infoOf(h *consensus.Host, name consensus.NodeName) consensus.NodeInfo {
	for _, node := range h.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return consensus.NodeInfo{}
}

func votesIn(h *consensus.Host, name consensus.NodeName, id consensus.GroupID) bool {
	return slices.Contains(infoOf(h, name).Groups, id)
}

func TestAddDrainAndRemoveUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	l := startLoad(t, c, 5)
	h := c.Host(2)
	c.Add()
	c.Add()
	c.Await("an even spread", func() bool {
		return len(h.Nodes()) == 5 && h.Settled() && !slices.ContainsFunc(h.Nodes(), func(n consensus.NodeInfo) bool { return len(n.Groups) != 3 || len(n.Leads) > 2 })
	})

	first := consensustest.Name(0)
	require.NoError(t, h.Drain(testContext(t), first))
	require.Empty(t, infoOf(h, first).Groups)
	require.Empty(t, infoOf(h, first).Leads)
	c.Await("the drained node to drop its shard", func() bool { return c.Host(0).Group(shard) == nil })
	l.progress("the drain")
	require.NoError(t, h.Resume(testContext(t), first))
	c.Await("the resumed node to vote", func() bool { return len(infoOf(h, first).Groups) >= 2 })

	require.NoError(t, h.Remove(testContext(t), first))
	c.Await("the removed node to know", func() bool { return errors.Is(c.Host(0).Standing(), consensus.ErrRemoved) })
	c.Stop(0)
	c.Stop(1)
	require.NoError(t, h.Remove(testContext(t), consensustest.Name(1)))
	c.Settle()
	require.Len(t, h.Nodes(), 3)
	l.progress("life without two founders")
	require.ErrorIs(t, h.Drain(testContext(t), first), branch.ErrNotFound)

	c.Wipe(0)
	requireAll(t, c.Restart(0), addToAll(t, h))
}

// The node that has just crashed still counts as up, and is the emptiest, so the plan gives it the leaving node's votes.
func TestRemovalLeavesThreeVotersWhileANodeIsSpare(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	c.Settle()
	values, h := addToAll(t, c.Host(0)), c.Host(0)
	const leaving, crashed = 1, 4
	require.NoError(t, h.Drain(testContext(t), consensustest.Name(crashed)))
	c.Settle()
	c.Crash(crashed)
	require.NoError(t, h.Resume(testContext(t), consensustest.Name(crashed)))
	removed := make(chan error, 1)
	go func() { removed <- h.Remove(testContext(t), consensustest.Name(leaving)) }()
	c.Await("the removal", func() bool {
		votes := map[consensus.GroupID]int{}
		for _, node := range h.Nodes() {
			for _, id := range node.Groups {
				votes[id]++
			}
		}
		for id, n := range votes {
			require.GreaterOrEqual(t, n, 3, "the voters of group %d", id)
		}
		return len(removed) > 0
	})
	require.NoError(t, <-removed)
	requireAll(t, h, values)
}

// None of the nodes that vouch for the disk has heard from it before.
func TestOldDiskRejoinsReplacedPeersAndLosesNothing(t *testing.T) {
	t.Parallel()
	var current map[consensus.NodeName]string
	c := consensustest.Start(t, consensustest.Options{Nodes: 3, Groups: specs, Started: serve, Configure: func(_ int, config *consensus.Config) {
		if current != nil {
			config.Peers = current
		}
	}})
	c.Settle()
	old := c.CopyDisk(0)
	addToAll(t, c.Host(0))
	c.SwapDisk(0, old)
	first, second := c.Add(), c.Add()
	h := c.Host(first)
	c.Await("the new nodes to join", func() bool { return len(h.Nodes()) == 5 && infoOf(h, consensustest.Name(second)).Up })
	for i := 1; i <= 2; i++ {
		require.NoError(t, h.Remove(testContext(t), consensustest.Name(i)))
		c.Stop(i)
	}
	values := addToAll(t, h)

	current = map[consensus.NodeName]string{consensustest.Name(first): infoOf(h, consensustest.Name(first)).Addr}
	requireAll(t, c.Restart(0), values)
	c.Settle()
	c.Crash(first)
	requireAll(t, c.Host(0), values)
}

func TestLostCopiesAreRebuilt(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	c.Settle()
	values := addToAll(t, c.Host(0))
	for range 2 {
		lost := c.Leader(shard)
		c.Crash(lost)
		c.Await("the loss to be noticed", func() bool { return !infoOf(c.Hosts()[0], consensustest.Name(lost)).Up })
		c.Await("the copies to be rebuilt", func() bool {
			h, votes := c.Hosts()[0], 0
			for _, node := range h.Nodes() {
				if node.Up {
					votes += len(node.Groups)
				} else if len(node.Groups) > 0 {
					return false
				}
			}
			return votes == 3*(groupCount+1) && h.Settled()
		})
	}
	c.Crash(c.Leader(shard))
	requireAll(t, c.Hosts()[0], values)
}

func TestManyNodes(t *testing.T) {
	t.Parallel()
	c := start(t, *many)
	c.Settle()
	c.Crash(c.Leader(everywhere))
	values := addToAll(t, c.Hosts()[0])
	for _, h := range c.Hosts() {
		requireAll(t, h, values)
	}
}

func TestOverloadIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	g := c.Host(0).Group(everywhere)
	_, err := g.Propose(t.Context(), make([]byte, consensus.MaxCommand+1))
	require.ErrorIs(t, err, branch.ErrLimit)

	c.Stop(1)
	c.Stop(2)
	c.Await("the leader to be missed", func() bool { return len(infoOf(c.Host(0), "node1").Leads) == 0 && !infoOf(c.Host(0), "node1").Up })
	outcomes := make(chan error, 3)
	for range 3 {
		go func() {
			_, err := g.Propose(t.Context(), make([]byte, consensus.MaxCommand*3/4))
			outcomes <- err
		}()
	}
	require.ErrorIs(t, <-outcomes, branch.ErrBusy)
}

// gated is a machine that applies nothing while its gate is locked.
type gated struct {
	counters
	gate *sync.RWMutex
}

func (m gated) Apply(w consensus.Writer, index uint64, key []byte) any {
	m.gate.RLock()
	defer m.gate.RUnlock()
	return m.counters.Apply(w, index, key)
}

func TestASlowCopyTakesNoMoreThanItCanHold(t *testing.T) {
	t.Parallel()
	var gates [3]sync.RWMutex
	c := consensustest.Start(t, consensustest.Options{
		Nodes: 3, Started: serve, Configure: func(_ int, config *consensus.Config) { config.LogBytes = 64 << 10 },
		Groups: func(node int) []consensus.GroupSpec {
			return []consensus.GroupSpec{{ID: everywhere, Everywhere: true, New: func(*consensus.Group) consensus.Machine { return gated{gate: &gates[node]} }}}
		},
	})
	c.Settle()
	leader := c.Leader(everywhere)
	slow := c.Host((leader + 1) % 3).Group(everywhere)
	gate := &gates[(leader+1)%3]
	gate.Lock()
	open := sync.OnceFunc(gate.Unlock)
	defer open()
	keys := fill(t, c.Host(leader))
	c.Await("the slow copy to notice", func() bool { return consensus.Swamped(slow) })
	held := consensus.LogLength(slow)
	keys = slices.Concat(keys, fill(t, c.Host(leader)), fill(t, c.Host(leader)))
	require.LessOrEqual(t, consensus.LogLength(slow), held+40)

	open()
	requireAppliedOnce(t, slow, keys)
}
