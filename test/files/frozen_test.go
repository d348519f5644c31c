package files

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A virtual machine that is paused may have its clocks stopped too. Its mount then sees no gap in its terms.
func TestAMountWhoseClocksStoodStillLearnsThatItsLeaseHasEnded(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", []byte("old"), 0o644))
	dir, pid := mountedAlone(t, b, "TINE_PLANTED_BUGS=clocks-stand-still")
	for range 10 { // by when it has a lease
		require.Equal(t, "old", sh(t, dir, "cat f; sleep 0.1"))
	}
	suspend(t, pid)
	time.Sleep(2 * time.Second) // or the renewal that is waiting would carry the recall
	err := filesOf(b).WriteFile(t.Context(), "f", []byte("new"), 0o644)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		contents, _ := os.ReadFile(dir + "/f")
		return string(contents) == "new"
	}, patience, 10*time.Millisecond)
}
