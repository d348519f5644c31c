package files

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/internal/files/overlay"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/test/cluster"
)

// BenchmarkDesigns compares the two designs of a local mount on what `tine bench commands` does not show.
func BenchmarkDesigns(b *testing.B) {
	parent := fork(b, "main")
	_, err := cluster.SQL(b, parent).Exec(b.Context(), `CREATE TABLE turn AS SELECT 0 AS n`)
	require.NoError(b, err)
	sh(b, owned(b, parent), `head -c 256M /dev/urandom > large; sync large`)
	for _, design := range []string{"fuse", "overlay", "overlay-unstopped"} {
		b.Run(design, func(b *testing.B) {
			branch := fork(b, parent.Name)
			dir, sync, stop := mountDesign(b, design, branch)
			start := time.Now()
			sh(b, dir, `printf x >> large`)
			b.ReportMetric(time.Since(start).Seconds()*1000, "edit-ms")
			require.NoError(b, sync())
			b.ReportMetric(time.Since(start).Seconds()*1000, "synced-ms")

			writer := exec.Command("bash", "-euc", `coproc psql -Atq
				for ((n = 1; ; n++)); do
					echo $n > t; mv t first
					echo "UPDATE turn SET n = $n RETURNING n;" >&${COPROC[1]}; read <&${COPROC[0]}
					echo $n > t; mv t last
				done`)
			writer.Dir, writer.Env, writer.SysProcAttr = dir, cluster.Env(branch), &syscall.SysProcAttr{Setpgid: true}
			require.NoError(b, writer.Start())
			defer func() { _, _ = syscall.Kill(-writer.Process.Pid, syscall.SIGKILL), writer.Wait() }()
			stop(writer.Process.Pid)
			require.Eventually(b, func() bool { _, err := os.Stat(dir + "/last"); return err == nil }, patience, time.Millisecond)
			var cuts []client.Branch
			var took []float64
			for range 40 {
				time.Sleep(20 * time.Millisecond)
				start := time.Now()
				cuts = append(cuts, shared.Snapshot(b, branch.Name))
				took = append(took, time.Since(start).Seconds()*1000)
			}
			torn := 0.0
			for _, cut := range cuts {
				var row int
				require.NoError(b, cluster.SQL(b, cut).QueryRow(b.Context(), `SELECT n FROM turn`).Scan(&row))
				if first, last := number(b, committed(b, cut, "first")), number(b, committed(b, cut, "last")); first < row || row < last || last < first-1 {
					torn++
				}
			}
			slices.Sort(took)
			b.ReportMetric(torn, "torn-of-40")
			b.ReportMetric(took[len(took)/2], "fork-ms")
		})
	}
}

func mountDesign(b *testing.B, design string, branch client.Branch) (dir string, sync func() error, stop func(pid int)) {
	if design == "fuse" {
		dir = owned(b, branch)
		return dir, func() error { return mount.Sync(dir) }, func(int) {}
	}
	session := filewire.Open(branch.Doors.File, branch.Doors.TLS, branch.Credentials.User, branch.Credentials.Secret)
	o, err := overlay.Mount(b.Context(), filecache.NewHost(8 << 30), session, owned(b, fork(b, branch.Name)), b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, o.Close(b.Context())) })
	return o.Dir, o.Sync, func(pid int) {
		if design == "overlay" {
			o.Writer.Store(int64(pid))
		}
	}
}
