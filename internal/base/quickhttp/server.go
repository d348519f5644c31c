// Package quickhttp serves the plain HTTP/1.1 requests that SDKs send for about a third of what net/http spends on them.
//
// That starts a goroutine for each request, allocates for each header, and makes two writes of anything over 4 KiB. Here
// a request takes one read, one write and a few allocations. At the first request that is in any way unusual, its connection
// goes to net/http for good, so nothing is ever refused here. See journal/what-a-call-costs.md.
//
// A handler cannot flush or hijack, and must not keep its request's Header or its ResponseWriter.
package quickhttp

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/socket"
)

const (
	headerTimeout, idleTimeout = time.Minute, 5 * time.Minute
	acceptPause                = 50 * time.Millisecond
	// watchAfter is how long a request may run before its connection is read to learn of a hang-up. It may be twice that.
	watchAfter = 25 * time.Millisecond
)

// Server is an http.Server for one listener.
type Server struct {
	handler http.Handler
	general *http.Server
	handed  handed

	mu       sync.Mutex
	listener net.Listener
	closing  atomic.Bool // set under mu
	conns    map[*conn]struct{}
	busy     []*conn // whose handlers are running
	ticks    int
	ticker   *time.Timer
	ticking  bool
	serving  sync.WaitGroup
}

type connKey struct{}

// NewServer returns a server for handler.
func NewServer(handler http.Handler) *Server {
	s := &Server{handler: handler, conns: map[*conn]struct{}{}, handed: handed{conns: make(chan net.Conn), closed: make(chan struct{})}}
	s.general = &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, ConnContext: withConn}
	s.ticker = time.AfterFunc(watchAfter, s.tick)
	return s
}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

// Abandoned reports whether ctx is that of a request to a Server, whose client has hung up. The context ends then too, but a little later.
func Abandoned(ctx context.Context) bool {
	c, ok := ctx.Value(connKey{}).(net.Conn)
	return ok && socket.HungUp(c)
}

// Serve answers the connections on l. After Shutdown it returns http.ErrServerClosed.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	s.mu.Lock()
	s.listener, s.handed.addr = l, l.Addr()
	s.mu.Unlock()
	go func() { _ = s.general.Serve(&s.handed) }() // only Shutdown ends it
	for !s.closing.Load() {
		raw, err := l.Accept()
		switch {
		case err == nil:
			s.start(raw)
		case s.closing.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
	return http.ErrServerClosed
}

func (s *Server) start(raw net.Conn) {
	c := &conn{Conn: raw, server: s, ctx: withConn(context.Background(), raw), remote: raw.RemoteAddr().String(), slot: -1}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Load() {
		go raw.Close() // TLS says goodbye, which can block
		return
	}
	s.conns[c] = struct{}{}
	s.serving.Go(func() {
		var general net.Conn
		defer func() {
			s.mu.Lock()
			delete(s.conns, c)
			s.mu.Unlock()
			if general == nil || !s.handed.give(general) {
				_ = raw.Close()
			}
		}()
		general = c.serve()
	})
}

// Shutdown takes no more requests, and lets those in progress go on until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	s.closing.Store(true)
	if s.listener != nil {
		_ = s.listener.Close()
	}
	s.mu.Unlock()
	s.closeConns(false)
	ended := make(chan struct{})
	go func() {
		s.serving.Wait()
		close(ended)
	}()
	_, _ = s.general.Shutdown(ctx), s.general.Close()
	_ = s.handed.Close()
	select {
	case <-ended:
	case <-ctx.Done():
		s.closeConns(true)
	}
}

func (s *Server) closeConns(evenBusy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if c.slot >= 0 && evenBusy {
			c.cancel()
		}
		if c.slot < 0 || evenBusy {
			go c.Close()
		}
	}
}

// begin notes that a request has arrived, unless the server is closing.
func (s *Server) begin(c *conn, cancel context.CancelFunc) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Load() {
		return false
	}
	c.slot, c.began, c.cancel = len(s.busy), s.ticks, cancel
	s.busy = append(s.busy, c)
	if !s.ticking {
		s.ticking = true
		s.ticker.Reset(watchAfter)
	}
	return true
}

// end undoes begin, and reports whether the connection may take another request.
func (s *Server) end(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.busy) - 1
	s.busy[c.slot] = s.busy[last]
	s.busy[c.slot].slot = c.slot
	s.busy[last], c.slot = nil, -1
	s.busy = s.busy[:last]
	return !s.closing.Load()
}

// tick has the connections watched whose requests have run for a whole tick.
func (s *Server) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.busy {
		if c.began < s.ticks && c.watching == nil && c.unread.Load() == 0 {
			c.watching = make(chan struct{})
			_ = c.SetReadDeadline(time.Time{})
			go c.watch(c.cancel, c.watching)
		}
	}
	s.ticks++
	s.ticking = len(s.busy) > 0
	if s.ticking {
		s.ticker.Reset(watchAfter)
	}
}

// handed is the listener of the connections that go to net/http.
type handed struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (h *handed) give(c net.Conn) bool {
	select {
	case h.conns <- c:
		return true
	case <-h.closed:
		return false
	}
}

func (h *handed) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handed) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handed) Addr() net.Addr { return h.addr }
