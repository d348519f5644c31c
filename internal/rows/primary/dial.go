package primary

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/socket"
)

// attempt is a dial that has had no answer yet.
type attempt struct {
	network, address string
	abandon          context.CancelFunc
}

// settle names the primary, and ends all connections and dials to other addresses. It returns the last primary.
func (f *Follower) settle(primary string) (was string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, f.last, f.primary = f.last, cmp.Or(primary, f.last), primary
	clear(f.left)
	for c := range f.open {
		if address := c.RemoteAddr(); !f.allows(address.Network(), address.String()) {
			f.left[ip(address.String())] = true
			_ = c.Conn.Close()
			delete(f.open, c)
		}
	}
	for a := range f.dialing {
		if !f.allows(a.network, a.address) {
			f.left[ip(a.address)] = true
			a.abandon()
		}
	}
	return was
}

func (f *Follower) allows(network, address string) bool {
	return f.primary == "" || f.primary == address || network != "tcp"
}

// refuses reports whether a dial is hopeless. An only server's name may lead to the primary by other addresses too, and by
// different ones each time. So there it stops just the logins that were cut off, which would try again without TLS.
func (f *Follower) refuses(network, address string) bool {
	return !f.allows(network, address) && (len(f.servers) > 1 || f.left[ip(address)])
}

func ip(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// lookUp returns a name's addresses, or only the primary's if that is among them. While there is no primary, the last one's comes first.
func (f *Follower) lookUp(ctx context.Context, name string) ([]string, error) {
	ips, err := f.resolve(ctx, name)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, named := range ips {
		delete(f.left, named)
	}
	switch i := slices.Index(ips, ip(f.last)); {
	case i < 0:
		return ips, err
	case f.primary != "": // where TLS is optional, pgx would try all of them with it before any without
		return ips[i : i+1], err
	default:
		return slices.Concat(ips[i:], ips[:i]), err
	}
}

type conn struct {
	net.Conn
	follower *Follower
}

// NetConn returns the socket, as tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Close() error {
	c.follower.mu.Lock()
	delete(c.follower.open, c)
	c.follower.mu.Unlock()
	return c.Conn.Close()
}

func (f *Follower) connect(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, abandon := context.WithCancel(ctx)
	a := &attempt{network, address, abandon}
	defer f.forget(a)
	f.mu.Lock()
	f.dialed, f.dialing[a] = time.Now(), struct{}{}
	hopeless, givenUp := f.refuses(network, address), f.givenUp
	f.mu.Unlock()
	if givenUp {
		return nil, errGivenUp
	}
	if hopeless {
		return nil, errNotPrimary
	}
	raw, err := f.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &conn{socket.Wrap(raw), f}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := ctx.Err(); err != nil { // abandoned just as it was answered
		_ = raw.Close()
		return nil, err
	}
	f.open[c] = struct{}{}
	return c, nil
}

func (f *Follower) forget(a *attempt) {
	a.abandon()
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.dialing, a)
}
