package files

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func committed(t testing.TB, b client.Branch, path string) string {
	t.Helper()
	contents, err := filesOf(b).ReadFile(t.Context(), path)
	require.NoError(t, err)
	return string(contents)
}

func TestWhatIsAcknowledgedIsReadWhileTheMountIsPaused(t *testing.T) {
	b := fork(t, "main")
	dir, pid := mountedAlone(t, b)
	sh(t, dir, `mkdir d gone; echo closed > d/x; mv d/x d/y; rmdir gone; ln -s y d/link; chmod 600 d/y`)
	synced := open(t, dir+"/synced", os.O_CREATE|os.O_WRONLY)
	_, err := synced.WriteString("synced")
	require.NoError(t, errors.Join(err, synced.Sync()))
	want := survey(t, dir)

	suspend(t, pid)
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	require.Equal(t, "synced", committed(t, b, "synced"))
	require.Equal(t, "closed\n", committed(t, b, "d/y"))
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	require.Equal(t, want, survey(t, mounted(t, fork(t, b.Name))))
}

func TestReadersOfAFileThatIsRenamedOverSeeWholeVersions(t *testing.T) {
	b := fork(t, "main")
	writer, other := mounted(t, b), mounted(t, b)
	version := func(i int) string { return strings.Repeat(string(rune('a'+i%26)), 5000+i) }
	write(t, writer+"/f", version(0))
	done := make(chan struct{})
	var readers sync.WaitGroup
	for _, dir := range []string{writer, other} {
		readers.Go(func() {
			for last := 0; last < 60; {
				contents, err := os.ReadFile(dir + "/f")
				i := len(contents) - 5000
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, i, last) || !assert.Equal(t, version(i), string(contents)) {
					return
				}
				select {
				case <-done:
					return
				default:
					last = i
				}
			}
		})
	}
	defer readers.Wait()
	defer close(done)
	for i := 1; i <= 60; i++ {
		write(t, writer+"/tmp", version(i))
		require.NoError(t, os.Rename(writer+"/tmp", writer+"/f"))
	}
}

func TestUnlinkedFileOutlivesItsStoredContents(t *testing.T) {
	b := fork(t, "main")
	contents := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(contents)
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", contents, 0o644))
	dir := mounted(t, b)
	file := open(t, dir+"/f", os.O_RDWR)
	require.NoError(t, os.Remove(dir+"/f"))
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
	shared.AwaitReclaim(t)

	_, err := file.WriteAt([]byte("edit"), 1<<20)
	require.NoError(t, errors.Join(err, file.Sync()))
	copy(contents[1<<20:], "edit")
	require.Equal(t, digest(contents, nil), digest(io.ReadAll(file)))
	require.NoError(t, file.Close())
}

func TestAppendsFromTwoMountsAllLand(t *testing.T) {
	b := fork(t, "main")
	one, two := mounted(t, b), mounted(t, b)
	sh(t, "/", `
		for writer in "a $ONE" "b $ONE" "c $TWO"; do
			set -- $writer
			for i in $(seq 40); do echo $1$i >> $2/log; done &
		done; wait`, "ONE="+one, "TWO="+two)
	log := committed(t, b, "log")
	require.Equal(t, log, read(t, one+"/log"))
	require.Equal(t, log, read(t, two+"/log"))
	count := map[byte]int{}
	for _, line := range strings.Fields(log) {
		count[line[0]]++
		require.Equal(t, fmt.Sprint(line[:1], count[line[0]]), line)
	}
	require.Equal(t, map[byte]int{'a': 40, 'b': 40, 'c': 40}, count)
}

func TestExclusiveCreateHasOneWinner(t *testing.T) {
	b := fork(t, "main")
	won := sh(t, "/", `
		set -o noclobber
		for dir in $ONE $TWO; do
			for i in $(seq 30); do if (: > $dir/lock$i) 2>/dev/null; then echo $i; fi; done &
		done | sort -n`, "ONE="+mounted(t, b), "TWO="+mounted(t, b))
	require.Equal(t, sh(t, "/", "seq 30"), won)
}

func TestMappedWritesAreCommitted(t *testing.T) {
	b := fork(t, "main")
	file := open(t, mounted(t, b)+"/f", os.O_CREATE|os.O_RDWR)
	require.NoError(t, file.Truncate(10_000))
	mapped, err := unix.Mmap(int(file.Fd()), 0, 10_000, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()

	copy(mapped[4090:], "across two pages")
	require.NoError(t, unix.Msync(mapped, unix.MS_SYNC))
	require.Equal(t, string(mapped), committed(t, b, "f"))
	_, err = file.WriteAt([]byte("written"), 9000)
	require.NoError(t, err)
	require.Equal(t, "written", string(mapped[9000:9007]))
	copy(mapped, "closed")
	require.NoError(t, file.Close())
	require.Equal(t, string(mapped), committed(t, b, "f"))
}

func TestHardLinksAreOneFileEverywhere(t *testing.T) {
	b := fork(t, "main")
	sh(t, mounted(t, b), `mkdir d; echo one > a; ln a d/b; ln a c; mv d e; echo two >> e/b; rm a`)
	require.Equal(t, "one\ntwo\nthree\n2\n", sh(t, mounted(t, fork(t, b.Name)), `[ c -ef e/b ]; cat c >/dev/null; echo three >> e/b; cat c; stat -c %h c`))
}

func TestGitRereadsNothingInAFork(t *testing.T) {
	b := fork(t, "main")
	const attributes = `find . -printf '%p %i %s %m %U %T@ %C@\n' | sort`
	before := sh(t, mounted(t, b), `git init -q .; seq 9 > a; mkdir d; seq 5 > d/b; git add .;`+attributes)
	// Unlike status, diff-files lists a file whose attributes differ from the index, whatever it holds.
	require.Equal(t, before, sh(t, mounted(t, fork(t, b.Name)), `git diff-files --exit-code;`+attributes))
}

func TestOddNamesAndLinks(t *testing.T) {
	b := fork(t, "main")
	dir, outside := mounted(t, b), t.TempDir()
	write(t, outside+"/secret", "secret")
	for _, name := range []string{"\xff\xfe", "a\nb", " ", "-rf", "é", "e\u0301", strings.Repeat("x", 255), "..."} {
		write(t, dir+"/"+name, name)
		require.Equal(t, name, committed(t, b, name))
	}
	require.ErrorIs(t, os.WriteFile(dir+"/"+strings.Repeat("x", 256), nil, 0o644), syscall.ENAMETOOLONG)
	require.ErrorIs(t, os.WriteFile(dir+"/.tine", nil, 0o644), syscall.EPERM)

	require.NoError(t, os.Symlink(outside, dir+"/out"))
	require.Equal(t, "secret", read(t, dir+"/out/secret"), "the kernel follows links, as it does on a disk")
	files := filesOf(b)
	_, err := files.ReadFile(t.Context(), "out/secret")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorIs(t, files.WriteFile(t.Context(), "out/secret", nil, 0o644), syscall.ENOTDIR)
	for _, path := range []string{"../x", "/x", "a//b", "a/", "a\x00b"} {
		require.ErrorIs(t, files.WriteFile(t.Context(), path, nil, 0o644), client.ErrInvalid, path)
	}
}

func TestSmallEditOfALargeFileStoresLittle(t *testing.T) {
	const size = 64 << 20
	parent := fork(t, "main")
	require.NoError(t, filesOf(parent).Upload(t.Context(), "big", io.LimitReader(rand.NewChaCha8([32]byte{}), size), 0o644))
	b := fork(t, parent.Name)
	dir := mounted(t, b)
	file := open(t, dir+"/big", os.O_WRONLY)
	_, err := file.WriteAt([]byte("!"), size/2)
	require.NoError(t, errors.Join(err, file.Close()))

	var uploaded int64
	for _, extent := range stored(t, b, "big").Extents {
		if extent.Blob.Owner().User() == b.Credentials.User {
			uploaded += extent.Blob.Size()
		}
	}
	require.EqualValues(t, 1, uploaded)

	want := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	want[size/2] = '!'
	require.Equal(t, digest(want, nil), digest(os.ReadFile(dir+"/big")))
}

func TestLargeDirectoryIsListedRenamedAndEmptied(t *testing.T) {
	const count = 30_000
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFiles(t.Context(), func(yield func(client.File) bool) {
		for i := 0; i < count && yield(client.File{Path: fmt.Sprint("old/", i), Data: fmt.Append(nil, i)}); i++ {
		}
	}))
	dir := mounted(t, b)
	file := open(t, dir+"/old/7", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, os.Rename(dir+"/old", dir+"/new"))
	_, err := file.WriteString("!")
	require.NoError(t, errors.Join(err, file.Close()))
	require.Equal(t, "7!", committed(t, b, "new/7"))
	require.NoDirExists(t, dir+"/old")

	// Removing names while reading the directory must hide none of the others.
	listing, seen := open(t, dir+"/new", os.O_RDONLY), map[string]int{}
	for names, err := listing.Readdirnames(1000); err == nil; names, err = listing.Readdirnames(1000) {
		for _, name := range names {
			seen[name]++
		}
		require.NoError(t, os.Remove(dir+"/new/"+names[0]))
	}
	require.Len(t, seen, count)
	for name, times := range seen {
		require.Equal(t, 1, times, name)
	}
}

func TestAnInterruptedMountEndsThoughItIsInUse(t *testing.T) {
	b := fork(t, "main")
	dir, pid := mountedAlone(t, b)
	held := open(t, dir+"/held", os.O_CREATE|os.O_WRONLY)
	_, err := held.WriteString("not yet closed")
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, patience, 50*time.Millisecond)
	require.Equal(t, "not yet closed", committed(t, b, "held"))
}
