package index_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func TestUsageCountsSharedContentsOnce(t *testing.T) {
	t.Parallel()
	const large = 1 << 20
	cluster := indextest.Start(t, 1, index.Config{Shards: 4})
	write := func(view *branch.View, key string, size int64) {
		upload := []blob.Extent{{Blob: blob.NewID(view.Branch, size), Length: size}}
		require.NoError(t, cluster.Index(0).Update(t.Context(), view, index.WriteOptions{}, func(txn index.Txn) error {
			extents := upload
			if old := txn.Get(index.Files, key).Entry; old != nil {
				extents = blob.Splice(old.Extents, 0, upload)
			}
			txn.Put(index.Files, key, &index.Entry{Extents: extents, Size: blob.Size(extents)})
			return nil
		}))
	}
	requireHeld := func(bytes int) {
		t.Helper()
		usage, err := cluster.Index(0).Usage(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, bytes, usage[index.Files].Bytes)
	}
	write(cluster.Main, "main's", large)
	requireHeld(0)
	parent := cluster.Fork(cluster.Main)
	write(parent, "parent's", large)
	requireHeld(large)
	for range 8 {
		child := cluster.Fork(parent)
		write(child, "main's", 1)
		write(child, "parent's", 1)
		write(parent, "parent's", 1)
	}
	requireHeld(large + 3*8)
	write(cluster.Main, "main's", 1)
	requireHeld(large + 3*8)
	write(cluster.Main, "main's", large)
	requireHeld(2*large + 3*8 + 1)
}

func TestUsageCountsBlobsUntilTheyAreDeleted(t *testing.T) {
	t.Parallel()
	cluster, ctx := indextest.Start(t, 1, index.Config{Shards: 2}), t.Context()
	x, fork := cluster.Index(0), cluster.Fork(cluster.Main)
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	store := blob.NewStore(driver)
	extents, err := store.Write(ctx, fork.Branch, strings.NewReader("contents"))
	require.NoError(t, err)
	require.NoError(t, x.Update(ctx, fork, index.WriteOptions{}, func(txn index.Txn) error {
		txn.Put(index.Files, "file", &index.Entry{Extents: extents, Size: blob.Size(extents)})
		return nil
	}))
	require.NoError(t, x.Fence(ctx, fork.Shard, []branch.ID{fork.Branch}))
	require.NoError(t, x.Drop(ctx, fork.Shard, []branch.ID{fork.Branch}))
	usage, err := x.Usage(ctx)
	require.NoError(t, err)
	require.Equal(t, branch.Usage{Bytes: blob.Size(extents)}, usage[index.Files])

	require.NoError(t, x.CollectBlobs(ctx, map[index.Space]*blob.Store{index.Files: store}))
	usage, err = x.Usage(ctx)
	require.NoError(t, err)
	require.Zero(t, usage[index.Files])
}
