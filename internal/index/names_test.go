package index_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func TestALineagesNamesAreLimited(t *testing.T) {
	t.Parallel()
	cluster := indextest.Start(t, 1, index.Config{Shards: 2, NameBytes: 40_000}) // about 120 names
	write := func(view *branch.View, space index.Space, from, to int, entry *index.Entry) error {
		return cluster.Index(0).Update(t.Context(), view, index.WriteOptions{}, func(txn index.Txn) error {
			for i := from; i < to; i++ {
				txn.Put(space, fmt.Sprint("k", i), entry)
			}
			return nil
		})
	}
	empty := &index.Entry{}
	require.NoError(t, write(cluster.Main, index.Objects, 0, 1000, empty))
	parent := cluster.Fork(cluster.Main)
	require.NoError(t, write(parent, index.Objects, 0, 100, empty))
	require.ErrorIs(t, write(parent, index.Files, 0, 50, empty), branch.ErrLimit)
	child := cluster.Fork(parent)
	require.ErrorIs(t, write(child, index.Objects, 100, 150, empty), branch.ErrLimit, "a fork gets no new allowance")
	require.NoError(t, write(child, index.Objects, 0, 100, empty), "the same names again")
	require.NoError(t, write(child, index.Claims, 0, 50, empty))
	require.NoError(t, write(child, index.Objects, 0, 100, nil))
	require.NoError(t, write(child, index.Objects, 100, 150, empty), "removals make room")
}
