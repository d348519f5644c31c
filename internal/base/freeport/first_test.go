package freeport_test

import (
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/freeport"
)

// Before a program's first child, Go starts one of its own, which takes no lock. So each try needs a new process.
func TestAnAddressIsFreeWhileTheFirstProcessStarts(t *testing.T) {
	const fresh = "FREEPORT_TEST_FRESH"
	if os.Getenv(fresh) == "" {
		for range 100 {
			again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			again.Env = append(os.Environ(), fresh+"=1", "GORACE=atexit_sleep_ms=0")
			said, err := again.CombinedOutput()
			require.NoError(t, err, "%s", said)
		}
		return
	}
	var started atomic.Bool
	var starting sync.WaitGroup
	defer starting.Wait()
	starting.Go(func() {
		defer started.Store(true)
		_ = exec.Command("true").Run()
	})
	for i := 0; i < 300 && !started.Load(); i++ {
		address, err := freeport.Address()
		require.NoError(t, err)
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}
