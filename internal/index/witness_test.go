package index_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func marker(n uint64) branch.RowCut {
	return branch.RowCut{Marker: n, Snapshot: branch.Snapshot{Xmax: 100 + n}}
}

func TestAWitnessKeepsTheLatestMarkerOfItsOwnServer(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	for node, n := range []uint64{2, 3, 1} {
		require.NoError(t, c.Index(node).Witness(branch.MainHost).Record(ctx, marker(n)))
	}
	c.Crash(0, 1, 2)
	for node := range 3 {
		c.Restart(node)
	}
	for host, want := range []uint64{3, 0} {
		got, err := c.Index(0).Witness(branch.HostID(host)).Recall(ctx)
		require.NoError(t, err)
		require.Equal(t, want, got.Marker)
	}
}

func TestAWitnessGoesOnWithoutOneOfItsShards(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	for range 3 {
		c.Add()
	}
	copies := func(shard branch.ShardID) (nodes []int) {
		for node := range 6 {
			if c.Host(node).Group(index.GroupOf(shard)) != nil {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	var onlyFirst []int
	c.Await("the shards to move apart", func() bool {
		c.Settle()
		onlyFirst = slices.DeleteFunc(copies(1), func(node int) bool { return slices.Contains(copies(2), node) })
		return len(onlyFirst) >= 2
	})
	writer := copies(2)[0]
	c.Partition(onlyFirst[:2]...)
	require.NoError(t, c.Index(writer).Witness(branch.MainHost).Record(ctx, marker(7)))
	c.Heal()
	got, err := c.Index(onlyFirst[0]).Witness(branch.MainHost).Recall(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 7, got.Marker)
}
