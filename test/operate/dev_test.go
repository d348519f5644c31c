package operate_test

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// PostgreSQL gives a child that does not answer five seconds, so the old server outlives `tine dev` by that long.
func TestDevStartsWhileAKilledRunIsStillDying(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1})
	pid, err := strconv.Atoi(direct(t, c.Plan.DatabaseURL(), `SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'`))
	require.NoError(t, err)
	writer, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, writer.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = writer.Kill() })
	c.RestartAll(t, syscall.SIGKILL)
	c.Tine(t, "fork", "after")
}
