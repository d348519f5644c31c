package files

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// bothWays runs steps on a disk and in a mount. other is a second mount of the branch, or the same disk.
func bothWays(t *testing.T, steps func(dir, other string, say func(...any))) {
	t.Helper()
	run := func(dir, other string) (said []string) {
		steps(dir, other, func(values ...any) {
			for i, value := range values {
				if err, ok := value.(error); ok {
					values[i] = outcome(err)
				}
			}
			said = append(said, fmt.Sprintln(values...))
		})
		return said
	}
	b, plain := fork(t, "main"), t.TempDir()
	require.Equal(t, run(plain, plain), run(mounted(t, b), mounted(t, b)))
}

func whole(file *os.File) string { return digest(io.ReadAll(io.NewSectionReader(file, 0, 1<<40))) }

func TestOpenFilesFollowAnotherMountsChanges(t *testing.T) {
	bothWays(t, func(dir, other string, say func(...any)) {
		for i, script := range []string{
			`mv d/f d/g; echo new > d/f`, `mv d e`, `mv d/f g; mv g h`, `ln d/f g; rm d/f`, `rm d/f`, `echo new > t; mv t d/f`, `rm -r d`,
		} {
			for _, lookFirst := range []bool{false, true} {
				top := fmt.Sprintf("/%d%t", i, lookFirst)
				sh(t, dir, `mkdir -p .$TOP/d; echo old > .$TOP/d/f`, "TOP="+top)
				file := open(t, dir+top+"/d/f", os.O_RDWR|os.O_APPEND)
				sh(t, other+top, script)
				if lookFirst {
					say(script, survey(t, dir+top))
				}
				if i > 3 { // it has no name left
					say(script, describe(file.Stat()), whole(file), file.Close())
					continue
				}
				say(file.WriteString("more\n"))
				say(script, file.Sync(), describe(file.Stat()), whole(file), file.Chmod(0o600), file.Close())
				say(script, survey(t, dir+top), survey(t, other+top))
			}
		}
	})
}

func TestWriteToAFileThatAMergeRemovedIsRefused(t *testing.T) {
	b := fork(t, "main")
	dir := mounted(t, b)
	write(t, dir+"/f", "old")
	source, file := fork(t, b.Name), open(t, dir+"/f", os.O_WRONLY)
	_, err := file.WriteString("new")
	require.NoError(t, errors.Join(err, filesOf(source).Remove(t.Context(), "f")))
	if len(shared.Merge(t, source.Name).Conflicts) == 0 {
		require.ErrorIs(t, file.Close(), unix.ESTALE)
	} else { // the write was committed early, as one is after five seconds
		require.Equal(t, "new", committed(t, b, "f"))
	}
}

// awaitCollected returns once a file's contents are no longer stored.
func awaitCollected(t *testing.T, b client.Branch, file *filewire.File) {
	require.Eventually(t, func() bool {
		_, err := sessionOf(b).ReadExtent(t.Context(), file, 0, 0, file.Size)
		return errors.Is(err, filewire.ErrStale)
	}, patience, 100*time.Millisecond)
}

func TestOpenFileOutlivesReclaimOfWhatAnotherClientReplaced(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	files, contents := filesOf(b), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(contents)
	names := []string{"leased", "unleased", "closed"}
	for _, name := range names {
		require.NoError(t, files.WriteFile(t.Context(), name, contents, 0o644))
	}
	dir, closed := mounted(t, b), stored(t, b, "closed")
	var held []*os.File
	for _, name := range names {
		if name != "closed" {
			held = append(held, open(t, dir+"/"+name, os.O_RDONLY))
		}
		require.NoError(t, files.WriteFile(t.Context(), "new", nil, 0o644))
		require.NoError(t, files.Rename(t.Context(), "new", name))
	}
	awaitCollected(t, b, closed)
	time.Sleep(filewire.KeepTerm + 3*time.Second) // so that one request to keep them is not enough
	for _, file := range held {
		require.Equal(t, digest(contents, nil), whole(file), file.Name())
	}
}

func TestExtendedAttributes(t *testing.T) {
	bothWays(t, func(dir, other string, say func(...any)) {
		show := func(path string) {
			buf := make([]byte, 4096)
			n, err := unix.Listxattr(path, buf)
			names := strings.Split(string(buf[:max(n, 0)]), "\x00")
			slices.Sort(names)
			say(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "user.") }), err)
			for _, size := range []int{0, 1, 100} {
				n, err := unix.Getxattr(path, "user.a", buf[:size])
				say(n, err, string(buf[:max(min(n, size), 0)]))
			}
		}
		sh(t, dir, `mkdir d; echo text > f; ln f g; ln -s f link`)
		for _, name := range []string{"/f", "/d"} {
			path := dir + name
			show(other + name)
			say(unix.Setxattr(path, "user.a", []byte("one"), unix.XATTR_REPLACE), unix.Removexattr(path, "user.a"))
			say(unix.Setxattr(path, "user.a", []byte("\x00\xff"), unix.XATTR_CREATE), unix.Setxattr(path, "user.empty", nil, 0))
			say(unix.Setxattr(other+name, "user.a", nil, unix.XATTR_CREATE), unix.Setxattr(path, "odd", nil, 0))
			show(other + name)
			say(unix.Removexattr(other+name, "user.empty"))
			show(path)
		}
		say(unix.Lsetxattr(dir+"/link", "user.a", nil, 0))
		sh(t, dir, `echo more >> f; mv d e; cp -a f copy; tar --xattrs -c f | tar --xattrs -xC e; rsync -aX f synced`)
		for _, name := range []string{"/g", "/e", "/copy", "/e/f", "/synced"} {
			show(other + name)
		}
	})
	dir := mounted(t, fork(t, "main"))
	require.ErrorIs(t, unix.Setxattr(dir, "user.large", make([]byte, 4000), 0), unix.ENOSPC)
	require.ErrorIs(t, unix.Setxattr(dir, "trusted.a", nil, 0), unix.ENOTSUP)
}

func TestHoles(t *testing.T) {
	const block = 64 << 10
	bothWays(t, func(dir, other string, say func(...any)) {
		for _, name := range []string{"/kept", "/removed"} {
			file := open(t, dir+name, os.O_CREATE|os.O_RDWR)
			if name == "/removed" {
				say(os.Remove(dir + name))
			}
			fd := int(file.Fd())
			say(file.WriteAt([]byte(strings.Repeat("x", 4*block)), 2*block))
			say(file.Truncate(9*block), unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 3*block, block))
			for off := int64(0); off <= 9*block; off += block / 2 {
				say(unix.Seek(fd, off, unix.SEEK_DATA))
				say(unix.Seek(fd, off, unix.SEEK_HOLE))
			}
			say(unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 6*block-7, 9*block), whole(file), file.Sync())
		}
		say(sh(t, other, `cp kept copy; cmp kept copy; truncate -s 1G sparse; cp sparse sparser; du -m sparse sparser; du -k copy`))
	})
}

// TestManyScatteredEdits makes enough of them to be kept as patches, over holes and over contents.
func TestManyScatteredEdits(t *testing.T) {
	const block, blocks = 4096, 6000
	bothWays(t, func(dir, other string, say func(...any)) {
		file, random := open(t, dir+"/image", os.O_CREATE|os.O_RDWR), rand.New(rand.NewPCG(5, 0))
		say(file.WriteString(strings.Repeat("dense", block*blocks/15)))
		say(file.Truncate(block*blocks), file.Sync())
		for i := range 700 {
			_, err := file.WriteAt([]byte(strings.Repeat(fmt.Sprintf("%4d", i), block/4)), random.Int64N(blocks)*block)
			require.NoError(t, err)
			if i%20 == 19 {
				require.NoError(t, file.Sync())
			}
		}
		seen := open(t, other+"/image", os.O_RDONLY)
		for off := int64(block * blocks / 2); off < block*blocks; off += 7 * block {
			say(unix.Seek(int(seen.Fd()), off, unix.SEEK_DATA))
			say(unix.Seek(int(seen.Fd()), off, unix.SEEK_HOLE))
		}
		say(sh(t, other, `cp --sparse=auto image copy; sha256sum image copy`))
		say(os.Remove(other+"/image"), whole(seen))
	})
}

func TestTemporaryFiles(t *testing.T) {
	bothWays(t, func(dir, other string, say func(...any)) {
		write(t, dir+"/taken", "")
		for _, size := range []int{0, 5000, filewire.MaxWrite + 5000} {
			contents, name := make([]byte, size), fmt.Sprint("/", size)
			_, _ = rand.NewChaCha8([32]byte{3}).Read(contents)
			file := open(t, dir, unix.O_TMPFILE|os.O_RDWR)
			link := func(name string) error {
				return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, dir+name, unix.AT_SYMLINK_FOLLOW)
			}
			say(file.Write(contents))
			say(unix.Fsetxattr(int(file.Fd()), "user.a", []byte("kept"), 0), describe(file.Stat()), whole(file), survey(t, other))
			say(link("/taken"), link(name), describe(file.Stat()), survey(t, other))
			say(unix.Getxattr(other+name, "user.a", nil))
			say(file.WriteString("more"))
			say(link(name+"b"), whole(file), file.Close(), survey(t, other))
		}
		say(open(t, dir, unix.O_TMPFILE|os.O_RDWR).Close(), survey(t, dir))
	})
}

func TestDirectoriesCountTheirLinks(t *testing.T) {
	dir, other := func() (string, string) { b := fork(t, "main"); return mounted(t, b), mounted(t, b) }()
	for _, step := range [][2]string{
		{`mkdir -p a/x a/y b; : > a/f`, "4 4 2"}, {`mv a/x b`, "4 3 3"}, {`rmdir a/y; mkdir c`, "5 2 3"}, {`mkdir a/x; mv -T b/x a/x; rmdir c`, "4 3 2"},
	} {
		sh(t, dir, step[0])
		for _, dir := range []string{dir, other} {
			require.Equal(t, step[1]+"\n", sh(t, dir, `echo $(stat -c %h . a b)`), step[0])
		}
	}
}

func TestUnpackingInTwoMountsMakesEachFileOnce(t *testing.T) {
	b := fork(t, "main")
	one, two := mounted(t, b), mounted(t, b)
	sh(t, one, `mkdir d`)
	// The first mount is well into its run of files, and so reserves their names, when the second starts on the same.
	won := sh(t, "/", `
		set -o noclobber; exec 2>/dev/null
		make() { for i in $(seq $2 300); do if echo $1 > $1/d/$i; then echo $i $1; fi; done; }
		{ make $ONE 1 & until [ -e $ONE/d/30 ]; do :; done; make $TWO 100; wait; } | sort -n`, "ONE="+one, "TWO="+two)
	require.Equal(t, sh(t, two, `for i in $(seq 300); do echo $i $(< d/$i); done`), won)
}

func TestMountThatIsBeatenToAReservedNameWritesNoMore(t *testing.T) {
	t.Parallel()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	b := fork(t, "main")
	dir, pid := mountedAlone(t, b)
	defer func() { _ = unix.Kill(pid, unix.SIGCONT) }()
	for i := 0; ; i++ {
		require.Less(t, i, 1000, "no name was ever reserved")
		name := fmt.Sprint(i)
		file := open(t, dir+"/"+name, os.O_CREATE|os.O_EXCL|os.O_WRONLY)
		suspend(t, pid)
		_, err := filesOf(b).Stat(t.Context(), name)
		beaten := err != nil && filesOf(b).Symlink(t.Context(), "theirs", name) == nil
		require.NoError(t, unix.Kill(pid, unix.SIGCONT))
		if beaten {
			require.ErrorIs(t, os.WriteFile(dir+"/guarded", nil, 0o644), unix.EIO)
			require.ErrorIs(t, file.Close(), unix.EIO)
			require.ErrorIs(t, os.WriteFile(dir+"/guarded", nil, 0o644), unix.EIO)
			require.Equal(t, "theirs", stored(t, b, name).Target)
			return
		}
		_, err = file.WriteString("ours")
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
