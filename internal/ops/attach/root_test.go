package attach

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

func TestRootIsAttachedAndWrittenBackLikeAnyDirectory(t *testing.T) {
	s, ctx := newSite(t, contents{"#first": "1", "last": "2"}), t.Context()
	require.NoError(t, os.Chmod(s.root, 0o770))
	require.NoError(t, os.Chown(s.root, 1500, 1501))
	requireRoot := func(shown, real fs.FileMode) {
		t.Helper()
		require.NoError(t, s.index.Read(ctx, mainView, func(r index.Reader) error {
			root := s.load(r, blob.Root).main.Entry
			require.NotNil(t, root)
			require.Equal(t, []any{fs.ModeDir | shown, uint32(1500), uint32(1501), uint64(filewire.RootInode)}, []any{root.Mode, root.UID, root.GID, root.Inode})
			return nil
		}))
		item, err := s.plain.Stat(ctx, blob.Root)
		require.NoError(t, err)
		require.Equal(t, []any{fs.ModeDir | real, uint32(1500)}, []any{item.Mode, item.UID})
	}
	chmod := func(mode fs.FileMode) { s.apply(filewire.Op{Verb: filewire.Update, Edit: filewire.Edit{Mode: &mode}}) }
	require.NoError(t, s.adoptAll(ctx))
	require.Empty(t, s.diverged())
	requireRoot(0o770, 0o770)

	chmod(0o750)
	require.Empty(t, s.diverged())
	requireRoot(0o750, 0o750)

	require.NoError(t, os.Chmod(s.root, 0o755))
	require.Equal(t, []string{blob.Root}, s.diverged())
	_, err := (&Stores{index: s.index, mirrors: []*mirror{s.mirror}}).Rescan(ctx, api.RescanRequest{}, nil)
	require.NoError(t, err)
	require.Empty(t, s.diverged())
	requireRoot(0o755, 0o755)
	s.shows(mainView, contents{"#first": "1", "last": "2"})

	// A tree that 0.5.0 attached has neither record.
	require.NoError(t, s.update(ctx, func(txn index.Txn) error {
		txn.Put(s.space, s.mainKey(blob.Root), nil)
		s.set(txn, placed, blob.Root, nil, index.Stamp{})
		return nil
	}))
	s.attached.Store(false)
	require.NoError(t, s.adoptAll(ctx))
	require.Empty(t, s.diverged())
	requireRoot(0o755, 0o755)

	chmod(0) // which would shut the nodes out of their own store
	require.Equal(t, []string{". unwritten"}, s.diverged())
	requireRoot(0, 0o755)
}

func TestUpgradeKeepsWhatAnEarlierReleaseDidNotShowOfTheRoot(t *testing.T) {
	s, ctx := newSite(t, contents{"file": "1"}), t.Context()
	require.NoError(t, errors.Join(os.Chmod(s.root, 0o770), unix.Setxattr(s.root, "user.real", []byte("kept"), 0), s.adoptAll(ctx)))
	// Through 0.5.0, main has given the root an owner and an attribute.
	require.NoError(t, s.update(ctx, func(txn index.Txn) error {
		txn.Put(s.space, s.mainKey(blob.Root), &index.Entry{
			Mode: fs.ModeDir | 0o755, Inode: filewire.RootInode, UID: 1500, Meta: map[string]string{"user.main": "set"}, Relabeled: true,
		})
		s.set(txn, placed, blob.Root, nil, index.Stamp{})
		return nil
	}))
	s.attached.Store(false)
	require.NoError(t, s.adoptAll(ctx))
	s.apply(filewire.Op{Verb: filewire.Update, Edit: filewire.Edit{GID: new(uint32(1501))}})
	require.Empty(t, s.diverged())
	item, err := s.plain.Stat(ctx, blob.Root)
	require.NoError(t, err)
	require.Equal(t, []any{fs.ModeDir | 0o770, uint32(1501), map[string]string{"user.real": "kept", "user.main": "set"}}, []any{item.Mode, item.GID, item.Meta})
}
