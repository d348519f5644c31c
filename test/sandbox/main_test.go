// Package sandbox_test gives branches to programs that have no privileges: in containers, in pods, and with no FUSE.
package sandbox_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{}, &shared) }

// asUser starts a command line that runs as an account with no rights.
const asUser = "setpriv --reuid=1500 --regid=1500 --clear-groups "

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
}

// publicDir returns a directory that any user can reach, and that holds the tine program.
func publicDir(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o755))
	require.NoError(t, exec.Command("install", shared.Bin, dir).Run())
	return dir
}

// script is a shell script that has the admin token, tine on PATH, and the branch's name in $B.
func script(t *testing.T, dir string, b client.Branch, text string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "bash", "-euc", text)
	cmd.Dir, cmd.Env = dir, append(shared.AdminEnv(), "B="+b.Name, "PATH="+dir+":"+os.Getenv("PATH"))
	return cmd
}

// output returns what a command printed. It must succeed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	result := cluster.Run(t, cmd)
	require.Zero(t, result.Status, result.Stdout+result.Stderr)
	return result.Stdout
}

func filesOf(b client.Branch) *client.Files { return client.OpenFiles(b.Doors, b.Credentials) }

func committed(t *testing.T, b client.Branch, path string) string {
	t.Helper()
	data, err := filesOf(b).ReadFile(t.Context(), path)
	require.NoError(t, err)
	return string(data)
}
