package operate_test

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// route passes TCP connections on, and can fall silent without closing any, as a lost route does.
type route struct {
	net.Listener
	gate sync.RWMutex // held for writing while the route is frozen
}

func startRoute(t *testing.T, target string) *route {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	r := &route{Listener: listener}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go r.pass(near, far)
			go r.pass(far, near)
		}
	}()
	return r
}

func (r *route) pass(to io.WriteCloser, from io.Reader) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		r.gate.RLock()
		_, lost := to.Write(buffer[:n])
		r.gate.RUnlock()
		if err != nil || lost != nil {
			return
		}
	}
}

func (r *route) freeze() (thaw func()) {
	r.gate.Lock()
	return r.gate.Unlock
}
