package files

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel detaches what is mounted on a name that it drops. A paused mount loses its lease while one
// caller has the directory locked, and while another client changes names there and elsewhere.
func TestWhatIsBoundInsideOutlastsALostLease(t *testing.T) {
	t.Parallel()
	parent := fork(t, "main")
	sh(t, owned(t, parent), `mkdir -p repo/cache other; echo old > repo/file; touch other/gone`)
	b := fork(t, parent.Name)
	files, outside := filesOf(b), t.TempDir()
	dir, pid := mountedAlone(t, b)
	write(t, outside+"/bound", "outside")
	require.NoError(t, syscall.Mount(outside, dir+"/repo/cache", "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount(dir+"/repo/cache", syscall.MNT_DETACH) })
	time.Sleep(time.Second) // for a lease
	sh(t, dir, `stat repo/file other/gone; ! stat other/new; ls repo`)

	suspend(t, pid)
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	made := make(chan error, 1)
	go func() { made <- os.Mkdir(dir+"/repo/made", 0o755) }()
	require.NoError(t, files.Rename(t.Context(), "other/gone", "other/new"))
	require.NoError(t, files.Chmod(t.Context(), "repo/file", 0o600))
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))

	require.Equal(t, "-rw------- size 4 links 1", describe(os.Lstat(dir+"/repo/file")))
	require.Equal(t, "ENOENT", describe(os.Lstat(dir+"/other/gone")))
	require.FileExists(t, dir+"/other/new")
	require.NoError(t, <-made)
	require.Equal(t, "outside", read(t, dir+"/repo/cache/bound"))
}
