package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/test/cluster"
)

// processOf returns a handle on a running process. Once that has ended, its number may soon be another's.
func processOf(t *testing.T, pid int) *os.Process {
	t.Helper()
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.Signal(0)))
	return process
}

func TestDevRestartsProcessesAndKeepsItsData(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	kept := c.Fork(t, "main")
	files := client.OpenFiles(kept.Doors, kept.Credentials)
	require.NoError(t, files.WriteFile(t.Context(), "note", []byte("kept"), 0o644))

	c.Down(t, "node1")
	require.Contains(t, c.Tine(t, "list"), kept.Name, "the command moves on to another node")
	c.Up(t, "node1")

	var processes []*os.Process
	for _, name := range c.Plan.Processes() {
		processes = append(processes, processOf(t, c.PID(t, name)))
	}
	require.Len(t, processes, 10)
	c.RestartAll(t, syscall.SIGTERM)
	for _, process := range processes {
		require.ErrorIs(t, process.Signal(syscall.Signal(0)), os.ErrProcessDone)
	}
	c.RestartAll(t, syscall.SIGKILL)

	cmd := exec.Command("sh", "-c", `. "$1" && "$0" list`, c.Bin, c.Dir.EnvFile())
	require.Contains(t, cluster.Run(t, cmd).Stdout, kept.Name)
	note, err := files.ReadFile(t.Context(), "note")
	require.NoError(t, err)
	require.Equal(t, "kept", string(note))
}

func TestClusterWaitSaysWhatItWaitsFor(t *testing.T) {
	nobody, err := freeport.Address()
	require.NoError(t, err)
	cmd := exec.Command(shared.Bin, "cluster", "wait")
	cmd.Env = []string{"TINE_URL=http://" + nobody, "TINE_TOKEN=any"}
	said, err := cmd.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	line, _ := bufio.NewReader(said).ReadString('\n')
	_, _ = cmd.Process.Kill(), cmd.Wait()
	require.Regexp(t, "^waiting: .*connection refused", line)
}

func TestDevWaitsForTheLastCheckpoint(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	const find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
	out := cluster.Run(t, exec.Command("psql", "-XAtc", find, c.Branch(t, "main").DatabaseURL()))
	pid, err := strconv.Atoi(strings.TrimSpace(out.Stdout))
	require.NoError(t, err)
	checkpointer := processOf(t, pid)
	require.NoError(t, checkpointer.Signal(syscall.SIGSTOP))
	time.AfterFunc(8*time.Second, func() { _ = checkpointer.Signal(syscall.SIGCONT) })
	c.Stop(syscall.SIGTERM)
	require.ErrorIs(t, checkpointer.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

func TestDevLeavesOtherFilesAlone(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "env"), []byte("mine"), 0o600))
	require.Contains(t, tine(t, "dev", "--dir", dir).Stderr, "choose an empty --dir")
	env, err := os.ReadFile(filepath.Join(dir, "env"))
	require.NoError(t, err)
	require.Equal(t, "mine", string(env))
}

// The demo runs from a directory that is laid out as a release archive is.
func TestDemo(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(dir, "scripts"), os.DirFS("../../scripts")))
	require.NoError(t, os.Symlink(filepath.Dir(shared.Bin), filepath.Join(dir, "bin")))

	result := cluster.Run(t, exec.CommandContext(t.Context(), "bash", filepath.Join(dir, "scripts", "demo")))
	require.Zero(t, result.Status, "%s%s", result.Stdout, result.Stderr)
	var seen []string
	for line := range strings.Lines(result.Stdout) {
		if row, ok := strings.CutPrefix(line, "  row: fork|"); ok {
			cents := row[:3]
			require.Equal(t, cents+"    file: FORK_CENTS = "+cents+"    object: Forks for "+cents+" cents\n", row)
			seen = append(seen, cents)
		}
	}
	require.Equal(t, []string{"400", "150", "250", "400", "250", "250"}, seen)
	require.Contains(t, result.Stdout, "8 rollouts verified")
}

func TestDevRunsTheChosenPostgres(t *testing.T) {
	cmd := shared.Command(t, "dev", "--dir", filepath.Join(t.TempDir(), "cluster"))
	cmd.Env = append(cmd.Env, "TINE_POSTGRES_BIN="+t.TempDir())
	result := cluster.Run(t, cmd)
	require.Equal(t, 1, result.Status)
	require.Contains(t, result.Stderr, "holds no PostgreSQL")
}
