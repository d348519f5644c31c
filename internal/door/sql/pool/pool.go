// Package pool shares a node's few connections to one PostgreSQL server among its many clients.
//
// A Pool lends backends, fairly among branches. A Keeper stands in on the server
// for clients that hold none, and has the server clear up if the node falls silent.
// Neither knows what a client's messages mean.
package pool

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	surplusLife = 10 * time.Second
	// idleLife keeps pools that have filled a server from holding it against the nodes' other connections.
	idleLife     = 20 * time.Second
	recheckAfter = 50 * time.Millisecond
	redialPause  = 100 * time.Millisecond
)

// ErrBusy is the cause with which a wait for a backend times out.
var ErrBusy = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooManyConnections, "no database connection became free for this branch"),
	"End open transactions and sessions that hold temporary tables, or raise the server's max_connections and the node's pool size.")

// Unreachable is what a client is told when the server cannot be had.
func Unreachable(cause error) *pgconn.PgError {
	if refusal, ok := errors.AsType[*pgconn.PgError](cause); ok {
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "the database refuses connections: %s", refusal.Message)
	}
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.CannotConnectNow, "the database cannot be reached"), "Try again, and see `tine status`.")
}

// A Holder is a client, as its pool sees it. The pool calls it with its own lock held, so no method may block.
type Holder interface {
	// Computing reports whether it uses the server's processors, or is about to.
	Computing() bool
	// Resting is how long it has held its backend and waited for the client.
	Resting() time.Duration
	// Relies reports whether it is still connected, and may miss what it has left on an idle backend.
	Relies() bool
	// Yield asks it to give up its backend, if it can do without.
	Yield()
}

// Pool lends the backends of one role on one server. See admission.go for who gets them.
type Pool struct {
	// Baseline, if set before the first lease, gives settings for each new backend.
	Baseline func() map[string]string
	// Clips, likewise, is wire.Conn.Clips for each.
	Clips bool
	// Spares, likewise, is the part of the server's connections, or of its first 200, that the pool leaves free. See room.go.
	Spares float64
	// Grows, likewise, says that it lends extra backends. See extra.go.
	Grows bool

	config *pgconn.Config
	keeper *Keeper
	size   int

	dials, lateDials, returned chan struct{} // see findOrDial

	// See room.go.
	claiming          chan struct{} // a lock that can be waited for with a context
	backends, dialing atomic.Int64
	crowdedAt         clock.Mark

	mu      sync.Mutex
	idle    []*Backend // most recently used last
	leases  []*Lease
	running int
	lasting int
	waiting [terms]list.List // of *Share, served in turn
	timer   *time.Timer
	closed  bool
	era     int64 // see Renew
	intake  int64 // see Outdate

	shelvedAt clock.Instant

	// See room.go.
	capacity int // the backends that the server had room for, with the pool's own
	gaugedAt clock.Instant
	gauging  bool

	// See extra.go.
	extras    int
	seeking   bool
	refusedAt clock.Instant
}

// New does no I/O.
func New(config *pgconn.Config, keeper *Keeper, size int) *Pool {
	config.RuntimeParams["application_name"] = ""
	config.RuntimeParams["synchronous_commit"] = "on"
	config.RuntimeParams["client_connection_check_interval"] = "2s" // so that no statement outlives a node that dies
	return &Pool{
		config: config, keeper: keeper, size: size, capacity: unbounded,
		dials: make(chan struct{}, maxDials), lateDials: make(chan struct{}, maxLateDials),
		returned: make(chan struct{}), claiming: make(chan struct{}, 1),
	}
}

// User is the role that the backends log in as.
func (p *Pool) User() string { return p.config.User }

// Get grants a lease, and returns a backend. Only if it must wait does it call wait, for a context that bounds that.
func (p *Pool) Get(l *Lease, wait func() (context.Context, context.CancelFunc)) (*Backend, error) {
	b, granted := p.request(l)
	if b != nil {
		return b, nil
	}
	ctx, done := wait()
	defer done()
	for {
		var failure error
		if granted != nil {
			failure = ErrBusy
			select {
			case <-granted:
			case <-ctx.Done():
				p.end(l, nil)
				return nil, context.Cause(ctx)
			}
		}
		b, err := p.open(ctx, l, failure)
		if err == errRequeued {
			granted = l.granted
			continue
		}
		if err != nil {
			p.end(l, nil)
		}
		return b, err
	}
}

// request returns an idle backend, or else a channel if the lease must wait for its turn.
func (p *Pool) request(l *Lease) (*Backend, chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.Share.turn[l.Term] != nil || !p.admits(l.Share, l.Term) {
		p.enqueue(l)
		return nil, l.granted
	}
	p.grant(l)
	return p.takeIdle(l), nil
}

// open finds or dials a backend for a granted lease. It outlasts a restart or
// failover of the database, and a full house there. failure is what has held the lease up so far, if anything.
func (p *Pool) open(ctx context.Context, l *Lease, failure error) (*Backend, error) {
	for {
		b, err := p.findOrDial(ctx, l)
		if err == nil || err == errRequeued {
			return b, err
		} else if failure == nil || ctx.Err() == nil { // an attempt that was cut short says nothing of the server
			failure = err
		}
		select {
		case <-time.After(redialPause):
		case <-p.returned:
		case <-ctx.Done():
			if cause := context.Cause(ctx); !errors.Is(cause, ErrBusy) || sqlstate.Of(failure) == sqlstate.TooManyConnections {
				return nil, cause
			}
			return nil, Unreachable(failure)
		}
	}
}

// takeIdle picks the most recently used of the backends that suit l best. Most of
// a short statement's cost is fetching the backend's memory into the processor.
func (p *Pool) takeIdle(l *Lease) *Backend {
	for len(p.idle) > 0 {
		i, best := 0, unfit
		for at, b := range p.idle {
			if fit := l.fit(b); fit >= best && fit != unfit {
				i, best = at, fit
			}
		}
		if best == unfit && len(p.idle)+len(p.leases) <= p.size { // or else the oldest makes room for a new one
			return nil
		}
		b := p.idle[i]
		p.idle = slices.Delete(p.idle, i, i+1)
		if best != unfit && !b.mayBeGone() && !b.retires(l.Holder) {
			return b
		}
		b.close()
	}
	return nil
}

const unfit = -1

// fit ranks an idle backend by how little it must change to serve the lease.
func (l *Lease) fit(b *Backend) int {
	switch {
	case b.KeptFor != nil && b.KeptFor != l.Holder, slices.ContainsFunc(b.Custom, l.lacks), b.intake < l.Intake:
		return unfit
	case b.SoiledBy == l.Holder:
		return 4
	case l.Login != nil && len(slices.Collect(b.Login.Beyond(l.Login))) > 0:
		return 0
	case b.Settings != l.Settings:
		return 1
	case b.SoiledBy != nil:
		return 2
	default:
		return 3
	}
}

func (l *Lease) lacks(custom string) bool {
	_, found := slices.BinarySearch(l.Custom, custom)
	return !found
}

// Renew sees to it that every lease from now on gets a backend that has yet to log in.
func (p *Pool) Renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.era++
	for _, b := range p.idle {
		b.close()
	}
	p.idle = nil
}

// Outdate begins a new intake of backends, since a login now gives other settings. The earlier ones go on serving earlier clients.
func (p *Pool) Outdate() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.intake++
}

// Intake is that of the backends which log in from now on.
func (p *Pool) Intake() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.intake
}

// Put ends a lease whose backend is fit for other clients.
func (p *Pool) Put(l *Lease, b *Backend) {
	p.end(l, b)
}

// Drop ends a lease, and closes its backend. busy says that the server may be running a statement there.
func (p *Pool) Drop(l *Lease, b *Backend, busy bool) {
	if busy {
		b.kill()
	} else {
		b.close()
	}
	p.end(l, nil)
}

// end ends a lease, granted or not.
func (p *Pool) end(l *Lease, b *Backend) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.place != nil {
		p.dequeue(l)
		return
	}
	p.revoke(l)
	if b != nil {
		p.shelve(b)
	}
	p.dispatch()
}

// shelve makes a backend idle, unless it is no longer wanted. The caller holds p.mu.
func (p *Pool) shelve(b *Backend) {
	switch {
	case p.closed, b.era != p.era:
		b.close()
	default:
		b.idleSince = clock.Now()
		p.idle, p.shelvedAt = append(p.idle, b), b.idleSince
		select {
		case p.returned <- struct{}{}:
		default:
		}
	}
}

// Trim closes the backends that are out of use and that no client relies on, and sooner any beyond the pool's size.
func (p *Pool) Trim() {
	relies := func(h Holder) bool { return h != nil && h.Relies() }
	p.trim(func(b *Backend) bool {
		return b.idleSince.Age() > idleLife && !relies(b.SoiledBy) && !relies(b.DrawnBy)
	})
}

// Recheck closes the idle backends that the server has left.
func (p *Pool) Recheck() { p.trim((*Backend).HungUp) }

func (p *Pool) trim(stale func(*Backend) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forgoExtras()
	p.reviewCapacity()
	surplus := len(p.idle) + len(p.leases) - p.size
	p.idle = slices.DeleteFunc(p.idle, func(b *Backend) bool {
		if !stale(b) && (surplus <= 0 || b.idleSince.Age() < surplusLife) {
			return false
		}
		surplus--
		b.close()
		return true
	})
}

// Close closes the idle backends, and each of the others when it comes back.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.trim(func(*Backend) bool { return true })
}
