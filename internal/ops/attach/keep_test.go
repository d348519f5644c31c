package attach

import (
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// full is a store that has no room for some paths.
type full struct {
	blob.Plain
	prefix string
}

func (p full) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (string, error) {
	if strings.HasPrefix(item.Path, p.prefix) {
		return "", errFlaky
	}
	return p.Plain.Replace(ctx, item, old, contents)
}

func rename(from, to string) filewire.Op {
	return filewire.Op{Verb: filewire.Rename, Path: from, To: to}
}

func TestMovedContentsStayUntilTheirNewPathHasThem(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"d/original": "1", "replaced": "2", "removed": "3"})
	s.apply(writeOp("written", "4"))
	require.Empty(t, s.diverged())
	plain := s.driver.Plain
	s.driver.Plain = full{plain, "new"}
	s.apply(rename("d", "new d"), rename("written", "new written"), rename("replaced", "new replaced"), writeOp("replaced", "5"),
		filewire.Op{Verb: filewire.Unlink, Path: "removed"})
	require.NotEmpty(t, s.diverged())
	require.Equal(t, contents{"d": "dir", "d/original": "1", "replaced": "2", "written": "4"}, s.real())

	s.driver.Plain = plain
	s.agrees(contents{"new d": "dir", "new d/original": "1", "new replaced": "2", "replaced": "5", "new written": "4"})
	names, err := s.page(t.Context(), waiting, "")
	require.NoError(t, err)
	require.Empty(t, names)
}

// watched is a store that is looked at after each change.
type watched struct {
	blob.Plain
	mu   *sync.Mutex
	look func()
}

func (p watched) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.look()
	return p.Plain.Replace(ctx, item, old, contents)
}

func (p watched) Remove(ctx context.Context, path, old string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.look()
	return p.Plain.Remove(ctx, path, old)
}

func TestFilesThatTakeEachOthersNamesAreAlwaysAtSomeRealPath(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"a": "1", "b": "2", "d/only": "3", "log": "4", "log.1": "5", "log.2": "gone"})
	s.driver.Plain = watched{s.driver.Plain, new(sync.Mutex), func() {
		assert.Subset(t, slices.Collect(maps.Values(s.real())), []string{"1", "2", "3", "4", "5"})
	}}
	s.apply(rename("a", "t"), rename("b", "a"), rename("t", "b"),
		rename("d/only", "t"), filewire.Op{Verb: filewire.Rmdir, Path: "d"}, rename("t", "d"),
		rename("log.1", "log.2"), rename("log", "log.1"), writeOp("log", "6"))
	s.agrees(contents{"a": "2", "b": "1", "d": "3", "log": "6", "log.1": "4", "log.2": "5"})
}

// copied gives each file a copy as releases before 0.5.0 left one: written, and pointing into its source.
func copied(t *testing.T, originals contents) *site {
	s, ctx := attached(t, originals), t.Context()
	for name, text := range originals {
		s.outside(name+" copy", text)
		item, err := s.look(ctx, name+" copy")
		require.NoError(t, err)
		require.NoError(t, s.update(ctx, func(txn index.Txn) error {
			entry, record := s.adopted(item, s.load(txn, name).main.Entry.Extents, "")
			record.Extents, record.Vouched = nil, false
			txn.Put(s.space, s.mainKey(item.Path), entry)
			txn.Put(s.space.Ledger(), s.key(placed, item.Path), record)
			return nil
		}))
	}
	return s
}

func TestCopyOfAnEarlierReleaseThatMovesBeforeTheAuditIsKept(t *testing.T) {
	t.Parallel()
	s := copied(t, contents{"a": "1"})
	s.outside("a", "")
	s.apply(rename("a copy", "a moved"))
	s.diverged()
	s.rescan(false)
	s.agrees(contents{"a copy": "1"})
}

func TestFileTooLargeToIndexEndsTheAttach(t *testing.T) {
	t.Parallel()
	s := newSite(t, contents{"a": "1", "image": "2"})
	require.NoError(t, os.Truncate(filepath.Join(s.root, "image"), 4<<40))
	err := s.adoptAll(t.Context())
	require.True(t, isRefusal(err), err)
	require.ErrorContains(t, err, `"image"`)
}

func TestCopyOfAnEarlierReleaseIsSecuredOrKept(t *testing.T) {
	t.Parallel()
	s := copied(t, contents{"early": "1", "late": "2"})
	s.outside("early", "")
	require.Equal(t, []string{"early", "early copy"}, s.diverged())
	s.outside("late", "")
	s.apply(rename("early copy", "early moved"), rename("late copy", "late moved"))
	s.diverged()
	require.Equal(t, contents{"early copy": "1", "late moved": "2"}, s.real())
	s.rescan(false)
	s.agrees(contents{"early copy": "1", "late moved": "2"})
}

// restored returns another cluster that has the ledger's record of the store, as a restored one has.
func (s *site) restored() *mirror {
	m := newMirror(indextest.Start(s, 1, index.Config{Shards: 1}).Index(0), s.space, blob.NewStore(s.driver))
	marker, err := s.state(s.Context(), markerKey)
	require.NoError(s, err)
	require.NoError(s, m.update(s.Context(), func(txn index.Txn) error {
		txn.Put(m.space.Ledger(), markerKey, marker)
		return nil
	}))
	return m
}

func TestRestoredClusterTakesOnlyAStoreThatNobodyDefends(t *testing.T) {
	t.Parallel()
	s, ctx := attached(t, nil), t.Context()
	extents, err := s.blobs.Write(ctx, 2, strings.NewReader("acknowledged"))
	require.NoError(t, err)
	ids, restored := []blob.ID{extents[0].Blob}, s.restored()

	running, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() { s.defend(running); close(stopped) }()
	require.ErrorIs(t, restored.acquire(ctx, true), errDefended)
	require.Error(t, restored.blobs.Delete(ctx, ids))
	require.Error(t, restored.purge(ctx))
	stop()
	<-stopped

	require.NoError(t, restored.acquire(ctx, true))
	require.ErrorIs(t, s.restored().acquire(ctx, true), errInherited)
	require.ErrorContains(t, s.blobs.Delete(ctx, ids), "restored")
	require.Error(t, s.purge(ctx))
	require.FileExists(t, ids[0].PathIn(s.root))

	s.outside(".tine/notes/mine", "the user's")
	require.NoError(t, restored.purge(ctx))
	left, err := filepath.Glob(filepath.Join(s.root, blob.Reserved, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(s.root, ".tine/notes")}, left)
}

func TestStoreWithAnEarlierReleasesMarkerGoesToItsOwnCluster(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, contents{"a": "1"}), t.Context()
	marker, stored := blob.NewNote([]byte("a marker"))
	require.NoError(t, s.driver.Put(ctx, marker, stored))
	require.ErrorIs(t, s.adoptAll(ctx), errTaken)
	require.NoError(t, s.update(ctx, func(txn index.Txn) error {
		txn.Put(s.space.Ledger(), markerKey, &index.Entry{Target: string(marker)})
		return nil
	}))
	require.NoError(t, s.adoptAll(ctx))
	s.apply(writeOp("b", "2"))
	s.agrees(contents{"a": "1", "b": "2"})
}

func TestDirectoryServesAsABucket(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, contents{"report": "old", "2025/q4/report": "old"}), t.Context()
	require.NoError(t, os.Chmod(filepath.Join(s.root, "report"), 0o755))
	s.mirror = newMirror(s.index, index.Objects, blob.NewStore(s.driver))
	require.NoError(t, s.adoptAll(ctx))
	extents, err := s.blobs.Write(ctx, 1, strings.NewReader("new"))
	require.NoError(t, err)
	require.NoError(t, s.update(ctx, func(txn index.Txn) error {
		txn.Put(s.space, "2025/q4/report", nil)
		for _, key := range []string{"report", "2025", "2026/q1/a", "2026/q1/b"} {
			txn.Put(s.space, key, &index.Entry{Size: 3, Extents: extents})
		}
		return nil
	}))
	require.Empty(t, s.diverged())
	require.Equal(t, contents{"report": "+x new", "2025": "new", "2026": "dir", "2026/q1": "dir", "2026/q1/a": "new", "2026/q1/b": "new"}, s.real())
}
