package files

import (
	"bufio"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

func TestRun(t *testing.T) {
	b := fork(t, "main")
	run := func(stdin string, args ...string) cluster.Result {
		cmd := shared.Command(t, append([]string{"run", b.Name, "--"}, args...)...)
		cmd.Stdin = strings.NewReader(stdin)
		return cluster.Run(t, cmd)
	}
	const script = "#!/bin/sh\necho \"$PGUSER ${TINE_TOKEN-none} [$1] [$2]\"; echo problem >&2; exit 7\n"
	require.Equal(t, cluster.Result{}, run(script, "sh", "-c", "cat > s; chmod +x s"))
	require.Equal(t, script, committed(t, b, "s"))
	require.Equal(t, cluster.Result{Stdout: b.Credentials.User + " none [] [--json]\n", Stderr: "problem\n", Status: 7}, run("", "./s", "", "--json"))
	require.Equal(t, 127, run("", "no-such-program").Status)
	require.Equal(t, 128+9, run("", "sh", "-c", "kill -9 $$").Status)
	require.NoDirExists(t, strings.TrimSpace(run("", "pwd").Stdout))
}

func TestRunPassesOnSignalsAndLeavesNothing(t *testing.T) {
	for signal, status := range map[syscall.Signal]int{syscall.SIGTERM: 128 + 15, syscall.SIGKILL: -1} {
		cmd := shared.Command(t, "run", fork(t, "main").Name, "--", "sh", "-c", "pwd; exec sleep 600")
		out, err := cmd.StdoutPipe()
		require.NoError(t, errors.Join(err, cmd.Start()))
		dir, err := bufio.NewReader(out).ReadString('\n')
		require.NoError(t, errors.Join(err, cmd.Process.Signal(signal)))
		require.Error(t, cmd.Wait())
		require.Equal(t, status, cmd.ProcessState.ExitCode())
		require.Eventually(t, func() bool {
			_, err := os.Stat(strings.TrimSpace(dir))
			return os.IsNotExist(err)
		}, patience, 10*time.Millisecond)
	}
}

func TestMountCommand(t *testing.T) {
	b, dir := fork(t, "main"), t.TempDir()+"/new, odd"
	refusal := func(env []string, args ...string) string {
		cmd := shared.Command(t, args...)
		cmd.Env = env
		result := cluster.Run(t, cmd)
		require.Equal(t, 1, result.Status, result.Stderr)
		return result.Stderr
	}
	admin := shared.AdminEnv()
	require.Contains(t, refusal(append(cluster.Env(b), "TINE_SECRET=wrong"), "mount", b.Name, dir), "wrong credentials")
	require.Contains(t, refusal(admin, "unmount", dir), "nothing is mounted")

	sh(t, "/", `"$TINE" mount "$TINE_BRANCH" "$DIR"`, append(b.Env(), "TINE="+shared.Bin, "DIR="+dir)...)
	require.Contains(t, refusal(admin, "mount", b.Name, dir), "already mounted")
	write(t, dir+"/f", "f")
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
	require.ErrorIs(t, os.Mkdir(dir+"/d", 0o755), syscall.ESTALE)
	require.Eventually(t, func() bool { return digest(os.ReadFile(dir+"/f")) == "ESTALE" }, patience, 10*time.Millisecond)

	shared.Tine(t, "unmount", dir)
	write(t, dir+"/local", "")
	require.Contains(t, refusal(admin, "mount", "main", dir), "not empty")
}

func TestSnapshotIsReadOnly(t *testing.T) {
	b := fork(t, "main")
	write(t, mounted(t, b)+"/f", "then")
	name := strings.TrimSpace(shared.Tine(t, "snapshot", "--from", b.Name))
	defer shared.Tine(t, "discard", name)
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", []byte("now"), 0o644))

	dir := mounted(t, shared.Branch(t, name))
	require.Equal(t, "then", read(t, dir+"/f"))
	for _, err := range []error{
		os.WriteFile(dir+"/f", nil, 0o644), os.WriteFile(dir+"/g", nil, 0o644),
		os.Mkdir(dir+"/d", 0o755), syscall.Unlink(dir + "/f"), os.Chmod(dir+"/f", 0o600),
	} {
		require.ErrorIs(t, err, syscall.EROFS)
	}
}
