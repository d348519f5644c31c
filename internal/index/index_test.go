package index_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// The tests keep a file's contents in its ETag, and use "" for a deletion.
type files = map[string]string

func putAll(txn index.Txn, writes files) {
	for key, value := range writes {
		if value == "" {
			txn.Put(index.Files, key, nil)
		} else {
			txn.Put(index.Files, key, &index.Entry{ETag: value, Size: int64(len(value))})
		}
	}
}

func write(ctx context.Context, x *index.Index, view *branch.View, writes files) error {
	return x.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		putAll(txn, writes)
		return nil
	})
}

func list(r index.Reader) files {
	found := files{}
	for record := range r.Scan(index.Files, "", "") {
		found[record.Key] = record.Entry.ETag
	}
	return found
}

func read(ctx context.Context, x *index.Index, view *branch.View) (found files, err error) {
	err = x.Read(ctx, view, func(r index.Reader) error {
		found = list(r)
		return nil
	})
	return found, err
}

func requireShows(t *testing.T, x *index.Index, view *branch.View, want files) {
	t.Helper()
	found, err := read(t.Context(), x, view)
	require.NoError(t, err)
	require.Equal(t, want, found)
}

func TestForkWriteMergeDiscard(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 4, index.Config{}), t.Context()
	require.NoError(t, write(ctx, c.Index(0), c.Main, files{"a": "1", "b": "1"}))
	child := c.Fork(c.Main)
	require.NoError(t, write(ctx, c.Index(1), child, files{"a": "2", "b": "", "c": "2"}))
	grandchild := c.Fork(child)
	require.NoError(t, write(ctx, c.Index(2), child, files{"c": "3"}))
	require.NoError(t, c.Index(3).Stage(ctx, c.Main, 1, func(txn index.Txn) error {
		putAll(txn, files{"a": "2"})
		return nil
	}))
	requireShows(t, c.Index(0), c.Main, files{"a": "1", "b": "1"})
	_, err := c.Index(1).CloseMerge(ctx, c.Main, 1)
	require.NoError(t, err)
	require.NoError(t, c.Index(2).Reveal(ctx, c.Main, 1))
	require.NoError(t, c.Index(3).Fence(ctx, child.Shard, []branch.ID{child.Branch}))
	for node := range 4 {
		requireShows(t, c.Index(node), c.Main, files{"a": "2", "b": "1"})
		requireShows(t, c.Index(node), grandchild, files{"a": "2", "c": "2"})
		_, err := read(ctx, c.Index(node), child)
		require.ErrorIs(t, err, branch.ErrDiscarded)
	}
}
