package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// observe reads in every way that the kernel can answer from its caches.
func observe(dir string, held *os.File) []func() string {
	return []func() string{
		func() string { return digest(os.ReadFile(dir + "/d/rewritten")) },
		func() string { return describe(os.Lstat(dir + "/d/grown")) },
		func() string { return describe(os.Lstat(dir + "/d/added")) },
		func() string { return describe(os.Lstat(dir + "/d/removed")) },
		func() string { return describe(os.Lstat(dir + "/d/retyped/child")) },
		func() string { return fmt.Sprint(os.Readlink(dir + "/d/link")) },
		func() string { return fmt.Sprint(os.ReadDir(dir + "/d")) },
		func() string { return describe(held.Stat()) },
		func() string {
			buf := make([]byte, 4)
			_, err := held.ReadAt(buf, 0)
			return fmt.Sprint(string(buf), err)
		},
	}
}

const (
	arrange = `touch $(seq 20); mkdir d; cd d; for f in rewritten grown removed retyped held; do echo old > $f; done; ln -s old link; touch -d @1 * .`
	// Times are put back, so that only the lease can tell of the change.
	change = `cd d; echo new > rewritten; echo more >> grown; echo added > added; rm removed retyped
		mkdir retyped; : > retyped/child; ln -sfn new link; echo new > held; chmod 600 held; touch -h -d @1 * .`
)

// staleness warms a mount's caches, and lets another mount change what they hold.
func staleness(t *testing.T, pause bool, env ...string) {
	t.Parallel()
	b := fork(t, "main")
	writer := mounted(t, b)
	sh(t, writer, arrange)
	dir, pid := mountedAlone(t, b, env...)
	sh(t, dir, `stat [0-9]* d/*`) // a scan, after which the kernel keeps attributes for ever
	reads := observe(dir, open(t, dir+"/d/held", os.O_RDONLY))
	var before []string
	for range 3 {
		before = before[:0]
		for _, read := range reads {
			before = append(before, read())
		}
	}
	if pause {
		suspend(t, pid)
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	}
	// A child of this process would close its copy of held on the paused mount, which needs no answer.
	sh(t, writer, change)

	answers := make([]chan string, len(reads))
	for i, read := range reads {
		answers[i] = make(chan string, 1)
		go func() { answers[i] <- read() }()
	}
	if pause {
		time.Sleep(200 * time.Millisecond) // for the kernel to give any answer that it thinks it has
		require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	}
	for i, read := range observe(writer, open(t, writer+"/d/held", os.O_RDONLY)) {
		require.NotEqual(t, before[i], read(), "read %d", i)
		require.Equal(t, read(), <-answers[i], "read %d", i)
	}
}

func TestSecondMountIsNeverStale(t *testing.T) {
	const oldKernel = "TINE_MOUNT_NO_EPOCHS=1"
	t.Run("running", func(t *testing.T) { staleness(t, false) })
	t.Run("paused", func(t *testing.T) { staleness(t, true) })
	t.Run("running on an older kernel", func(t *testing.T) { staleness(t, false, oldKernel) })
	t.Run("paused on an older kernel", func(t *testing.T) { staleness(t, true, oldKernel) })
}

// Threads keep renewing the kernel's entries while they are expired, some of them for files that are open, and some that the mount has renamed.
func TestNamesAreFreshAfterARecall(t *testing.T) {
	parent := fork(t, "main")
	sh(t, owned(t, parent), `for i in 0 1 2; do mkdir -p r$i/dir/sub r$i/was; touch r$i/{file,held,old} r$i/dir/sub/f; done`)
	for range 4 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			b := fork(t, parent.Name)
			dir, files := mounted(t, b), filesOf(b)
			for round := range 3 {
				at := fmt.Sprint("r", round, "/")
				time.Sleep(500 * time.Millisecond) // for a lease
				open(t, dir+"/"+at+"held", os.O_RDONLY)
				require.NoError(t, errors.Join(os.Rename(dir+"/"+at+"old", dir+"/"+at+"new"), os.Rename(dir+"/"+at+"was", dir+"/"+at+"is")))
				names := []string{"file", "held", "new", "is", "dir/sub/f", "dir"}
				var done atomic.Bool
				var looking sync.WaitGroup
				for range 2 {
					looking.Go(func() {
						for i := 0; !done.Load(); i++ {
							_, _ = os.Lstat(dir + "/" + at + names[i/2%len(names)] + []string{"", ".moved"}[i%2])
						}
					})
				}
				for i := range names { // the first meets the lease
					name := at + names[(i+round+int(b.ID))%len(names)]
					if files.Rename(t.Context(), name, name+".moved") == nil { // or its directory has gone
						assert.Equal(t, "ENOENT", describe(os.Lstat(dir+"/"+name)), name)
						assert.NotEqual(t, "ENOENT", describe(os.Lstat(dir+"/"+name+".moved")), name)
					}
				}
				done.Store(true)
				looking.Wait()
			}
		})
	}
}

// The kernel asks nothing before sendfile, not even whether the file has grown.
func TestSendfileFollowsAnotherClientsWrites(t *testing.T) {
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", nil, 0o644))
	held, copied := open(t, mounted(t, b)+"/f", os.O_RDONLY), open(t, t.TempDir()+"/copy", os.O_CREATE|os.O_RDWR)
	sent := func() string {
		_, err := copied.Seek(0, 0)
		require.NoError(t, errors.Join(err, copied.Truncate(0)))
		_, err = syscall.Sendfile(int(copied.Fd()), int(held.Fd()), new(int64), 1<<20)
		require.NoError(t, err)
		return whole(copied)
	}
	for i, size := range []int{3, 3, 4097, 9000, 5} {
		want := bytes.Repeat([]byte{byte('a' + i)}, size)
		require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", want, 0o644))
		require.Eventually(t, func() bool { return sent() == digest(want, nil) }, patience, 10*time.Millisecond, "write %d", i)
	}
}

func TestMountSeesClientsAndMerges(t *testing.T) {
	b := fork(t, "main")
	dir := mounted(t, b)
	for i := range 6 {
		want, writer := fmt.Sprint(i), b
		if i%2 == 1 {
			writer = fork(t, b.Name)
		}
		require.NoError(t, filesOf(writer).WriteFile(t.Context(), "d/f", []byte(want), 0o644))
		if writer.Name != b.Name {
			require.Empty(t, shared.Merge(t, writer.Name).Conflicts)
		}
		require.Equal(t, want, read(t, dir+"/d/f"))
		time.Sleep(time.Duration(i%3) * 150 * time.Millisecond) // so that some rounds find a new lease
		require.Equal(t, want, read(t, dir+"/d/f"))
	}
}

func TestSiblingsShareCachesButNotChanges(t *testing.T) {
	parent := fork(t, "main")
	sh(t, mounted(t, parent), `mkdir -p d/e x; echo base > d/f; echo deep > d/e/g`)
	first := mounted(t, fork(t, parent.Name))
	base := survey(t, first)

	for _, script := range []string{`echo mine > d/f`, `rm d/e/g`, `mv d y; mv x d`, `rm -r d; mkdir -p d/e`, `ln d/e/g x/h; echo more >> x/h`} {
		plain := t.TempDir()
		sh(t, plain, `cp -a $FROM/. .;`+script, "FROM="+first)
		b := fork(t, parent.Name)
		dir := mounted(t, b)
		sh(t, dir, script)
		require.Equal(t, survey(t, plain), survey(t, dir), script)
		require.Equal(t, survey(t, plain), survey(t, mounted(t, b)), script)
		require.Equal(t, base, survey(t, mounted(t, fork(t, parent.Name))), script)
	}
}

func TestWritesApplyOnceWhenTheirNodeDies(t *testing.T) {
	b := fork(t, "main")
	dir := mounted(t, b)
	sh(t, dir, `echo 0 > log; mkdir a`)
	for i, step := range []struct{ point, script string }{
		{"tree.committed", `echo 1 >> log`},
		{"tree.stored", `echo 2 >> log`},
		{"tree.committed", `cd a; mv ../a ../b; echo 3 > f`},
	} {
		reached := shared.Arm(t, step.point, "kill")
		sh(t, dir, step.script)
		require.True(t, reached(), "step %d", i)
		awaitNodes(t)
	}
	reached := shared.Arm(t, "tree.committed", "kill")
	require.NoError(t, filesOf(b).Mkdir(t.Context(), "once", 0o755), "a repeat would find that it exists")
	require.True(t, reached())
	awaitNodes(t)

	require.Equal(t, "0\n1\n2\n3\nb\nlog\nonce\n", sh(t, dir, `cat log b/f; ls`))
	require.Equal(t, "0\n1\n2\n", committed(t, b, "log"))
}

func TestWriteWhoseReplyIsLostDoesNotHideALaterOne(t *testing.T) {
	b := fork(t, "main")
	path := filepath.Join(mounted(t, b), "f")
	write(t, path, "zero")
	reached := shared.Arm(t, "tree.committed", "1h")
	written := make(chan error)
	go func() { written <- os.WriteFile(path, []byte("ours"), 0o644) }()
	require.Eventually(t, reached, patience, time.Millisecond)
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", []byte("next"), 0o644))
	for _, node := range shared.Plan.NodeNames() {
		shared.Kill(t, node)
	}
	require.NoError(t, <-written)
	awaitNodes(t)
	require.Equal(t, "next", read(t, path))
}

func awaitNodes(t *testing.T) {
	for _, node := range shared.Plan.NodeNames() {
		shared.Up(t, node)
	}
}

func TestCredentialsOpenOneBranch(t *testing.T) {
	mine, theirs := fork(t, "main"), fork(t, "main")
	theirs.Credentials.Secret = mine.Credentials.Secret
	_, err := filesOf(theirs).ReadDir(t.Context(), "")
	require.ErrorIs(t, err, client.ErrDenied)
}
