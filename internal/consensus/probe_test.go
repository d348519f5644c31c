package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// The last message before a group falls idle may carry only its commit index, and be lost with a node that is killed.
func TestAnIdleGroupIsHandedToAFollowerThatHasMissedAMessage(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Settle()
	leader := c.Leader(shard)
	c.Await("the group is idle", func() bool { return consensus.MissMessagesIfIdle(c.Host(leader).Group(shard)) })
	require.NoError(t, c.Host(leader).Drain(testContext(t), consensustest.Name(leader)))
	require.NotEqual(t, leader, c.Leader(shard))
}
