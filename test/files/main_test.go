package files

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{Faults: true}, &shared) }

func fork(t testing.TB, from string) client.Branch { return shared.Fork(t, from) }

func filesOf(b client.Branch) *client.Files { return client.OpenFiles(b.Doors, b.Credentials) }

// mounted mounts a branch in the shared mount process until the test ends.
func mounted(t testing.TB, b client.Branch) string { return mountedAs(t, b).Dir }

func mountedAs(t testing.TB, b client.Branch) *mount.Mounted {
	t.Helper()
	return mountWith(t, b, false)
}

// owned is mounted with --local.
func owned(t testing.TB, b client.Branch) string { return mountWith(t, b, true).Dir }

func mountWith(t testing.TB, b client.Branch, local bool) *mount.Mounted {
	t.Helper()
	request := mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: t.TempDir(), Temporary: true, Local: local}
	m, err := mount.Mount(t.Context(), shared.Bin, os.Environ(), request)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	return m
}

// mountedAlone mounts a branch in a process of its own.
func mountedAlone(t testing.TB, b client.Branch, env ...string) (dir string, pid int) {
	t.Helper()
	return mountedAloneWith(t, b, nil, env...)
}

func mountedAloneWith(t testing.TB, b client.Branch, flags []string, env ...string) (dir string, pid int) {
	t.Helper()
	dir = t.TempDir()
	cmd := exec.Command(shared.Bin, append([]string{"mount", "--foreground", "--json", b.Name, dir}, flags...)...)
	cmd.Env, cmd.Stderr = append(cluster.Env(b), env...), os.Stderr
	ready, err := cmd.StdoutPipe()
	require.NoError(t, err)
	process, err := child.Start(cmd, syscall.SIGTERM)
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Stop(syscall.SIGTERM, patience)
		require.NoError(t, process.Wait())
	})
	_, err = bufio.NewReader(ready).ReadByte()
	require.NoError(t, err)
	return dir, process.PID()
}

// suspend returns once a process has begun to stop. One thread takes the signal, and the others work on until that one has run.
func suspend(t testing.TB, pid int) {
	t.Helper()
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	require.Eventually(t, func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		return slices.ContainsFunc(threads, func(path string) bool {
			status, _ := os.ReadFile(path)
			return strings.Contains(string(status), ") T ")
		})
	}, patience, time.Millisecond, "the process did not stop")
}

// sh runs a script that must succeed, and returns what it printed.
func sh(t testing.TB, dir, script string, env ...string) string {
	t.Helper()
	cmd := exec.Command("bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	result := cluster.Run(t, cmd)
	require.Zero(t, result.Status, "%s\n%s%s", script, result.Stdout, result.Stderr)
	return result.Stdout
}

func write(t testing.TB, path, contents string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o644))
}

func read(t testing.TB, path string) string {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(contents)
}

func open(t testing.TB, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// survey describes everything below root, in terms that a disk and a mount share.
func survey(t testing.TB, root string) map[string]string {
	t.Helper()
	found := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		description := describe(os.Lstat(path))
		switch entry.Type() {
		case 0:
			description += fmt.Sprintf(" %x", sha256.Sum256([]byte(read(t, path))))
		case fs.ModeSymlink:
			target, err := os.Readlink(path)
			require.NoError(t, err)
			description += " " + target
		}
		found[strings.TrimPrefix(path, root+"/")] = description
		return nil
	}))
	return found
}

func describe(info fs.FileInfo, err error) string {
	switch {
	case err != nil:
		return outcome(err)
	case info.IsDir():
		return info.Mode().String()
	}
	return fmt.Sprint(info.Mode(), " size ", info.Size(), " links ", info.Sys().(*syscall.Stat_t).Nlink)
}
