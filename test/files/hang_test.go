package files

import (
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/test/cluster"
)

// The first step is between the kernel's first request and its record in the journal, and the second between that and the reply.
func TestAMountAnswersThoughItsProcessDiesInTheGreeting(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		for _, point := range []string{"mount.greeted", "mount.greeting"} {
			v, b := newVictim(t), fork(t, "main")
			v.killAt(point)
			dir := v.mount(b, local)
			abort := time.AfterFunc(patience, func() { _ = unix.Unmount(dir, unix.MNT_FORCE) })
			write(t, dir+"/greeted", point)
			abort.Stop()
			require.Equal(t, point, committed(t, b, "greeted"))
		}
	})
}

// stallMove begins a reset or rebase, and keeps it and its recovery at a step, as a row host that is down would.
func stallMove(t *testing.T, point string, args ...string) (finish func()) {
	t.Helper()
	reached, release := shared.StallAll(t, point)
	var moving sync.WaitGroup
	moving.Go(func() {
		result := cluster.Run(t, shared.Command(t, args...))
		assert.Zero(t, result.Status, result.Stderr)
	})
	finish = func() { release(); moving.Wait() }
	t.Cleanup(finish)
	require.Eventually(t, reached, patience, time.Millisecond)
	return finish
}

func TestALocalMountLeavesWhileAMoveIsStuck(t *testing.T) {
	for point, want := range map[string]string{"move.decided": "before", "move.rows-fenced": "before", "rebase.merged": "after"} {
		t.Run(point, func(t *testing.T) {
			b := fork(t, "main")
			dir, _ := ownedAlone(t, b)
			write(t, dir+"/stuck", "before")
			args := []string{"reset", b.Name, "--to", shared.Snapshot(t, b.Name).Name}
			if want == "after" {
				args = []string{"rebase", b.Name}
			}
			write(t, dir+"/stuck", "after")
			finish := stallMove(t, point, args...)
			require.NoError(t, mount.Unmount(dir))
			finish()
			require.Equal(t, want, read(t, owned(t, b)+"/stuck"))
			require.Empty(t, lossesOf(t, b.Name))
		})
	}
}

func TestALocalMountThatIsStoppedInAStuckRebaseEndsItsCalls(t *testing.T) {
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	write(t, dir+"/mapped", "before")
	finish := stallMove(t, "rebase.merged", "rebase", b.Name)
	rescue := time.AfterFunc(patience, finish)
	said := sh(t, "/", `python3 -c '
import mmap, os, signal, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
pages[:] = b"stored"
os.kill(int(sys.argv[2]), signal.SIGTERM)
try: pages.flush()
except OSError: print("failed")' "$FILE" $PID`, "FILE="+dir+"/mapped", "PID="+strconv.Itoa(process.PID()))
	require.True(t, rescue.Stop(), "the call returned only once the rebase went on")
	require.Equal(t, "failed\n", said)
	process.Stop(syscall.Signal(0), patience)
	finish()
	require.Equal(t, "before", read(t, owned(t, b)+"/mapped"))
}
