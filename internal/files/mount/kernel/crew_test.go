package kernel

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheFirstDeviceIsServedThoughItsWorkHasGoneAway(t *testing.T) {
	h, err := newHands()
	require.NoError(t, err)
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer w.Close()
	defer r.Close()
	d := &Device{Queue: Queue{fd: int(r.Fd())}}
	h.leave(d)
	require.NoError(t, h.add(d))
	defer h.remove(d)
	require.Eventually(t, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.waiting
	}, time.Minute, time.Millisecond, "no hand waits for requests")
}
