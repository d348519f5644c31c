package files

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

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
