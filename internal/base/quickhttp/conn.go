package quickhttp

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
)

const (
	// maxHead bounds a request's line and headers. Longer ones are net/http's.
	maxHead = 4 << 10
	// lingerFor lets a client that is still sending read its answer, which a reset would destroy.
	lingerFor = 500 * time.Millisecond
)

type conn struct {
	net.Conn
	server *Server
	ctx    context.Context
	remote string
	tls    *tls.ConnectionState
	unread atomic.Int64 // of the request's body

	// The server's lock guards these while slot is not -1.
	slot, began int // in its busy, and its ticks
	cancel      context.CancelFunc
	watching    chan struct{} // closed once watch has returned

	buffered []byte // a part of space
	ahead    []byte // what watch has read
	space    [maxHead]byte
}

// serve answers requests until the connection ends, or returns what net/http must go on with.
func (c *conn) serve() (general net.Conn) {
	_ = c.SetDeadline(time.Now().Add(headerTimeout))
	secure, isTLS := c.Conn.(*tls.Conn)
	if isTLS && secure.Handshake() == nil {
		c.tls = new(secure.ConnectionState())
	}
	usual := !isTLS || c.tls != nil && c.tls.NegotiatedProtocol != "h2"
	_ = c.SetWriteDeadline(time.Time{})
	if !usual || fault.Slow("http") {
		return c.Conn
	}
	for {
		length, err := c.fillHead()
		if err != nil && len(c.buffered) == 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
		x := &exchange{conn: c, parts: spareParts.Get().(*parts)}
		if !x.parse(c.buffered[:length]) {
			return c.resume()
		}
		c.buffered = c.buffered[length:]
		if !c.answer(x) {
			return nil
		}
		x.recycle()
		_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
	}
}

// fillHead buffers the next request's line and headers, and returns their length. That is zero if they are too long, or end oddly.
func (c *conn) fillHead() (int, error) {
	c.buffered = c.space[:copy(c.space[:], c.buffered)]
	for reads := 0; ; reads++ {
		if length := headLength(c.buffered); length > 0 {
			return length, nil
		}
		if len(c.buffered) == maxHead || beginsOddly(c.buffered) {
			return 0, nil
		}
		if reads == 1 {
			_ = c.SetReadDeadline(time.Now().Add(headerTimeout))
		}
		n, err := c.readMore(c.space[len(c.buffered):])
		c.buffered = c.space[:len(c.buffered)+n]
		if err != nil && n == 0 {
			return 0, err
		}
	}
}

// headLength returns zero if no empty line has come.
func headLength(sent []byte) int {
	const ending = "\n\r\n"
	if end := bytes.Index(sent, []byte(ending)); end >= 0 {
		return end + len(ending)
	}
	return 0
}

// beginsOddly reports whether a line has ended in a bare newline, or the first is not of HTTP/1.1. Then net/http may need no more to answer.
func beginsOddly(partial []byte) bool {
	line, _, ended := bytes.Cut(partial, []byte("\n"))
	return ended && (!bytes.HasSuffix(line, []byte(version)) || bytes.Count(partial, []byte("\n")) != bytes.Count(partial, []byte("\r\n")))
}

// readMore reads what follows the buffered bytes.
func (c *conn) readMore(p []byte) (int, error) {
	if len(c.ahead) > 0 {
		p[0], c.ahead = c.ahead[0], nil
		return 1, nil
	}
	return c.Read(p)
}

// answer runs the handler, and reports whether the connection may take another request.
func (c *conn) answer(x *exchange) (again bool) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.unread.Store(x.request.ContentLength)
	if !c.server.begin(c, cancel) {
		return false
	}
	defer func() {
		bug := recover()
		if bug != nil && x.status != 0 {
			x.closes = true
			x.flush()
		}
		if bug != nil && bug != http.ErrAbortHandler {
			slog.Error("a request's handler has panicked", "from", c.remote, "panic", bug, "stack", string(debug.Stack()))
		}
		again = c.server.end(c) && again
		c.stopWatching()
		if c.unread.Load() > 0 {
			c.linger()
		}
	}()
	if x.request.ContentLength > int64(len(c.buffered)) {
		_ = c.SetReadDeadline(time.Time{})
	}
	c.server.handler.ServeHTTP(x, x.request.WithContext(ctx))
	return x.finish()
}

// watch ends a request's context if its client hangs up. It runs only once the body has been read, and keeps the byte of a request that was sent ahead.
func (c *conn) watch(cancel context.CancelFunc, done chan<- struct{}) {
	defer close(done)
	if len(c.ahead) > 0 {
		return
	}
	one := make([]byte, 1)
	n, err := c.Read(one)
	c.ahead = one[:n]
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		cancel()
	}
}

func (c *conn) stopWatching() {
	if c.watching != nil {
		_ = c.SetReadDeadline(time.Unix(1, 0))
		<-c.watching
		c.watching = nil
	}
}

func (c *conn) linger() {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		time.Sleep(lingerFor)
	}
}

func (c *conn) resume() net.Conn {
	_ = c.SetReadDeadline(time.Time{})
	r := &resumed{c.Conn, append(c.buffered, c.ahead...)}
	if c.tls != nil {
		return resumedTLS{r, c.tls}
	}
	return r
}

// resumed is a connection of which some has been read already.
type resumed struct {
	net.Conn
	first []byte
}

func (r *resumed) Read(p []byte) (int, error) {
	if len(r.first) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.first)
	r.first = r.first[n:]
	return n, nil
}

type resumedTLS struct {
	*resumed
	state *tls.ConnectionState
}

// ConnectionState is for net/http, which gives it to each request.
func (r resumedTLS) ConnectionState() tls.ConnectionState { return *r.state }

// NetConn is for socket.HungUp.
func (r *resumed) NetConn() net.Conn { return r.Conn }

// CloseWrite is for net/http, which lingers too.
func (r *resumed) CloseWrite() error {
	if half, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
