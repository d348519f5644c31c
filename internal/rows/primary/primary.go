// Package primary follows a database's primary through failovers.
package primary

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/rows/conns"
)

const (
	checkEvery   = 250 * time.Millisecond
	checkTimeout = 2 * time.Second
	lostAfter    = time.Second // of failed checks
)

var (
	errNotPrimary = errors.New("another server is the primary")
	errGivenUp    = errors.New("this node cannot reach the database, and others can")
)

// Follower dials for a process's connections. A primary whose machine has gone
// silent closes none of them, and delays every new one by a timeout. So once
// another server is found to be the primary, the Follower cuts the connections
// to the rest, and refuses new ones at once. A primary that is only slow loses nothing.
type Follower struct {
	servers map[server]*pgconn.Config
	dial    pgconn.DialFunc

	mu      sync.Mutex
	primary string // its address; empty while it does not answer
	open    map[*conn]struct{}
	dialing map[*attempt]struct{}
	dialed  time.Time
	lost    time.Time // since when no primary has answered; zero while one does
	asked   time.Time // when the oldest unanswered check began; zero if the last was answered
	givenUp bool      // connections are refused until one is
}

// attempt is a dial that has had no answer yet. Unless the URL has a connect_timeout, it could wait for minutes.
type attempt struct {
	network, address string
	abandon          context.CancelFunc
}

type server struct {
	host string
	port uint16
}

// Follow makes config, and its later copies, dial through the returned Follower.
// Its ValidateConnect must accept only a primary.
func Follow(config *pgconn.Config) *Follower {
	f := &Follower{servers: map[server]*pgconn.Config{}, dial: config.DialFunc, open: map[*conn]struct{}{}, dialing: map[*attempt]struct{}{}}
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, way := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		if only := f.servers[server{way.Host, way.Port}]; only != nil {
			only.Fallbacks = append(only.Fallbacks, way)
			continue
		}
		only := config.Copy()
		only.Host, only.Port, only.TLSConfig, only.Fallbacks = way.Host, way.Port, way.TLSConfig, nil
		f.servers[server{way.Host, way.Port}] = only
	}
	config.DialFunc = f.connect
	return f
}

// Run watches the primary until ctx ends, except while the process has no use for it.
func (f *Follower) Run(ctx context.Context) {
	var probe *pgconn.PgConn
	var last string
	for ctx.Err() == nil {
		check, cancel := context.WithTimeout(ctx, checkTimeout)
		if f.idle() {
			if probe != nil {
				_ = probe.Close(check)
				probe = nil
				f.settle("")
			}
		} else if probe == nil {
			f.ask()
			var full bool
			probe, full = f.find(check)
			if probe != nil {
				address := probe.Conn().RemoteAddr().String()
				if last != "" && address != last {
					slog.Warn("the database has a new primary", "address", address, "was", last)
				}
				last = address
				f.settle(address)
			}
			if probe != nil || full {
				f.hear()
			} else {
				f.miss()
			}
		} else if !f.answers(check, probe) {
			_ = probe.Close(check)
			probe = nil
			f.settle("")
			f.miss()
		}
		cancel()
		select {
		case <-ctx.Done():
		case <-time.After(checkEvery):
		}
	}
	if probe != nil {
		_ = probe.Close(ctx)
	}
}

func (f *Follower) answers(ctx context.Context, probe *pgconn.PgConn) bool {
	f.ask()
	if probe.Ping(ctx) != nil {
		return false
	}
	f.hear()
	return true
}

func (f *Follower) ask() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked.IsZero() {
		f.asked = time.Now()
	}
}

func (f *Follower) hear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked, f.lost, f.givenUp = time.Time{}, time.Time{}, false
}

// Silence returns for how long the checks of the primary have gone unanswered.
func (f *Follower) Silence() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked.IsZero() {
		return 0
	}
	return time.Since(f.asked)
}

// Reaches reports whether a primary accepts a new connection before ctx ends, or lacks only the room.
func (f *Follower) Reaches(ctx context.Context) bool {
	conn, full := f.find(ctx)
	if conn != nil {
		_ = conn.Close(ctx)
	}
	return conn != nil || full
}

func (f *Follower) miss() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lost.IsZero() {
		f.lost = time.Now()
	}
}

// Lost reports whether no primary answers.
func (f *Follower) Lost() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.lost.IsZero() && time.Since(f.lost) > lostAfter
}

// GiveUp cuts every connection and refuses new ones until a primary answers again, so that
// work fails at once where it would hang. It does nothing if one has answered meanwhile.
func (f *Follower) GiveUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked.IsZero() || time.Since(f.asked) < lostAfter {
		return
	}
	f.givenUp = true
	for c := range f.open {
		_ = c.Conn.Close()
	}
	clear(f.open)
	for a := range f.dialing {
		a.abandon()
	}
}

func (f *Follower) idle() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.givenUp && len(f.open) == 0 && time.Since(f.dialed) > 5*checkTimeout
}

// find tries every server at once, and returns a connection to the primary or nil. While
// any has yet to answer, those that have refused are asked again, since one may be promoted meanwhile.
// It also reports whether a server was full. The way to that one is open, so a node that gave it up would only lose the connections that it has.
func (f *Follower) find(ctx context.Context) (found *pgconn.PgConn, _ bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *pgconn.PgConn)
	var silent atomic.Int32
	silent.Store(int32(len(f.servers)))
	waiting, allAnswered := context.WithCancel(ctx)
	defer allAnswered()
	var full atomic.Bool
	connect := func(config *pgconn.Config) *pgconn.PgConn {
		conn, err := pgconn.ConnectConfig(ctx, config)
		if conns.Full(err) {
			full.Store(true)
		}
		return conn
	}
	for _, config := range f.servers {
		go func() {
			conn := connect(config)
			if silent.Add(-1) == 0 {
				allAnswered()
			}
			for conn == nil && retry.Sleep(waiting, checkEvery) {
				conn = connect(config)
			}
			results <- conn
		}()
	}
	for range f.servers {
		if conn := <-results; conn != nil && found == nil {
			found = conn
			cancel()
		} else if conn != nil {
			_ = conn.Close(ctx)
		}
	}
	return found, full.Load()
}

func (f *Follower) settle(primary string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.primary = primary
	for c := range f.open {
		if !f.allows(c.RemoteAddr().Network(), c.RemoteAddr().String()) {
			_ = c.Conn.Close()
			delete(f.open, c)
		}
	}
	for a := range f.dialing {
		if len(f.servers) > 1 && !f.allows(a.network, a.address) {
			a.abandon()
		}
	}
}

func (f *Follower) allows(network, address string) bool {
	return f.primary == "" || f.primary == address || network != "tcp"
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
	hopeless := len(f.servers) > 1 && !f.allows(network, address)
	givenUp := f.givenUp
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
	f.open[c] = struct{}{}
	return c, nil
}

func (f *Follower) forget(a *attempt) {
	a.abandon()
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.dialing, a)
}
