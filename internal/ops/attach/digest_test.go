package attach

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// editInPlace changes a real file, and leaves its size, time and inode as they were.
func (s *site) editInPlace(name, text string) {
	path := filepath.Join(s.root, name)
	info, err := os.Stat(path)
	require.NoError(s, err)
	time.Sleep(10 * time.Millisecond) // a kernel's clock for files ticks more slowly than Go's
	require.NoError(s, os.WriteFile(path, []byte(text), 0))
	require.NoError(s, os.Chtimes(path, time.Time{}, info.ModTime()))
}

func TestEditThatKeepsSizeAndTimeIsNoticed(t *testing.T) {
	t.Parallel()
	for _, digested := range []bool{false, true} {
		s := newSite(t, contents{"original": "1.0.1"})
		s.listed.Store(smallTree)
		require.NoError(t, s.adoptAll(t.Context()))
		if digested {
			require.NoError(t, s.digestAll(t.Context()))
		}
		s.apply(writeOp("written", "1.0.1"))
		require.Empty(t, s.diverged())
		fork := s.cluster.Fork(mainView)
		s.editInPlace("original", "1.0.2")
		s.editInPlace("written", "1.0.2")
		_, err := s.shown(fork)
		require.ErrorIs(t, err, blob.ErrChanged)

		s.apply(writeOp("original", "main's"), filewire.Op{Verb: filewire.Link, Path: "written", To: "link"})
		require.Equal(t, []string{"original unwritten", "written unwritten"}, s.diverged())
		require.Equal(t, contents{"original": "1.0.2", "written": "1.0.2", "link": "1.0.1"}, s.real())
	}
}

func TestRestoredTreeIsRecognised(t *testing.T) {
	t.Parallel()
	want := contents{"d": "dir", "d/a": "one", "b": "two", "link": "->b"}
	s := attached(t, want)
	fork := s.cluster.Fork(mainView)
	s.apply(writeOp("written", "three"))
	require.Empty(t, s.diverged())
	// This format keeps whole seconds.
	restore := exec.Command("sh", "-ec", `tar --format=gnu -cf "$1" .; find . -mindepth 1 -delete; tar -xpf "$1"`, "sh", filepath.Join(t.TempDir(), "tar"))
	restore.Dir = s.root
	require.NoError(t, restore.Run())

	s.shows(fork, want)
	require.Zero(t, s.rescan(false).Counts[branch.Files])
	s.apply(writeOp("b", "edited"), writeOp("written", "again"))
	s.agrees(contents{"d": "dir", "d/a": "one", "b": "edited", "link": "->b", "written": "again"})
	s.shows(fork, want)
}

func TestTagsOfEarlierReleasesAreUpgraded(t *testing.T) {
	t.Parallel()
	s := newSite(t, contents{"a": "1.0.1"})
	item, err := s.look(t.Context(), "a")
	require.NoError(t, err)
	item.Tag = blob.Identity(item.Tag)
	entry, record := s.adopted(item, blob.Adopt(*item), "")
	record.Modified, record.Changed = 0, 0
	require.NoError(t, s.update(t.Context(), func(txn index.Txn) error {
		txn.Put(s.space, s.mainKey("a"), entry)
		txn.Put(s.space.Ledger(), s.key(placed, "a"), record)
		return nil
	}))
	require.NoError(t, s.finish(t.Context(), listing{}))
	s.shows(mainView, contents{"a": "1.0.1"})
	require.NoError(t, s.digestAll(t.Context()))
	s.agrees(contents{"a": "1.0.1"})
	s.editInPlace("a", "1.0.2")
	_, err = s.shown(mainView)
	require.ErrorIs(t, err, blob.ErrChanged)
}

func TestOutsideAttributeIsNeverDropped(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"edited": "1", "renamed": "2", "relabeled": "3"})
	for name := range s.real() {
		require.NoError(t, unix.Setxattr(filepath.Join(s.root, name), "user.outside", []byte("set"), 0))
	}
	s.apply(writeOp("edited", "11"), filewire.Op{Verb: filewire.Rename, Path: "renamed", To: "new"},
		filewire.Op{Verb: filewire.Update, Path: "relabeled", Edit: filewire.Edit{Xattr: &filewire.Xattr{Name: "user.inside"}}})
	require.Equal(t, []string{"edited", "relabeled unwritten", "renamed unwritten"}, s.diverged())
	s.rescan(false)
	s.agrees(contents{"edited": "11", "renamed": "2", "new": "2", "relabeled": "3"})
	for _, name := range []string{"edited", "renamed", "relabeled"} {
		entry, err := s.tree.Stat(t.Context(), mainView, name)
		require.NoError(t, err)
		require.Equal(t, "set", entry.Meta["user.outside"], name)
	}
}

func TestUnmountedTreeIsLeftAlone(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"a": "1"})
	s.apply(writeOp("b", "2"))
	away := filepath.Join(t.TempDir(), "tree")
	require.NoError(t, os.Rename(s.root, away))
	require.NoError(t, os.Mkdir(s.root, 0o755))

	restarted := newMirror(s.index, s.space, blob.NewStore(s.driver))
	for _, m := range []*mirror{s.mirror, restarted} {
		_, err := m.blobs.Write(t.Context(), 2, strings.NewReader("lost"))
		require.ErrorIs(t, err, branch.ErrUnavailable)
		require.ErrorIs(t, m.follow(t.Context()), branch.ErrUnavailable)
		_, err = (&Stores{index: s.index, mirrors: []*mirror{m}}).Rescan(t.Context(), api.RescanRequest{}, nil)
		require.ErrorIs(t, err, branch.ErrUnavailable)
	}
	require.NoError(t, os.Remove(s.root), "nothing was put there")
	require.NoError(t, os.Rename(away, s.root))
	s.agrees(contents{"a": "1", "b": "2"})
}

func TestHalfWrittenCopyOfAnEarlierReleaseIsReplaced(t *testing.T) {
	t.Parallel()
	want := contents{"model": strings.Repeat("weights", 100_000)}
	s := attached(t, want)
	fork := s.cluster.Fork(mainView)
	entry, err := s.tree.Stat(t.Context(), mainView, "model")
	require.NoError(t, err)
	require.NoError(t, s.driver.Put(t.Context(), entry.Extents[0].Blob, []byte("weig")))
	require.NoError(t, exec.Command("sh", "-ec", `cp -a "$1" "$1~"; mv "$1~" "$1"`, "sh", filepath.Join(s.root, "model")).Run())

	s.shows(fork, want)
	s.apply(writeOp("model", "new"))
	s.agrees(contents{"model": "new"})
	s.shows(fork, want)
}

func TestOriginalThatComesBackIsKept(t *testing.T) {
	t.Parallel()
	want := contents{"rescanned": "one", "rewritten": "two"}
	s := attached(t, want)
	fork := s.cluster.Fork(mainView)
	formers := func(forks map[*branch.View]contents) []string {
		s.reclaim(forks)
		require.NoError(t, s.forgetFormers(t.Context()))
		names, err := s.page(t.Context(), former, "")
		require.NoError(t, err)
		return names
	}
	s.outside("rescanned", "damaged")
	s.outside("rewritten", "")
	s.apply(writeOp("rewritten", "main's"))
	s.diverged()
	s.rescan(false)
	require.Len(t, formers(map[*branch.View]contents{fork: want}), 2)
	for name, text := range want { // as from a backup
		s.outside(name, text)
	}
	s.rescan(false)
	s.shows(fork, want)

	s.apply(writeOp("rescanned", "1"), writeOp("rewritten", "2"))
	s.agrees(contents{"rescanned": "1", "rewritten": "2"})
	s.shows(fork, want)
	require.Empty(t, formers(nil))
}
