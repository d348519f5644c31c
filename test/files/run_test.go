package files

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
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
	require.NoFileExists(t, strings.TrimSpace(run("", "pwd").Stdout)+"/s")
	require.NoDirExists(t, strings.TrimSpace(shared.Tine(t, "run", "--at=", b.Name, "--", "pwd")))
}

func TestRunPassesOnSignalsAndLeavesNothing(t *testing.T) {
	for signal, status := range map[syscall.Signal]int{syscall.SIGTERM: 128 + 15, syscall.SIGKILL: -1} {
		cmd := shared.Command(t, "run", fork(t, "main").Name, "--", "sh", "-c", "echo; exec sleep 600")
		temporary := t.TempDir()
		cmd.Env = append(cmd.Env, "TMPDIR="+temporary)
		out, err := cmd.StdoutPipe()
		require.NoError(t, errors.Join(err, cmd.Start()))
		_, err = bufio.NewReader(out).ReadString('\n')
		require.Len(t, runsIn(temporary), 1)
		require.NoError(t, errors.Join(err, cmd.Process.Signal(signal)))
		require.Error(t, cmd.Wait())
		require.Equal(t, status, cmd.ProcessState.ExitCode())
		require.Eventually(t, func() bool { return len(runsIn(temporary)) == 0 }, patience, 10*time.Millisecond)
	}
}

func runsIn(temporary string) []string {
	found, _ := filepath.Glob(temporary + "/tine-run-*")
	return found
}

// turn is a `tine run --local` of a shell that runs the lines that it is sent.
type turn struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

func startTurn(t *testing.T, b client.Branch, temporary string) *turn {
	cmd := shared.Command(t, "run", "--local", b.Name, "--", "sh", "-e")
	cmd.Env, cmd.Stderr = append(cmd.Env, "TMPDIR="+temporary), os.Stderr
	in, err := cmd.StdinPipe()
	out, other := cmd.StdoutPipe()
	require.NoError(t, errors.Join(err, other, cmd.Start()))
	started := &turn{cmd, in, bufio.NewReader(out)}
	started.do(t, "true")
	return started
}

func (u *turn) do(t *testing.T, line string) {
	t.Helper()
	_, err := fmt.Fprintln(u.in, line+"; echo")
	_, other := u.out.ReadString('\n')
	require.NoError(t, errors.Join(err, other))
}

func (u *turn) end() error { return errors.Join(u.in.Close(), u.Wait()) }

func TestLocalRunsShareAMountUntilTheLastEnds(t *testing.T) {
	for _, killed := range []bool{false, true} {
		b, temporary := fork(t, "main"), t.TempDir()
		first, second := startTurn(t, b, temporary), startTurn(t, b, temporary)
		first.do(t, "printf 1 >f; exec 3<f; flock 3")
		second.do(t, "printf 2 >>f; if flock -n f true; then exit 1; fi")
		if killed {
			require.NoError(t, first.Process.Kill())
			require.Error(t, first.Wait())
			time.Sleep(time.Second) // in which the mount process notices
		} else {
			require.NoError(t, first.end())
		}
		second.do(t, "printf 3 >>f")
		require.ErrorIs(t, filesOf(b).WriteFile(t.Context(), "g", nil, 0o644), client.ErrOwned)
		require.NoError(t, second.end())
		require.Empty(t, runsIn(temporary))
		require.Equal(t, "123", committed(t, b, "f"))
		require.NoError(t, filesOf(b).WriteFile(t.Context(), "g", nil, 0o644))
	}
}

func TestLocalRunsThatRaceAllWrite(t *testing.T) {
	const tools, turns = 6, 12
	b, temporary := fork(t, "main"), t.TempDir()
	var running sync.WaitGroup
	for range tools {
		running.Go(func() {
			for range turns {
				cmd := shared.Command(t, "run", "--local", b.Name, "--", "sh", "-c", "printf x >>f")
				cmd.Env = append(cmd.Env, "TMPDIR="+temporary)
				said, err := cmd.CombinedOutput()
				assert.NoError(t, err, "%s", said)
			}
		})
	}
	running.Wait()
	require.Empty(t, runsIn(temporary))
	require.Len(t, committed(t, b, "f"), tools*turns)
}

func TestARunLeavesTheMountThatItJoined(t *testing.T) {
	b, dir := fork(t, "main"), t.TempDir()
	shared.Tine(t, "mount", "--local", b.Name, dir)
	shared.Tine(t, "run", "--local", b.Name, "--", "sh", "-c", "printf run >f")
	sh(t, dir, "printf +mount >>f")
	require.Equal(t, "run+mount", committed(t, b, "f"))

	outlived := startTurn(t, b, t.TempDir())
	shared.Tine(t, "unmount", dir)
	outlived.do(t, "if touch late; then exit 2; fi")
	require.ErrorContains(t, outlived.end(), "exit status 1")
}

func TestARunDoesNotJoinAMountThatWasReleased(t *testing.T) {
	b, temporary := fork(t, "main"), t.TempDir()
	old := startTurn(t, b, temporary)
	old.do(t, "printf old >f")
	shared.Tine(t, "release", b.Name)
	fresh := startTurn(t, b, temporary)
	require.NoError(t, old.end())
	fresh.do(t, "printf +new >>f")
	require.NoError(t, errors.Join(startTurn(t, b, temporary).end(), fresh.end()))
	require.Equal(t, "old+new", committed(t, b, "f"))
	require.Empty(t, runsIn(temporary))
}

func TestJoiningTakesTheBranchsSecret(t *testing.T) {
	b := fork(t, "main")
	owned(t, b)
	cmd := shared.Command(t, "run", "--local", b.Name, "--", "true")
	cmd.Env = append(cluster.Env(b), "TINE_SECRET=wrong")
	require.Contains(t, cluster.Run(t, cmd).Stderr, "wrong credentials")
}

func TestTheTreeHasOnePathInEveryRunAndFork(t *testing.T) {
	b := fork(t, "main")
	shared.Tine(t, "run", b.Name, "--", "sh", "-c", `printf parent >f; ln -s "$PWD/f" link`)
	child := fork(t, b.Name)
	shared.Tine(t, "run", "--local", child.Name, "--", "sh", "-c", "printf +child >>link")
	require.Equal(t, "parent", committed(t, b, "f"))
	require.Equal(t, "parent+child", committed(t, child, "f"))

	// Within a run, that path must go on meaning the same branch.
	program := shared.Command(t).Path
	within := func(args ...string) cluster.Result {
		outer := append(append([]string{"run", b.Name, "--", "env"}, shared.AdminEnv()...), program, "run")
		return cluster.Run(t, shared.Command(t, append(outer, args...)...))
	}
	require.Equal(t, cluster.Result{Stdout: "parent"}, within(b.Name, "--", "cat", "link"))
	require.Contains(t, within(child.Name, "--", "cat", "link").Stderr, "is in use")
	require.Equal(t, cluster.Result{Stdout: "parent+child"}, within("--at", t.TempDir(), child.Name, "--", "cat", "f"))
}

func TestAnotherUserChoosesThePathAndGainsNoCapability(t *testing.T) {
	b, at := fork(t, "main"), t.TempDir()+"/tree"
	cmd := shared.Command(t, "run", "--local", "--at", at, b.Name, "--", "sh", "-c", `(pwd; id -u; grep CapEff /proc/self/status) >f; exit 7`)
	// The user is this one under another number, and keeps the right to mount that fusermount3 would lend.
	other := exec.CommandContext(t.Context(), "unshare", append([]string{"--map-user=1000", "--map-group=1000", "--keep-caps", "--mount"}, cmd.Args...)...)
	other.Env = cmd.Env
	require.Equal(t, cluster.Result{Status: 7}, cluster.Run(t, other))
	require.Equal(t, at+"\n1000\nCapEff:\t0000000000000000\n", committed(t, b, "f"))
}

func TestTheLastRunGivesTheBranchUpThoughNobodyHasWaitedForAKilledOne(t *testing.T) {
	b, temporary := fork(t, "main"), t.TempDir()
	killed, last := startTurn(t, b, temporary), startTurn(t, b, temporary)
	require.NoError(t, killed.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, killed.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	require.NoError(t, last.end())
	assert.NoError(t, filesOf(b).WriteFile(t.Context(), "f", nil, 0o644))
	require.Error(t, killed.Wait())
}

func TestTheWayToTheTreeIsOpenWhateverTheUmask(t *testing.T) {
	above := t.TempDir() + "/new"
	cmd := shared.Command(t, "run", "--at", above+"/tree", fork(t, "main").Name, "--", "sh", "-c", "umask; stat -c %a ..")
	strict := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `umask 077; exec "$@"`, "sh"}, cmd.Args...)...)
	strict.Env = cmd.Env
	require.Equal(t, cluster.Result{Stdout: "0077\n755\n"}, cluster.Run(t, strict))
}
