package heir

import (
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Otherwise a stray signal would have an heir take over from a process that is only idle.
func TestAProcessCanActUntilItIsKilled(t *testing.T) {
	idle := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, idle.Start())
	pid := strconv.Itoa(idle.Process.Pid)
	require.Eventually(t, func() bool { return statusOf("/proc/" + pid + "/stat")[stateField] == "S" }, time.Minute, time.Millisecond, "it never slept")
	require.True(t, canAct(pid))
	require.NoError(t, idle.Process.Kill())
	require.Eventually(t, func() bool { return !canAct(pid) }, time.Minute, time.Millisecond, "it was killed")
	require.Error(t, idle.Wait())
}

func TestAKillIsNoticedThoughItsSignalWasLost(t *testing.T) {
	killed := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, killed.Start())
	require.NoError(t, killed.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, killed.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	noticed := make(chan struct{})
	go func() {
		awaitKill(nil, strconv.Itoa(killed.Process.Pid))
		close(noticed)
	}()
	select {
	case <-noticed:
	case <-time.After(time.Minute):
		t.Error("the heir is still waiting for the signal")
	}
	require.Error(t, killed.Wait())
}
