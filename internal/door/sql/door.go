// Package sqldoor serves the PostgreSQL protocol. The credentials choose a
// branch, and its clients share a small pool of backends, one transaction at a
// time. The door keeps nothing durable, so any node serves any branch.
//
// This package accepts clients, logs them in and finds their server. Below it,
// package session runs each one, on backends from package pool. Packages wire
// and sqltext read messages and SQL for both.
package sqldoor

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/conduit"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// DefaultPoolSize is the PoolSize of a Config that gives none.
const DefaultPoolSize = 16

// Config describes a door.
type Config struct {
	Directory branch.Directory
	Databases branch.Databases // if nil, a branch has only its first
	Real      RealDatabases    // needed if any of those can be real
	Node      string           // the name by which Others know this door
	Others    Others           // if nil, this is the only door
	Rows      *rowstore.Store  // main's server
	Homes     Homes            // if nil, that is every branch's
	// Receive, if set, precedes each login. It may move the branch to another server, and then returns ErrDiscarded.
	Receive func(context.Context, *branch.View) error
	// PoolSize is the number of statements that branches run at once on each server. Open
	// transactions and sessions that hold state may take four times as many
	// connections, and more while the server has them to spare. Main has a second pool of this size, without those.
	PoolSize int
	TLS      *tls.Config // if set, clients must use it
	Limits   Limits
	// RealConnections is the number of sessions that one branch may have in real databases.
	RealConnections int
	// With Writers, which all of a cluster's doors must have or lack, it keeps up to AnswerBytes of branches' answers.
	Writers     answers.Writers
	AnswerBytes int64
	// KeptBytes, if set, bounds the prepared statements and portals of the branches on each server.
	KeptBytes int64
	// Room is for translating long statements. It may be nil.
	Room  *rewrite.Room
	Usage *usage.Ledger
}

// Limits bound what one branch can take of a node.
type Limits = session.Limits

var errShutdown = sqlstate.Hinted(sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection because this Tine node is stopping"),
	"Connect to another node.")

// Door is one node's SQL door.
type Door struct {
	config    Config
	keyring   keyring
	mainLogin string
	conduits  *conduits
	relayed   atomic.Int64 // logins and sessions; see greetRelay
	meters    sync.Map     // of *meter
	sampling  sync.Map     // of *rowstore.Store; see sample

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	servers  map[*rowstore.Store]*server
	tenants  map[branch.ID]*tenant
	sessions map[uint32]*guest // by process id
}

type tenant struct {
	*session.Tenant
	guests map[*guest]bool
	access branch.Access // see followTenants
}

// guest is a session, with what its client must know to cancel its statements.
type guest struct {
	*session.Session
	id   uint32
	key  [4]byte
	gone chan struct{} // closed once it has left

	relayed bool
}

// New returns a door, which connects to the database only once it has clients.
func New(config Config) *Door {
	config.PoolSize = cmp.Or(config.PoolSize, DefaultPoolSize)
	config.Limits = config.Limits.WithDefaults()
	d := &Door{
		config:    config,
		keyring:   newKeyring(),
		conduits:  newConduits(),
		mainLogin: config.Rows.MainLogin(),
		servers:   map[*rowstore.Store]*server{},
		tenants:   map[branch.ID]*tenant{},
		sessions:  map[uint32]*guest{},
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.running.Go(d.watch)
	d.running.Go(d.sampleWaits)
	return d
}

// Serve accepts clients until the door closes, and then returns nil.
func (d *Door) Serve(listener net.Listener) error {
	defer context.AfterFunc(d.ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			d.spawn(conn)
		case d.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			slog.Warn("cannot accept an SQL client", "error", err)
			time.Sleep(session.WatchEvery)
		}
	}
}

func (d *Door) spawn(conn net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	d.running.Go(func() { d.serve(conn) })
}

// serve tells the client why it is leaving only once its locks are released.
func (d *Door) serve(socket net.Conn) {
	defer socket.Close()
	l := &login{door: d, socket: socket, client: wire.NewConn(socket)}
	defer l.forgetRelay()
	var reason error
	var ticket []byte
	bug := mishap.Run(func() {
		reason = l.run()
		if l.conduit != nil {
			l.meter.runner.Store(l.conduit)
			l.meter.settled = l.conduit.Settled
			reason = d.serveReal(l.conduit)
		} else if reason == nil {
			l.meter.runner.Store(l.guest)
			reason = l.guest.Serve()
		}
		if errors.Is(reason, session.ErrHandedOver) {
			ticket = l.issueTicket()
		}
	})
	if l.guest != nil {
		if bug != nil {
			l.guest.Abandon()
		}
		_ = mishap.Run(l.guest.Close)
		d.dismiss(l.guest)
	}
	if bug != nil {
		reason = session.Crashed(bug)
	}
	if l.meter != nil {
		defer l.stopMeter()
		l.meter.excused = conduit.Wished(reason)
	}
	if ticket == nil {
		_ = mishap.Run(func() { session.Dismiss(l.client, reason) })
	} else if l.part(ticket) != nil {
		l.meter.Broken()
	}
}

// Close ends every session, rolling back open transactions.
func (d *Door) Close() {
	d.mu.Lock()
	d.cancel()
	d.mu.Unlock()
	d.interrupt(errShutdown, func(*guest) bool { return true })
	d.running.Wait()
	for _, s := range d.liveServers() {
		s.close()
	}
}

// admit makes a client one of a branch's sessions.
func (d *Door) admit(l *login, access, database branch.Access, home *session.Home) (*guest, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	id := access.View.Handle()
	t := d.tenants[id]
	switch {
	case d.ctx.Err() != nil:
		return nil, errShutdown
	case l.ticket != nil && d.sessions[l.ticket.ID] != nil:
		return nil, errBadTicket
	case t == nil:
		t = &tenant{Tenant: session.NewTenant(id, home), access: access, guests: map[*guest]bool{}}
		d.tenants[id] = t
	case id != branch.Main && len(t.guests) >= d.config.Limits.Connections:
		return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooManyConnections, "this branch is at its limit of %d connections to one node", len(t.guests)),
			"Close some, or raise the node's limit.")
	}
	g := &guest{gone: make(chan struct{}), relayed: l.relayed}
	for g.id == 0 || d.sessions[g.id] != nil {
		g.id = mathrand.Uint32() >> 1
	}
	_, _ = rand.Read(g.key[:])
	if l.ticket != nil { // its client will go on cancelling by these
		g.id = l.ticket.ID
		copy(g.key[:], l.ticket.Key)
	}
	g.Session = session.New(l.client, t.Tenant, home, access.View, database, g.id)
	d.sessions[g.id], t.guests[g] = g, true
	return g, nil
}

func (d *Door) dismiss(g *guest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.sessions, g.id)
	id := g.Tenant().Handle
	close(g.gone)
	delete(d.tenants[id].guests, g)
	if len(d.tenants[id].guests) == 0 {
		delete(d.tenants, id)
	}
}

func (d *Door) cancelByKey(id uint32, key []byte) {
	d.conduits.cancelByKey(id, key)
	d.mu.Lock()
	g := d.sessions[id]
	d.mu.Unlock()
	if g != nil && subtle.ConstantTimeCompare(g.key[:], key) == 1 {
		g.Cancel()
	}
}

// interrupt ends the sessions that pick chooses.
func (d *Door) interrupt(reason error, pick func(*guest) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.sessions {
		if pick(g) {
			g.Interrupt(reason)
		}
	}
}

func (d *Door) watch() {
	for retry.Sleep(d.ctx, session.WatchEvery) {
		d.followTenants()
		var homes []*session.Home
		for _, s := range d.liveServers() {
			s.main.Watch()
			s.branches.Watch()
			homes = append(homes, s.branches)
		}
		session.DivideAnswers(d.config.AnswerBytes, homes)
	}
}
