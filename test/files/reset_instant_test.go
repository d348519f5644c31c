package files

import (
	"bytes"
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
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// holdMount has the first to come to a step of a mount process wait there. It begins some work, and returns once one has come.
func holdMount(t *testing.T, faults, point string, work func()) (finish func()) {
	t.Helper()
	link := filepath.Join(faults, point)
	write(t, link+".held", "")
	require.NoError(t, os.Symlink("hold", link))
	var working sync.WaitGroup
	finish = func() { _ = os.Remove(link + ".held"); working.Wait() }
	t.Cleanup(finish)
	working.Go(work)
	require.Eventually(t, func() bool { _, err := os.Lstat(link); return err != nil }, patience, time.Millisecond, "waiting for "+point)
	return finish
}

func resetter(t *testing.T, b, to client.Branch) func() {
	return func() {
		_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: to.Name})
		assert.NoError(t, err)
	}
}

func TestAFileThatIsBeingLookedUpAtAResetGetsItsNewSize(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "grown", []byte("the snapshot's"), 0o644))
	checkpoint := shared.Snapshot(t, b.Name)
	shared.Tine(t, "run", b.Name, "--", "truncate", "-s", "3", "grown")
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_FAULT_DIR="+faults)

	finishLookup := holdMount(t, faults, "mount.looked", func() { _ = unix.Access(dir+"/grown", unix.F_OK) })
	finishReset := holdMount(t, faults, "local.dropped", resetter(t, b, checkpoint))
	finishLookup()
	finishReset()
	require.Equal(t, "the snapshot's", read(t, dir+"/grown"))
}

func TestAnHeirRefusesAWriteIntoAPageFromBeforeAReset(t *testing.T) {
	t.Parallel()
	v, b := newVictim(t), fork(t, "main")
	dir := v.mount(b, true)
	write(t, dir+"/marks", "--")
	checkpoint, file := shared.Snapshot(t, b.Name), open(t, dir+"/marks", os.O_RDWR)
	_, err := file.WriteAt([]byte("a"), 0)
	require.NoError(t, err)
	require.Equal(t, "a-", read(t, dir+"/marks"))

	v.killAt("local.arrived")
	finish := holdMount(t, v.faults, "local.pages", resetter(t, b, checkpoint))
	_, err = file.WriteAt([]byte("b"), 1)
	finish()
	require.ErrorIs(t, err, syscall.ESTALE)
	require.Equal(t, "--", read(t, dir+"/marks"))
}

// As TestNoProgramSeesPartOfAReset, but through descriptors, which pass no directory. One reader keeps dropping its pages, so that its reads meet the notices.
func TestNoOpenFilesOfALocalMountShowPartOfAReset(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	readThroughResets(t, b, owned(t, b), func() {})
}

func TestNoOpenFilesShowPartOfAResetThatAnHeirFinishes(t *testing.T) {
	t.Parallel()
	v, b := newVictim(t), fork(t, "main")
	readThroughResets(t, b, v.mount(b, true), func() {
		v.pid()
		v.killAt("local.arrived")
	})
}

func readThroughResets(t *testing.T, b client.Branch, dir string, beforeChange func()) {
	const count, size = 40, 256 << 10
	var files []*os.File
	for i := range count {
		files = append(files, open(t, fmt.Sprint(dir, "/open", i), os.O_RDWR|os.O_CREATE))
	}
	var steps []client.Branch
	for step := range byte(15) {
		for i, file := range files {
			_, err := file.WriteAt(bytes.Repeat([]byte{step}, []int{size, 1}[min(i, 1)]), 0)
			require.NoError(t, err)
		}
		steps = append(steps, shared.Snapshot(t, b.Name))
	}
	reset(t, b, steps[0])
	var highest atomic.Int64
	look := func(file *os.File, off int) bool {
		floor, seen := highest.Load(), make([]byte, 1)
		_, err := file.ReadAt(seen, int64(off))
		highest.CompareAndSwap(floor, max(floor, int64(seen[0])))
		return assert.NoError(t, err) && assert.GreaterOrEqual(t, int64(seen[0]), floor, file.Name())
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		for i := 0; !done.Load() && look(files[i%count], 0); i++ {
			continue
		}
	})
	readers.Go(func() {
		for i := 0; !done.Load() && look(files[0], i*20_000%size); i++ {
			assert.NoError(t, unix.Fadvise(int(files[0].Fd()), 0, 0, unix.FADV_DONTNEED))
		}
	})
	for i, step := range steps {
		if i > 0 {
			beforeChange()
		}
		reset(t, b, step)
		highest.Store(int64(i))
	}
}

// The large writes make the mount move the file from memory to its disk.
func TestARemovedFileKeepsItsUnsentWritesThroughAReset(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_FAULT_DIR="+faults)
	checkpoint, file := shared.Snapshot(t, b.Name), open(t, dir+"/removed", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Sync())
	send := holdMount(t, faults, "local.send", func() {
		_, err := file.WriteString("unsent")
		assert.NoError(t, err)
	})
	require.NoError(t, os.Remove(dir+"/removed"))
	finish := holdMount(t, faults, "local.passing", resetter(t, b, checkpoint))
	send()
	finish()

	_, err := file.WriteAt(make([]byte, 16<<20), 1<<20)
	require.NoError(t, err)
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	start := make([]byte, len("unsent"))
	_, err = file.ReadAt(start, 0)
	require.NoError(t, err)
	require.Equal(t, "unsent", string(start))
}
