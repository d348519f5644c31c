// Package primary follows a database's primary through failovers.
package primary

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	checkEvery   = 250 * time.Millisecond
	checkTimeout = 2 * time.Second
	lostAfter    = time.Second // of failed checks

	// dialTimeout stands in for a connect_timeout that the URL lacks. The kernel's own is over two minutes.
	dialTimeout = 5 * time.Second
	// A login that is given up costs a busy server as much as one that is not, and if all are, it never recovers.
	// So the URL's connect_timeout bounds only the dial, which the server's kernel answers.
	loginTimeout = 30 * time.Second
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
	resolve pgconn.LookupFunc

	mu      sync.Mutex
	primary string          // its address; empty while it does not answer
	last    string          // the latest that did
	left    map[string]bool // the IP addresses that were cut off when it was found, and that no name has led to since
	open    map[*conn]struct{}
	dialing map[*attempt]struct{}
	dialed  time.Time
	lost    time.Time // since when no primary has answered; zero while one does
	asked   time.Time // when the oldest unanswered check began; zero if the last was answered
	givenUp bool      // connections are refused until one is
}

type server struct {
	host string
	port uint16
}

// Follow makes config, and its later copies, dial through the returned Follower.
// Its ValidateConnect must accept only a primary.
func Follow(config *pgconn.Config) *Follower {
	dial, timeout := config.DialFunc, cmp.Or(config.ConnectTimeout, dialTimeout)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return dial(ctx, network, address)
	}
	config.ConnectTimeout = max(timeout, loginTimeout)
	f := &Follower{
		servers: map[server]*pgconn.Config{}, dial: config.DialFunc, resolve: config.LookupFunc,
		left: map[string]bool{}, open: map[*conn]struct{}{}, dialing: map[*attempt]struct{}{},
	}
	config.LookupFunc = f.lookUp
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
	for ctx.Err() == nil {
		if probe := f.seek(ctx); probe != nil {
			f.watch(ctx, probe)
		}
		retry.Sleep(ctx, checkEvery)
	}
}

// watch takes the probe's server for the primary, until it fails a check or the process has no use for it.
func (f *Follower) watch(ctx context.Context, probe *pgconn.PgConn) {
	address := probe.Conn().RemoteAddr().String()
	if was := f.settle(address); was != "" && was != address {
		slog.Warn("the database has a new primary", "address", address, "was", was)
	}
	f.hear()
	for retry.Sleep(ctx, checkEvery) && !f.idle() {
		if !f.answers(ctx, probe) {
			f.miss()
			break
		}
	}
	f.settle("")
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	_ = probe.Close(ctx)
}

func (f *Follower) answers(ctx context.Context, probe *pgconn.PgConn) bool {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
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
	var full atomic.Bool
	conn := f.find(ctx, everyAddress, &full)
	if conn != nil {
		_ = conn.Close(ctx)
	}
	return conn != nil || full.Load()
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
