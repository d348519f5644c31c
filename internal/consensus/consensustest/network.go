package consensustest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
)

type link struct{ from, to string }

// network loses traffic on chosen links, without telling either end.
type network struct {
	garbled atomic.Pointer[[]byte]

	mu        sync.RWMutex
	blocked   map[link]bool
	unplugged map[string]bool
}

func newNetwork() *network { return &network{blocked: map[link]bool{}, unplugged: map[string]bool{}} }

func (n *network) block(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked[link{from, to}] = true
}

func (n *network) unplug(addr string, out bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unplugged[addr] = out
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.blocked)
	n.garbled.Store(nil)
}

func (n *network) cut(l link) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.blocked[l] || n.unplugged[l.from] || n.unplugged[l.to]
}

func (n *network) dialer(from string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, protocol, to string) (net.Conn, error) {
		if n.cut(link{from, to}) {
			return nil, net.ErrClosed
		}
		conn, err := new(net.Dialer).DialContext(ctx, protocol, to)
		if err != nil {
			return nil, err
		}
		return &lossyConn{Conn: conn, network: n, link: link{from, to}}, nil
	}
}

// lossyConn swallows traffic while its link is cut, and breaks once it is healed.
type lossyConn struct {
	net.Conn
	network *network
	link    link
	lost    atomic.Bool
}

func (c *lossyConn) pass() (bool, error) {
	if c.network.cut(c.link) {
		c.lost.Store(true)
		return false, nil
	}
	if c.lost.Load() {
		return false, net.ErrClosed
	}
	return true, nil
}

func (c *lossyConn) Write(p []byte) (int, error) {
	if ok, err := c.pass(); !ok {
		return len(p), err
	}
	if text := c.network.garbled.Load(); text != nil {
		p = bytes.ReplaceAll(p, *text, make([]byte, len(*text)))
	}
	return c.Conn.Write(p)
}

func (c *lossyConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil {
			return 0, err
		}
		if ok, err := c.pass(); ok {
			return n, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// port holds a node's address across restarts, so that nothing else can take it.
type port struct {
	net.Listener
	current atomic.Pointer[tenant]
}

// tenant is the listener of one run of a node.
type tenant struct {
	*port
	conns chan net.Conn
	ctx   context.Context
	leave context.CancelFunc
}

func newPort(listener net.Listener) *port {
	p := &port{Listener: listener}
	_ = p.open().Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			t := p.current.Load()
			select {
			case t.conns <- conn:
			case <-t.ctx.Done():
				_ = conn.Close()
			}
		}
	}()
	return p
}

func (p *port) open() net.Listener {
	t := &tenant{port: p, conns: make(chan net.Conn)}
	t.ctx, t.leave = context.WithCancel(context.Background())
	p.current.Store(t)
	return t
}

func (p *port) close() { _ = p.Close() }

func (t *tenant) Accept() (net.Conn, error) {
	select {
	case conn := <-t.conns:
		return conn, nil
	case <-t.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (t *tenant) Close() error {
	t.leave()
	return nil
}
