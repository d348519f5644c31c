package files

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the differential tests")
	seeds     = flag.Uint64("seeds", 2, "how many seeds they run")
	steps     = flag.Int("steps", 1200, "operations for each seed")
)

const patience = time.Minute

func outcome(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return fmt.Sprint(err)
}

// actor makes system calls below root. Two with the same seed make the same.
type actor struct {
	*rand.Rand
	root  string
	files [4]*os.File
}

func (a *actor) path() string {
	path := a.root
	for range []int{1, 1, 1, 2, 2, 2, 3}[a.IntN(7)] {
		path += "/" + a.name()
	}
	return path
}

func (a *actor) name() string { return []string{"a", "b", "c", "d\xff", "e e"}[a.IntN(5)] }

func (a *actor) size() int { return a.IntN([]int{10, 5000, 5000, 300_000}[a.IntN(4)]) }

func (a *actor) data() []byte {
	data := make([]byte, a.size())
	_, _ = rand.NewChaCha8([32]byte{byte(a.Uint32()), byte(a.Uint32())}).Read(data)
	return data
}

func digest(data []byte, err error) string {
	if err != nil && !errors.Is(err, io.EOF) {
		return outcome(err)
	}
	return fmt.Sprintf("%d bytes, %x", len(data), crc32.ChecksumIEEE(data))
}

func (a *actor) byName() (call, result string) {
	path, other := a.path(), a.path()
	calls := []struct {
		name string
		do   func() string
	}{
		{"mkdir", func() string { return outcome(unix.Mkdir(path, 0o755)) }},
		{"mkdir", func() string { return outcome(unix.Mkdir(path, 0o700)) }},
		{"rmdir", func() string { return outcome(unix.Rmdir(path)) }},
		{"unlink", func() string { return outcome(unix.Unlink(path)) }},
		{"remove all", func() string { return outcome(os.RemoveAll(path)) }},
		{"rename", func() string { return outcome(unix.Rename(path, other)) }},
		{"rename2", func() string {
			return outcome(unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, other, []uint{unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[a.IntN(2)]))
		}},
		{"link", func() string { return outcome(unix.Link(path, other)) }},
		{"symlink", func() string { return outcome(unix.Symlink(a.name(), path)) }},
		{"readlink", func() string { target, err := os.Readlink(path); return target + outcome(err) }},
		{"chmod", func() string { return outcome(unix.Chmod(path, 0o700|a.Uint32N(0o100))) }},
		{"truncate", func() string { return outcome(unix.Truncate(path, int64(a.size()))) }},
		{"utimes", func() string {
			at := time.Unix(1e9, 5) // always the same, so that a time tells nothing of the contents
			info, err := fs.FileInfo(nil), os.Chtimes(path, at, at)
			if err == nil {
				info, err = os.Stat(path)
			}
			return fmt.Sprint(outcome(err), err == nil && info.ModTime().Equal(at))
		}},
		{"write file", func() string { return outcome(os.WriteFile(path, a.data(), 0o644)) }},
		{"write file", func() string { return outcome(os.WriteFile(path, a.data(), 0o600)) }},
		{"read file", func() string { return digest(os.ReadFile(path)) }},
		{"read file", func() string { return digest(os.ReadFile(path)) }},
		{"lstat", func() string { return describe(os.Lstat(path)) }},
		{"readdir", func() string {
			entries, err := os.ReadDir(filepath.Dir(path))
			return fmt.Sprint(entries, outcome(err))
		}},
	}
	chosen := calls[a.IntN(len(calls))]
	return fmt.Sprintf("%s %q %q", chosen.name, path[len(a.root):], other[len(a.root):]), chosen.do()
}

func (a *actor) byHandle(slot int) (call, result string) {
	file := a.files[slot]
	if file == nil {
		path, flags := a.path(), []int{os.O_RDWR, os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND, os.O_RDONLY}[a.IntN(5)]
		flags |= []int{0, os.O_CREATE, os.O_CREATE, os.O_CREATE | os.O_EXCL, os.O_CREATE | os.O_TRUNC}[a.IntN(5)]
		var err error
		a.files[slot], err = os.OpenFile(path, flags, 0o644)
		return fmt.Sprintf("%d = open %q %#o", slot, path[len(a.root):], flags), outcome(err)
	}
	off, n, fd := int64(a.size()), a.size(), int(file.Fd())
	switch a.IntN(11) {
	case 0, 1, 2:
		data := a.data()
		_, err := unix.Pwrite(fd, data, off)
		call, result = fmt.Sprint("pwrite ", len(data)), outcome(err)
	case 3, 4:
		buf := make([]byte, n)
		n, err := file.ReadAt(buf, off/2)
		call, result = "pread", digest(buf[:n], err)
	case 5:
		call, result = "ftruncate", outcome(file.Truncate(off))
	case 6:
		call, result = "fstat", describe(file.Stat())
	case 7:
		call, result = "fsync", outcome(file.Sync())
	case 8:
		call, result = "fallocate", outcome(unix.Fallocate(fd, 0, off, int64(n)))
	case 9:
		call, result = "punch", outcome(unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, int64(n)))
	default:
		a.files[slot] = nil
		call, result = "close", outcome(file.Close())
	}
	return fmt.Sprint(slot, ".", call, " at ", off, " n ", n), result
}

func (a *actor) step() (call, result string) {
	if a.IntN(2) == 0 {
		return a.byName()
	}
	return a.byHandle(a.IntN(len(a.files)))
}

func (a *actor) closeAll(t *testing.T) {
	for slot, file := range a.files {
		a.files[slot] = nil
		if file != nil {
			assert.NoError(t, file.Close())
		}
	}
}

// keepUp has every open file's mount commit its writes and see the others'. A file
// with no name may no longer be writable, so it is read one last time.
func (a *actor) keepUp(t *testing.T, plain *actor) {
	for _, file := range a.files {
		_ = file.Sync() // a failure shows as a difference
	}
	for slot, file := range a.files {
		want := describe(plain.files[slot].Stat())
		require.Equal(t, want, describe(file.Stat()))
		if strings.HasSuffix(want, " links 0") {
			require.Equal(t, whole(plain.files[slot]), whole(file))
			require.NoError(t, errors.Join(file.Close(), plain.files[slot].Close()))
			a.files[slot], plain.files[slot] = nil, nil
		}
	}
}

// differ runs one seed on a plain directory and on a branch. Every stint
// steps it moves to the next of the branch's mounts. It then closes all files;
// or, if there is a stint of one, it leaves them open and syncs them.
func differ(t *testing.T, seed uint64, stint int, mounts ...string) (plainDir string) {
	return differIn(t, t.TempDir(), seed, *steps, stint, mounts...)
}

func differIn(t *testing.T, root string, seed uint64, steps, stint int, mounts ...string) (plainDir string) {
	plain := &actor{Rand: rand.New(rand.NewPCG(seed, 0)), root: root}
	tine := &actor{Rand: rand.New(rand.NewPCG(seed, 0))}
	defer plain.closeAll(t)
	defer tine.closeAll(t)
	var history []string
	for i := range steps {
		if i%stint == 0 {
			if stint > 1 {
				plain.closeAll(t)
				tine.closeAll(t)
			}
			tine.keepUp(t, plain)
			tine.root = mounts[i/stint%len(mounts)]
		}
		call, want := plain.step()
		_, got := tine.step()
		history = append(history, fmt.Sprintf("%d: %s: %s\n", i, call, want))
		require.Equal(t, want, got, "%s", history[max(0, i-80):])
		if i%100 == 99 {
			if stint == 1 {
				tine.keepUp(t, plain)
			}
			require.Equal(t, survey(t, plain.root), survey(t, tine.root), "%s", history[i-99:])
		}
	}
	return plain.root
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestMountMatchesADirectory(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		b := fork(t, "main")
		plain := differ(t, seed, *steps, mounted(t, b))
		require.Equal(t, survey(t, plain), survey(t, mounted(t, fork(t, b.Name))))
	})
}

func TestTwoMountsMatchOneDirectory(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		b := fork(t, "main")
		differ(t, seed, []int{150, 20}[seed%2], mounted(t, b), mounted(t, b))
	})
}

func TestFilesStayOpenAcrossTwoMounts(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		b := fork(t, "main")
		differ(t, seed, 1, mounted(t, b), mounted(t, b))
	})
}
