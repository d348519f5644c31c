package files

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// The mount is held where it has the new branch, and the kernel still has the old page, into which it copies the write.
func TestAWriteIntoAPageFromBeforeAResetDoesNotLandAfterIt(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_FAULT_DIR="+faults)
	write(t, dir+"/marks", "--")
	checkpoint, stall := shared.Snapshot(t, b.Name), filepath.Join(faults, "local.arrived")
	file := open(t, dir+"/marks", os.O_RDWR)
	_, err := file.WriteAt([]byte("a"), 0)
	require.NoError(t, err)
	require.Equal(t, "a-", read(t, dir+"/marks"))

	write(t, stall+".held", "")
	require.NoError(t, os.Symlink("hold", stall))
	var resetting sync.WaitGroup
	finish := func() { _ = os.Remove(stall + ".held"); resetting.Wait() }
	defer finish()
	resetting.Go(func() {
		_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: checkpoint.Name})
		assert.NoError(t, err)
	})
	require.Eventually(t, func() bool { _, err := os.Lstat(stall); return err != nil }, patience, time.Millisecond, "waiting for the mount to take the new branch")
	_, err = file.WriteAt([]byte("b"), 1)
	finish()
	require.ErrorIs(t, err, syscall.ESTALE)
	require.Equal(t, "--", read(t, dir+"/marks"))

	_, err = file.WriteAt([]byte("c"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Equal(t, "c-", committed(t, b, "marks"))
}
