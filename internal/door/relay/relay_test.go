package relay

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first door accepts, and says nothing. The second answers only if the first is still being waited for.
func TestANewClientDoesNotWaitOutAFrozenDoor(t *testing.T) {
	r := New(t.Context())
	var listeners []net.Listener
	var doors []*door
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		d, err := r.door(Route{Kind: SQL}, listener.Addr().String())
		require.NoError(t, err)
		listeners, doors = append(listeners, listener), append(doors, d)
	}
	go func() {
		conn, err := listeners[1].Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if !doors[0].isSilent() {
			_, _ = conn.Write([]byte{'N'})
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	d, conn, err := r.connect(doors)
	require.NoError(t, err)
	defer d.release(conn)
	require.Same(t, doors[1], d)
}
