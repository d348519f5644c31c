package tree_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func TestOnlyTheRootHasItsNumber(t *testing.T) {
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	files := tree.New(indextest.Start(t, 1, index.Config{Shards: 1}).Index(0), blob.NewStore(driver))
	apply := func(op filewire.Op) error {
		_, err := files.Apply(t.Context(), &branch.View{Branch: branch.Main, Shard: branch.MainShard}, "", &filewire.ApplyRequest{Ops: []filewire.Op{op}})
		return err
	}
	require.NoError(t, apply(filewire.Op{Verb: filewire.Create, Path: "file", Mode: 0o644, Inode: 2}))
	require.ErrorIs(t, apply(filewire.Op{Verb: filewire.Create, Path: "folder", Mode: fs.ModeDir, Inode: filewire.RootInode}), branch.ErrInvalid)
	require.ErrorIs(t, apply(filewire.Op{Verb: filewire.Replace, Path: "file", Inode: filewire.RootInode}), branch.ErrInvalid)
}
