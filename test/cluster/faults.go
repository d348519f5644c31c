package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/dev"
)

// Processes are named node1, node2, ..., postgres, files1 to files3 and objects1 to objects3.

// PID returns a process's id, waiting for it to be restarted if need be.
func (c *Cluster) PID(t testing.TB, process string) (pid int) {
	t.Helper()
	await(t, process+" to run", func() bool {
		var err error
		pid, err = c.Dir.PID(process)
		return err == nil
	})
	return pid
}

// Kill ends a process with SIGKILL. `tine dev` then restarts it.
func (c *Cluster) Kill(t testing.TB, process string) {
	t.Helper()
	pid := c.PID(t, process)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	await(t, process+" to die", func() bool {
		now, _ := c.Dir.PID(process)
		return now != pid
	})
}

// Hold keeps a process from being restarted once it dies, until Up.
func (c *Cluster) Hold(t testing.TB, process string) {
	t.Helper()
	require.NoError(t, os.WriteFile(c.Dir.Hold(process), nil, 0o600))
}

// Down kills a process, and keeps it dead until Up.
func (c *Cluster) Down(t testing.TB, process string) {
	t.Helper()
	c.Hold(t, process)
	c.Kill(t, process)
}

// Up lets a process be restarted, and waits until it runs. If it is a node, Up waits until it can serve.
func (c *Cluster) Up(t testing.TB, process string) {
	t.Helper()
	require.NoError(t, os.RemoveAll(c.Dir.Hold(process)))
	c.PID(t, process)
	if i := slices.Index(c.Plan.NodeNames(), process); i >= 0 {
		await(t, process+" to be healthy", func() bool { return dev.Healthy(t.Context(), c.Plan.Nodes[i].Control) })
	}
}

// Wipe kills a process, and brings it back with an empty disk.
func (c *Cluster) Wipe(t testing.TB, process string) {
	t.Helper()
	c.Down(t, process)
	require.NoError(t, os.RemoveAll(c.Dir.Data(process)))
	c.Up(t, process)
}

// Pause stops a process with SIGSTOP until resume is called or the test ends.
// For postgres that is the postmaster alone: open sessions carry on.
func (c *Cluster) Pause(t testing.TB, process string) (resume func()) {
	t.Helper()
	pid := c.PID(t, process)
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	resume = sync.OnceFunc(func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // later the id may be another's
	t.Cleanup(resume)
	await(t, process+" to stop", func() bool { return stopped(pid) })
	return resume
}

// stopped reports whether no thread of a process runs. SIGSTOP stops one, which then stops the others. Until it has, they can still answer.
func stopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}

// Arm makes the first process to reach a fault point obey action: "kill", or a
// duration to stall for. It returns a function that tells whether one has.
func (c *Cluster) Arm(t testing.TB, point, action string) (reached func() bool) {
	t.Helper()
	require.True(t, c.options.Faults, "Arm needs Options.Faults")
	link := filepath.Join(c.faultDir(), point)
	require.NoError(t, os.Symlink(action, link))
	t.Cleanup(func() { _ = os.Remove(link) })
	return func() bool {
		_, err := os.Lstat(link)
		return err != nil
	}
}

// Stall keeps the first process to reach a fault point there, until release is called or the test ends.
func (c *Cluster) Stall(t testing.TB, point string) (reached func() bool, release func()) {
	t.Helper()
	held := filepath.Join(c.faultDir(), point+".held")
	require.NoError(t, os.WriteFile(held, nil, 0o600))
	release = func() { _ = os.Remove(held) }
	t.Cleanup(release)
	return c.Arm(t, point, "hold"), release
}

// StallAll is Stall for everyone who comes there, so that no other node can finish the work.
func (c *Cluster) StallAll(t testing.TB, point string) (reached func() bool, release func()) {
	t.Helper()
	link := filepath.Join(c.faultDir(), point)
	require.NoError(t, os.WriteFile(link+".held", nil, 0o600))
	c.Arm(t, point, "bar")
	reached = func() bool {
		_, err := os.Lstat(link + ".held")
		return err != nil
	}
	return reached, func() { _ = os.Remove(link) }
}

// FinishReclaim lets reclaim take all that it can, and then stops it until release is called or the test ends.
func (c *Cluster) FinishReclaim(t testing.TB) (release func()) {
	t.Helper()
	for last := -1; ; {
		for range 2 { // a whole round lies between the starts of two
			await(t, "a round of reclaim", c.Arm(t, "reclaim.before.drop", "0s"))
		}
		status, err := c.Client.Status(t.Context())
		require.NoError(t, err)
		if status.Discarded == last {
			break
		}
		last = status.Discarded
	}
	c.AwaitPruning(t)
	dropStopped, releaseDrop := c.StallAll(t, "reclaim.before.drop")
	pruneStopped, releasePrune := c.StallAll(t, "reclaim.before.prune")
	await(t, "reclaim to stop", func() bool { return dropStopped() && pruneStopped() })
	return func() {
		releaseDrop()
		releasePrune()
	}
}

// FinishHostsPruning follows FinishReclaim in a cluster with one row host, which prunes in rounds of its own.
func (c *Cluster) FinishHostsPruning(t testing.TB) (release func()) {
	t.Helper()
	for range 2 { // one round reads a horizon, and the next prunes up to it
		await(t, "a row host's round of pruning", c.Arm(t, "reclaim.before.host", "0s"))
	}
	stopped, release := c.StallAll(t, "reclaim.before.host")
	await(t, "a row host's pruning to stop", stopped)
	return release
}

// FaultEnv is the variable with which a process outside the cluster obeys Arm too.
func (c *Cluster) FaultEnv() string { return "TINE_FAULT_DIR=" + c.faultDir() }

func (c *Cluster) faultDir() string { return filepath.Join(c.scratch, "faults") }

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}
