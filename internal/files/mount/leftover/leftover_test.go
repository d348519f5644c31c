package leftover

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// holder starts a process that has a descriptor until the test ends.
func holder(t *testing.T, fd int) (pid int) {
	file := os.NewFile(uintptr(fd), "held")
	defer file.Close()
	cmd := exec.Command("sleep", "600")
	cmd.ExtraFiles = []*os.File{file}
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd.Process.Pid
}

// Any rollout could otherwise keep all of its machine's mounts from being used again.
func TestAPathTooLongToNameIsNoWatch(t *testing.T) {
	dir, err := unix.Open(t.TempDir(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	name := strings.Repeat("d", 250)
	for range 20 {
		require.NoError(t, unix.Mkdirat(dir, name, 0o700))
		deeper, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(dir))
		dir = deeper
	}
	require.NoError(t, checkUnwatched(holder(t, dir), 0))
}

func TestAWatchCountsOnlyForItsFileSystem(t *testing.T) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	require.NoError(t, err)
	_, err = unix.InotifyAddWatch(fd, "/proc", unix.IN_CREATE)
	require.NoError(t, err)
	var watched unix.Stat_t
	require.NoError(t, unix.Stat("/proc", &watched))
	pid := holder(t, fd)
	require.ErrorIs(t, checkUnwatched(pid, watched.Dev), errWatched)
	require.NoError(t, checkUnwatched(pid, watched.Dev+1))
}

func TestAStartThatIsRememberedIsTheOneThatWasRead(t *testing.T) {
	own, err := statOf(os.Getpid())
	require.NoError(t, err)
	self := process{pid: own.PID, started: own.Starttime}
	for range 2 {
		young, err := startedSince(own.Starttime)
		require.NoError(t, err)
		require.Contains(t, young, self)
		young, err = startedSince(own.Starttime + 1)
		require.NoError(t, err)
		require.NotContains(t, young, self)
	}
}
