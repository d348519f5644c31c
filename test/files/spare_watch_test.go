package files

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount"
)

// A watch holds no mount, and would go on to report the names of the next user's files.
func TestAMountThatAProcessStillWatchesIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	l := newLandlord(t)
	dir := l.scanned(func(r *mount.Request) { r.Confined = false })
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	require.NoError(t, err)
	watches := os.NewFile(uintptr(fd), "watches")
	defer watches.Close()
	_, err = unix.InotifyAddWatch(fd, dir+"/src/sub", unix.IN_CREATE)
	require.NoError(t, err)
	survivor := exec.Command("sleep", "600")
	survivor.ExtraFiles = []*os.File{watches}
	require.NoError(t, survivor.Start())
	defer func() { _, _ = survivor.Process.Kill(), survivor.Wait() }()

	l.leave(dir, "spoilt")
	require.False(t, isWarm(t, l.let(fork(t, l.task))+witnessFile))
}
