package consensus_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// The survivors' clocks stand still, so no timeout can help them.
func TestAnElectionThatCannotSucceedIsFollowedByOneThatCan(t *testing.T) {
	t.Parallel()
	for name, stand := range map[string]func(ahead, behind *consensus.Group){
		"the votes are split": func(ahead, behind *consensus.Group) { consensus.StandTogether(ahead, behind) },
		"the candidate is behind": func(ahead, behind *consensus.Group) {
			consensus.GiveUpLeader(ahead, false)
			consensus.GiveUpLeader(behind, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stopped atomic.Bool
			c := consensustest.Start(t, consensustest.Options{Nodes: 3, Groups: specs, Started: serve,
				Configure: func(_ int, config *consensus.Config) { config.Frozen = &stopped }})
			c.Settle()
			lost := c.Leader(shard)
			rest := others(3, lost)
			ahead, behind := c.Host(rest[0]).Group(shard), c.Host(rest[1]).Group(shard)
			c.Partition(rest[1])
			_, err := addMethod.Call(testContext(t), c.Host(lost), shard, new("k"))
			require.NoError(t, err)
			stopped.Store(true)
			c.Crash(lost)
			c.Heal()
			require.Eventually(t, func() bool {
				_, leads := ahead.Leading()
				if !leads {
					stand(ahead, behind)
				}
				return leads
			}, time.Minute, time.Second)
		})
	}
}
