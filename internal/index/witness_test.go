package index_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

const server branch.ServerStart = 77

// testimony has a marker that sees the transactions below 100+n, and names some others.
func testimony(n uint64, commits ...uint64) branch.Testimony {
	return branch.Testimony{Server: server, Marker: branch.RowCut{Marker: n, Snapshot: branch.Snapshot{Xmax: 100 + n}}, Xid: 110 + n, Commits: commits}
}

func record(t *testing.T, w *index.Witness, given branch.Testimony) bool {
	taken, err := w.Record(t.Context(), given)
	require.NoError(t, err)
	return taken
}

func recall(t *testing.T, w *index.Witness) branch.Testimony {
	parts, err := w.Recall(t.Context())
	require.NoError(t, err)
	return parts[0].Join(parts[1])
}

func TestAWitnessKeepsAllThatItsOwnServerMustHave(t *testing.T) {
	t.Parallel()
	c := indextest.Start(t, 3, index.Config{})
	require.NoError(t, c.Index(0).Witness(branch.MainHost).Admit(t.Context(), server))
	for node, given := range []branch.Testimony{testimony(2, 102, 105), testimony(3, 104), testimony(1, 101, 108)} {
		require.True(t, record(t, c.Index(node).Witness(branch.MainHost), given))
	}
	c.Crash(0, 1, 2)
	for node := range 3 {
		c.Restart(node)
	}
	require.Equal(t, testimony(3, 104, 105, 108), recall(t, c.Index(0).Witness(branch.MainHost)))
	require.Zero(t, recall(t, c.Index(0).Witness(1)))
}

func TestAWitnessHearsOnlyTheProcessThatItAdmittedLast(t *testing.T) {
	t.Parallel()
	w := indextest.Start(t, 3, index.Config{}).Index(0).Witness(branch.MainHost)
	require.False(t, record(t, w, testimony(1)))
	require.NoError(t, w.Admit(t.Context(), server))
	require.True(t, record(t, w, testimony(2)))
	require.NoError(t, w.Admit(t.Context(), server+1))
	require.False(t, record(t, w, testimony(3)))
	require.EqualValues(t, 2, recall(t, w).Marker.Marker)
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
	require.NoError(t, c.Index(writer).Witness(branch.MainHost).Admit(ctx, server))
	c.Partition(onlyFirst[:2]...)
	require.True(t, record(t, c.Index(writer).Witness(branch.MainHost), testimony(7)))
	c.Heal()
	require.EqualValues(t, 7, recall(t, c.Index(onlyFirst[0]).Witness(branch.MainHost)).Marker.Marker)
}
