package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, 3), testContext(t)
	c.Settle()
	h := c.Host(0)
	var keys []string
	for range 2 {
		keys = append(keys, fill(t, h)...)
	}
	values := addToAll(t, h)
	require.NoError(t, h.StepFreeze(ctx, "b", consensus.Freeze))
	require.ErrorIs(t, h.StepFreeze(ctx, "other", consensus.Freeze), branch.ErrExists)
	late := make(chan error)
	for _, h := range c.Hosts() {
		go func() {
			_, err := add(ctx, h.Group(everywhere), "k")
			late <- err
		}()
	}
	for range 5 {
		require.NoError(t, h.StepFreeze(ctx, "b", consensus.Renew))
		requireAll(t, h, values)
	}
	require.NoError(t, h.StepFreeze(ctx, "b", consensus.Thaw))
	for range 3 {
		require.NoError(t, <-late)
	}

	var pages []*consensus.Page
	for id := range values {
		for page := new(consensus.Page); page.Group == 0 || page.Next != nil; {
			var err error
			page, err = h.ReadFrozen(ctx, "b", id, page.Next)
			require.NoError(t, err)
			pages = append(pages, page)
		}
	}
	require.Greater(t, len(pages), groupCount)

	restored := consensustest.Start(t, consensustest.Options{Nodes: 4, Groups: specs, Started: serve, Configure: func(_ int, config *consensus.Config) {
		config.Restore = func() (consensus.Backup, error) {
			return consensus.Backup{ID: "b", Pages: func(fn func(*consensus.Page)) error {
				for _, page := range pages {
					fn(page)
				}
				return nil
			}}, nil
		}
	}})
	restored.Crash(0, 1, 2, 3)
	for i := range 4 {
		restored.Restart(i)
	}
	newcomer := restored.Host(restored.Add())
	requireAll(t, newcomer, values)
	require.Greater(t, newcomer.Group(everywhere).Applied(), uint64(len(keys)), "indexes go on from the backup's")
	for _, key := range keys {
		n, err := read(ctx, newcomer.Group(everywhere), key)
		require.NoError(t, err)
		require.EqualValues(t, 1, n)
	}
}

func TestAChangeOfLeaderSpoilsAFreeze(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, 3), testContext(t)
	c.Settle()
	leader := c.Leader(shard)
	h := c.Host((leader + 1) % 3)
	require.NoError(t, h.StepFreeze(ctx, "b", consensus.Freeze))
	c.Await("another leader", func() bool { // one that has just been elected has yet to hear of an heir
		c.Host(leader).StepDown(ctx)
		return c.Leader(shard) != leader
	})
	require.ErrorContains(t, h.StepFreeze(ctx, "b", consensus.Thaw), "did not stand still")
	addToAll(t, h)
}
