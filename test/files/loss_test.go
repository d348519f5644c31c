package files

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func lossesOf(t *testing.T, name string) []api.Loss {
	opened, err := shared.Client.Open(t.Context(), api.OpenRequest{Branch: name})
	require.NoError(t, err)
	return opened.Losses
}

func TestABranchThatIsTakenFromADeadMountIsMarked(t *testing.T) {
	t.Parallel()
	target := fork(t, "main")
	b := fork(t, target.Name)
	dir, process := ownedAlone(t, b)
	sh(t, dir, "echo kept > kept")
	before := fork(t, b.Name)
	sh(t, dir, "echo lost > lost")
	process.Stop(syscall.SIGKILL, 0)
	require.Contains(t, shared.Tine(t, "release", b.Name), "accept-loss")

	losses := lossesOf(t, b.Name)
	require.Len(t, losses, 1)
	require.Contains(t, losses[0].Detail, dir)
	require.Regexp(t, `(?m)^`+b.Name+` +branch,incomplete `, shared.Tine(t, "list"))
	require.Regexp(t, `(?m)^`+b.Name+` +the local mount`, shared.Tine(t, "status"))
	after := fork(t, b.Name)
	require.Equal(t, losses, after.Losses)
	require.Empty(t, lossesOf(t, before.Name))

	merge := func(source string, dryRun bool) error {
		_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source, Into: target.Name, DryRun: dryRun})
		return err
	}
	require.ErrorIs(t, merge(b.Name, false), client.ErrIncomplete)
	require.ErrorIs(t, merge(b.Name, true), client.ErrIncomplete)
	require.Contains(t, cluster.Run(t, shared.Command(t, "export", b.Name, t.TempDir())).Stderr, "may have lost writes")
	require.Contains(t, shared.Tine(t, "diff", b.Name), "kept")
	shared.Tine(t, "merge", target.Name, "--into", b.Name)
	require.Equal(t, losses, lossesOf(t, b.Name))

	shared.Tine(t, "accept-loss", b.Name)
	require.Empty(t, lossesOf(t, b.Name))
	require.NoError(t, merge(b.Name, false))
	require.ErrorIs(t, merge(after.Name, false), client.ErrIncomplete)
}

func TestAMountThatHadSentEverythingLeavesNoMark(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, _ := ownedAlone(t, b)
	sh(t, dir, "echo sent > sent")
	shared.Tine(t, "release", b.Name)
	require.Empty(t, lossesOf(t, b.Name))

	dir, process := ownedAlone(t, b)
	sh(t, dir, "echo read > read")
	for range 3 { // after which the mount rests
		committed(t, b, "read")
	}
	process.Stop(syscall.SIGKILL, 0)
	shared.Tine(t, "release", b.Name)
	require.Empty(t, lossesOf(t, b.Name))
}

func TestABranchThatIsTakenOnlyIfItsMountIsDeadIsMarkedToo(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	_, process := ownedAlone(t, b)
	process.Stop(syscall.SIGKILL, 0)
	_, err := filesOf(b).ReleaseIfSilent(t.Context())
	require.NoError(t, err)
	require.Len(t, lossesOf(t, b.Name), 1)
}

func TestDatabasesDoNotWaitForASilentMount(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	psql := func(database, sql string) string {
		return sh(t, "/", `psql -qAt -v ON_ERROR_STOP=1 -d "$database" -c "$sql"`, append(cluster.Env(b), "database="+database, "sql="+sql)...)
	}
	psql("postgres", "CREATE DATABASE sealed")
	psql("sealed", "CREATE TABLE t AS SELECT 7")
	fork(t, b.Name) // after which the next login makes a copy
	sh(t, dir, "echo unsent > unsent")
	suspend(t, process.PID())

	require.Equal(t, "7\n", psql("sealed", "TABLE t"))
	psql("postgres", "CREATE DATABASE another")
	psql("postgres", "DROP DATABASE another")
	psql("postgres", "DROP DATABASE sealed")

	require.NoError(t, syscall.Kill(process.PID(), syscall.SIGCONT))
	require.Equal(t, "unsent\n", committed(t, fork(t, b.Name), "unsent"))
}

func TestABranchIsMarkedWhileItsMountIsSilent(t *testing.T) {
	t.Parallel()
	paused, dead, idle := fork(t, "main"), fork(t, "main"), fork(t, "main")
	pausedDir, pausedMount := ownedAlone(t, paused)
	deadDir, deadMount := ownedAlone(t, dead)
	for _, dir := range []string{owned(t, idle), pausedDir, deadDir} {
		sh(t, dir, "echo unsent > unsent")
	}
	suspend(t, pausedMount.PID())
	deadMount.Stop(syscall.SIGKILL, 0)

	kinds := func(b client.Branch) (kinds string) {
		for _, loss := range lossesOf(t, b.Name) {
			kinds += string(loss.Kind)
		}
		return kinds
	}
	const silent = "silent_local_mount"
	require.Eventually(t, func() bool { return kinds(paused) == silent && kinds(dead) == silent }, time.Minute, 100*time.Millisecond)
	require.Empty(t, kinds(idle))
	require.Regexp(t, `(?m)^`+dead.Name+` +branch,incomplete `, shared.Tine(t, "list"))
	require.Regexp(t, `(?m)^`+dead.Name+` +the local mount .* silent`, shared.Tine(t, "status"))
	require.ErrorIs(t, shared.Client.AcceptLoss(t.Context(), api.AcceptLossRequest{Branches: []string{dead.Name}}), client.ErrOwned)

	shared.Tine(t, "release", dead.Name)
	require.Equal(t, "local_mount", kinds(dead))

	require.NoError(t, syscall.Kill(pausedMount.PID(), syscall.SIGCONT))
	child := fork(t, paused.Name)
	require.Empty(t, child.Losses)
	require.Equal(t, "unsent\n", committed(t, child, "unsent"))
	require.Eventually(t, func() bool { return kinds(paused) == "" }, time.Minute, 100*time.Millisecond)
}
