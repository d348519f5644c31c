package consensus_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// Otherwise its heirs would hand back the groups that prefer it.
func TestANodeThatStepsDownStandsAside(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Settle()
	c.Host(0).StepDown(testContext(t))
	c.Await("another node hears that it stands aside", func() bool { return infoOf(c.Host(1), consensustest.Name(0)).Fitness.Aside })
}

func TestAHandOverThatFailsDropsNoProposal(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Settle()
	leader := c.Leader(shard)
	followers := others(3, leader)
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	for _, i := range append(followers, leader) { // a node that has stepped down takes nothing over
		c.Host(i).StepDown(noWait)
	}
	n, err := add(testContext(t), c.Host(followers[0]).Group(shard), "key")
	require.NoError(t, err)
	require.EqualValues(t, 1, n)
}
