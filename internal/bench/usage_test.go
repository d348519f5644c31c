package bench

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAServerThatEndsTakesNothingOffTheOthers(t *testing.T) {
	busy := exec.CommandContext(t.Context(), "yes")
	require.NoError(t, busy.Start())
	roots := []int{os.Getpid(), busy.Process.Pid}
	var before Usage
	require.Eventually(t, func() bool {
		before = measure(roots)
		return before.CPU["yes"] > 0
	}, time.Minute, 10*time.Millisecond, "it never ran")
	require.NoError(t, busy.Process.Kill())
	require.Error(t, busy.Wait())
	require.Zero(t, measure(roots).since(before).CPU["yes"])
}
