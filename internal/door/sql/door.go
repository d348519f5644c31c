// Package sqldoor serves the PostgreSQL protocol. The credentials choose a
// branch, and its clients share a small pool of backends, one transaction at a
// time. The door keeps nothing durable, so any node serves any branch.
package sqldoor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// DefaultPoolSize is the PoolSize of a Config that gives none.
const DefaultPoolSize = 16

// Config describes a door.
type Config struct {
	Directory branch.Directory
	Databases branch.Databases // if nil, a branch has only its first
	Rows      *rowstore.Store  // main's server
	Homes     Homes            // if nil, that is every branch's
	// PoolSize is the number of statements that branches run at once on each server. Open
	// transactions and sessions that hold state may take four times as many
	// connections. Main has a second pool of this size.
	PoolSize int
	TLS      *tls.Config // if set, clients must use it
	Limits   Limits
}

// Door is one node's SQL door.
type Door struct {
	config    Config
	main      *pool
	keyring   keyring
	greetings greetings
	functions functions
	sightings sightings

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	homes    map[*rowstore.Store]*home
	tenants  map[branch.ID]*tenant
	sessions map[uint32]*session // by the process id that the client was told
}

// tenant is a branch with clients at this door.
type tenant struct {
	access   branch.Access
	home     *home
	pool     *pool
	share    share
	sessions int // guarded by Door.mu

	riding      atomic.Bool  // in a convoy
	barredUntil atomic.Int64 // from convoys
}

func (t *tenant) isMain() bool { return t.access.View.Branch == branch.Main }

func isGone(access branch.Access) bool {
	select {
	case <-access.Gone:
		return true
	default:
		return false
	}
}

// New returns a door, which connects to the database only once it has clients.
func New(config Config) *Door {
	config.PoolSize = cmp.Or(config.PoolSize, DefaultPoolSize)
	config.Limits = config.Limits.withDefaults()
	d := &Door{
		config:   config,
		keyring:  newKeyring(),
		homes:    map[*rowstore.Store]*home{},
		tenants:  map[branch.ID]*tenant{},
		sessions: map[uint32]*session{},
	}
	d.main = newPool(config.Rows.Config().Config.Copy(), config.PoolSize)
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.running.Go(d.watch)
	return d
}

func newPool(config *pgconn.Config, size int) *pool {
	config.RuntimeParams["application_name"] = ""
	config.RuntimeParams["synchronous_commit"] = "on"
	return &pool{config: config, size: size, dials: make(chan struct{}, maxDials), returned: make(chan struct{})}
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
			time.Sleep(redialPause)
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
	d.running.Go(func() { newSession(d, conn).serve() })
}

// Close ends every session, rolling back open transactions.
func (d *Door) Close() {
	d.mu.Lock()
	d.cancel()
	for _, s := range d.sessions {
		s.interrupt(errShutdown)
	}
	d.mu.Unlock()
	d.running.Wait()
	d.main.close()
	for _, h := range d.liveHomes() {
		h.branches.close()
	}
}

// admit makes s one of a branch's sessions, and gives it a process id.
func (d *Door) admit(s *session, access branch.Access, home *home) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tenants[access.View.Branch]
	switch {
	case d.ctx.Err() != nil:
		return errShutdown
	case t == nil:
		t = &tenant{access: access, home: home, pool: home.branches}
		t.share.maxBusy = d.config.Limits.Running
		if t.isMain() {
			t.pool, t.share.maxBusy = d.main, math.MaxInt
		}
		d.tenants[access.View.Branch] = t
	case !t.isMain() && t.sessions >= d.config.Limits.Connections:
		return errTooManyConnections(t.sessions)
	}
	t.sessions++
	s.tenant, s.lease = t, lease{session: s, share: &t.share}
	for s.id == 0 || d.sessions[s.id] != nil {
		s.id = newProcessID()
	}
	d.sessions[s.id] = s
	return nil
}

func (d *Door) dismiss(s *session) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.sessions, s.id)
	if s.tenant.sessions--; s.tenant.sessions == 0 {
		delete(d.tenants, s.tenant.access.View.Branch)
	}
}
