package consensus_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// slowLoader counts the snapshots that it is given, and loads none until it is let.
type slowLoader struct {
	counters
	loads *atomic.Int64
	let   chan struct{}
}

func (m slowLoader) Load(r consensus.Reader, index uint64) error {
	if index > 0 {
		m.loads.Add(1)
		<-m.let
	}
	return m.counters.Load(r, index)
}

func TestANodeThatJoinsABusyGroupCopiesItOnce(t *testing.T) {
	t.Parallel()
	const joiner, logBytes, entryBytes = 3, 64 << 10, 16 << 10
	slow := slowLoader{loads: new(atomic.Int64), let: make(chan struct{})}
	let := sync.OnceFunc(func() { close(slow.let) })
	defer let()
	c := consensustest.Start(t, consensustest.Options{
		Nodes: 3, Started: serve, Configure: func(_ int, config *consensus.Config) { config.LogBytes = logBytes },
		Groups: func(node int) []consensus.GroupSpec {
			groups := specs(node)[:1]
			if node == joiner {
				groups[0].New = func(*consensus.Group) consensus.Machine { return slow }
			}
			return groups
		},
	})
	c.Settle()
	random := rand.NewChaCha8([32]byte{})
	var keys []string
	write := func(count int) {
		for range count {
			key := make([]byte, entryBytes)
			for i := range key {
				key[i] = byte('0' + random.Uint64()%64)
			}
			_, err := addMethod.Call(testContext(t), c.Host(0), everywhere, new(string(key)))
			require.NoError(t, err)
			keys = append(keys, string(key))
		}
	}
	write(50)
	require.Equal(t, joiner, c.Add())
	c.Await("the first snapshot", func() bool { return slow.loads.Load() > 0 })
	write(100)
	g := c.Host(c.Leader(everywhere)).Group(everywhere)
	c.Await("the entries to leave the leader's memory", func() bool { return consensus.LogLength(g) < 40 })

	let()
	for _, key := range keys {
		n, err := read(testContext(t), c.Host(joiner).Group(everywhere), key)
		require.NoError(t, err)
		require.NotZero(t, n)
	}
	require.EqualValues(t, 1, slow.loads.Load())

	leader := c.Leader(everywhere)
	c.Crash(leader)
	require.Less(t, consensus.LogLength(c.Restart(leader).Group(everywhere)), uint64(40), "a restart has read what had spilled")
}
