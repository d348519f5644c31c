package socket

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Room counts the connections that several listeners have open, so that clients cannot take all of a process's descriptors.
type Room struct {
	open   atomic.Int64
	warned atomic.Int64 // Unix seconds
}

// Listener is the package's Listener, but while the room holds limit connections it sends each new one what refuse returns, and hangs up.
func (r *Room) Listener(l net.Listener, limit int64, refuse func() []byte) net.Listener {
	return bounded{Listener(l), r, limit, refuse}
}

type bounded struct {
	net.Listener
	room   *Room
	limit  int64
	refuse func() []byte
}

func (b bounded) Accept() (net.Conn, error) {
	for {
		accepted, err := b.Listener.Accept()
		c, ok := accepted.(*conn)
		if err != nil || !ok {
			return accepted, err
		}
		c.leave = sync.OnceFunc(func() { b.room.open.Add(-1) })
		if b.room.open.Add(1) <= b.limit {
			return c, nil
		}
		_, _ = c.Write(b.refuse()) // a new socket has room for it
		_ = c.Close()
		if last, now := b.room.warned.Load(), time.Now().Unix(); now-last >= 60 && b.room.warned.CompareAndSwap(last, now) {
			slog.Warn("turning new clients away; raise the limit on open files", "connections", b.limit)
		}
	}
}

func (c *conn) Close() error {
	if c.leave != nil {
		defer c.leave()
	}
	return c.stream.Close()
}
