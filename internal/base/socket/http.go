package socket

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

const gatherBytes = 64 << 10

var gatherings = sync.Pool{New: func() any { return new([gatherBytes]byte) }}

type connKey struct{}

// Gather makes server send a short answer to a GET in one write, where net/http
// makes two of anything over 4 KiB. Its handler must not rely on Flush for a GET.
func Gather(server *http.Server) {
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secure, ok := c.(*tls.Conn); ok {
			c = secure.NetConn()
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, ok := r.Context().Value(connKey{}).(*conn)
		if !ok || r.Method != http.MethodGet || r.ProtoMajor != 1 || r.Header["Expect"] != nil {
			next.ServeHTTP(w, r)
			return
		}
		space := gatherings.Get().(*[gatherBytes]byte)
		defer gatherings.Put(space)
		c.gather(space[:0])
		defer c.gather(nil)
		next.ServeHTTP(w, r)
		if w.Header()["Content-Length"] != nil {
			_ = http.NewResponseController(w).Flush() // any failure is the connection's, and shows again
		}
	})
}

// gather sends what has been gathered, and puts later writes in space for as long as they fit.
func (c *conn) gather(space []byte) {
	c.out.Lock()
	defer c.out.Unlock()
	if _, err := c.write(c.gathered); err != nil {
		_ = c.Close()
	}
	c.gathered = space
}

// Abandoned reports whether ctx is that of a request to such a server, whose client has hung up.
// The context ends then too, but only once net/http has come to read the connection.
func Abandoned(ctx context.Context) bool {
	c, ok := ctx.Value(connKey{}).(net.Conn)
	return ok && HungUp(c)
}
