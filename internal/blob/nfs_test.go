package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
)

// playNFS gives this process the habits of an NFS client. It remembers that a name is missing until it opens
// the name's directory, and what it first learnt of a file until it is told to ask. It cannot exchange, and knows of no writer.
func playNFS(t *testing.T) {
	open, stat, rename, ask := openFile, statx, renameFlags, writersOf
	t.Cleanup(func() { openFile, statx, renameFlags, writersOf = open, stat, rename, ask })
	served := onServer
	t.Cleanup(func() { onServer = served })
	onServer = func(string) bool { return true }
	var mu sync.Mutex
	missing, known := map[string]map[string]bool{}, map[uint64]unix.Statx_t{}
	openFile = func(path string) (*os.File, error) {
		mu.Lock()
		defer mu.Unlock()
		at := "/"
		for name := range strings.SplitSeq(path[1:], "/") {
			if _, err := os.Lstat(filepath.Join(at, name)); err != nil || missing[at][name] {
				if missing[at] == nil {
					missing[at] = map[string]bool{}
				}
				missing[at][name] = true
				return nil, fs.ErrNotExist
			}
			at = filepath.Join(at, name)
		}
		delete(missing, path)
		return open(path)
	}
	statx = func(fd int, name string, flags, mask int, out *unix.Statx_t) error {
		mu.Lock()
		defer mu.Unlock()
		err := stat(fd, name, flags, mask, out)
		if cached, ok := known[out.Ino]; ok && flags&unix.AT_STATX_FORCE_SYNC == 0 {
			*out = cached
		}
		known[out.Ino] = *out
		return err
	}
	renameFlags = func(string, string, uint) error { return unix.EINVAL }
	writersOf = func(string) writers { return unknownWriters }
}

func TestNameThatWasMissingIsFoundOnceAnotherNodeMakesIt(t *testing.T) {
	playNFS(t)
	d, ctx := &dir{root: t.TempDir()}, t.Context()
	_, err := d.ReadRecord(ctx, OwnerRecord)
	require.ErrorIs(t, err, ErrMissing)
	require.NoError(t, d.WriteRecord(ctx, OwnerRecord, []byte("ours"), false))
	_, err = d.ReadRecord(ctx, OwnerRecord)
	require.NoError(t, err)

	for _, missing := range []string{"outer directory", "blob"} {
		id := newID(FirstID(time.Unix(1e9, 0)), branch.Main, 1)
		_, err = d.Get(ctx, id, 0, 1)
		require.ErrorIs(t, err, ErrMissing)
		require.NoError(t, d.Put(ctx, id, []byte("x")))
		_, err = d.Get(ctx, id, 0, 1)
		require.NoError(t, err, missing)
	}
}

func TestOutsideWriteIsSeenPastCachedAttributes(t *testing.T) {
	playNFS(t)
	d, path, tag := original(t)
	require.NoError(t, os.WriteFile(path, []byte("from another machine"), 0o644))
	_, err := d.ReadOriginal(t.Context(), Original{Path: "f", Tag: tag}, 0, 4)
	require.ErrorIs(t, err, ErrChanged)

	d, path, tag = original(t)
	require.NoError(t, os.WriteFile(path, []byte("from another machine"), 0o644))
	require.ErrorIs(t, d.Remove(t.Context(), "f", tag), ErrChanged)
}

func TestWriteThroughADescriptorThatWasOpenIsKept(t *testing.T) {
	playNFS(t)
	for _, change := range []string{"replace", "remove"} {
		for _, finder := range []string{"recover", "purge"} {
			d, path, old := original(t)
			held, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			if change == "remove" {
				err = d.Remove(t.Context(), "f", old)
			} else {
				_, err = d.Replace(t.Context(), Item{Path: "f", Size: 4, Mode: 0o644}, old, strings.NewReader("tine"))
			}
			require.NoError(t, errors.Join(err, d.Recover(t.Context())))
			kept, _ := filepath.Glob(path + keptInfix + "*")
			require.Empty(t, kept)

			_, err = held.WriteString(", late")
			require.NoError(t, err)
			if finder == "purge" {
				require.NoError(t, d.Purge(t.Context()))
			} else {
				require.NoError(t, d.Recover(t.Context()))
			}
			_, err = held.WriteString(", later")
			require.NoError(t, errors.Join(err, held.Close()))
			kept, _ = filepath.Glob(path + keptInfix + "*")
			require.Len(t, kept, 1)
			requireText(t, kept[0], "original, late, later")
		}
	}
}

func TestReplacedFileGoesWhenItsTimeIsUp(t *testing.T) {
	playNFS(t)
	d, _, old := original(t)
	require.NoError(t, d.Remove(t.Context(), "f", old))
	watched, err := d.asides(replacedDir)
	require.NoError(t, err)
	require.Len(t, watched, 1)
	// A restore gives it another inode.
	require.NoError(t, errors.Join(os.WriteFile(d.root+"/copy", []byte("original"), 0o644), os.Rename(d.root+"/copy", watched[0])))
	require.NoError(t, d.lookAtReplaced(watched[0], time.Now().Add(leastWatch/2)))
	require.FileExists(t, watched[0])
	require.NoError(t, d.lookAtReplaced(watched[0], time.Now().Add(2*leastWatch)))
	require.NoFileExists(t, watched[0])

	require.NoError(t, d.Purge(t.Context()))
	left, err := os.ReadDir(d.root)
	require.NoError(t, err)
	require.Empty(t, left)
	require.Equal(t, mostWatch, swap{Old: old}.watchTime(time.Now().Add(3*time.Hour)))
}

func TestPurgeLeavesAReplacedFileThatIsStillWatched(t *testing.T) {
	playNFS(t)
	d, path, old := original(t)
	held, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(d.Remove(t.Context(), "f", old), d.Purge(t.Context())))
	_, err = held.WriteString(", late")
	require.NoError(t, errors.Join(err, held.Close()))
	watched, err := d.asides(replacedDir)
	require.NoError(t, err)
	require.Len(t, watched, 1)
	requireText(t, watched[0], "original, late")
	for name, err := range d.Reserved(t.Context()) {
		require.NoError(t, err)
		require.Equal(t, filepath.Join(replacedDir, laneOf("f")), filepath.Dir(name))
		require.Equal(t, Scratch, KindOf(name), "so the tree can be attached again")
	}
}

func TestWatchIsTimedByTheServersClock(t *testing.T) {
	playNFS(t)
	const behind = 10 * time.Minute
	d, _, old := original(t)
	require.NoError(t, d.Remove(t.Context(), "f", old))
	watched, err := d.asides(replacedDir)
	require.NoError(t, err)
	noted := unix.NsecToTimeval(time.Now().Add(-behind).UnixNano())
	require.NoError(t, unix.Lutimes(watched[0]+noteSuffix, []unix.Timeval{noted, noted}))
	inStep := statx
	statx = func(fd int, name string, flags, mask int, out *unix.Statx_t) error {
		err := inStep(fd, name, flags, mask, out)
		if name == "" { // of an open file
			out.Mtime.Sec -= int64(behind.Seconds())
		}
		return err
	}
	require.NoError(t, d.Recover(t.Context()))
	require.FileExists(t, watched[0])

	statx = inStep
	require.NoError(t, d.Recover(t.Context()))
	require.NoFileExists(t, watched[0])
}

func TestSwapHoldsALockThatAServerHearsOf(t *testing.T) {
	before := beforeSwap
	defer func() { beforeSwap = before }()
	d, _, old := original(t)
	held := func(path string) bool {
		turns, err := os.Open(d.reserved(turnsFile))
		require.NoError(t, err)
		defer turns.Close()
		lock := turnOf(path)
		require.NoError(t, unix.FcntlFlock(turns.Fd(), unix.F_OFD_GETLK, lock))
		return lock.Type != unix.F_UNLCK
	}
	var during []bool
	beforeSwap = func() { during = []bool{held("f"), held("F"), held("g")} }
	require.NoError(t, d.Remove(t.Context(), "f", old))
	require.Equal(t, []bool{true, true, false}, during)
	require.False(t, held("f"))
}
