package sqldoor

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/conduit"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/realdb"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// RealDatabases keeps those of branches' databases that are real. Package fork says what each method does.
type RealDatabases interface {
	conduit.Quota
	Server(ctx context.Context, owner *branch.View) (*realdb.Server, error)
	CreateReal(ctx context.Context, owner *branch.View, name string, template *branch.Database, options map[string]string) error
	Suits(ctx context.Context, owner *branch.View) (bool, error)
	Claim(ctx context.Context, owner, shared *branch.View) error
	Missing(ctx context.Context, owner *branch.View) error
}

// conduits are a door's sessions in real databases.
type conduits struct {
	texts *semaphore.Weighted

	mu     sync.Mutex
	counts map[branch.ID]int                  // with those that are logging in
	gone   map[*conduit.Session]chan struct{} // closed once it has left
}

func newConduits() *conduits {
	return &conduits{texts: semaphore.NewWeighted(2 * conduit.MaxText), counts: map[branch.ID]int{}, gone: map[*conduit.Session]chan struct{}{}}
}

// count changes the number of a branch's sessions, and returns it.
func (cs *conduits) count(owner branch.ID, by int) int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.counts[owner] += by
	if cs.counts[owner] == 0 {
		delete(cs.counts, owner)
	}
	return cs.counts[owner]
}

func (cs *conduits) find(pick func(*conduit.Session) bool) map[*conduit.Session]chan struct{} {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	found := map[*conduit.Session]chan struct{}{}
	for s, gone := range cs.gone {
		if pick(s) {
			found[s] = gone
		}
	}
	return found
}

// enterReal logs a client in to a real database.
func (d *Door) enterReal(ctx context.Context, l *login, at *conduit.Place) (s *conduit.Session, err error) {
	owner := at.Owner
	defer func() {
		if s == nil {
			d.conduits.count(owner.View.Handle(), -1)
		}
	}()
	if limit := d.config.RealConnections; d.conduits.count(owner.View.Handle(), 1) > limit {
		return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooManyConnections, "this branch is at its limit of %d connections to real databases, on one node", limit),
			"Close some, or raise the node's limit.")
	}
	if at.Server, err = d.config.Real.Server(ctx, owner.View); err != nil {
		return nil, err
	}
	s, err = conduit.Start(ctx, conduit.Config{
		Client: l.client, Relayed: l.relayed, User: l.parameters["user"], Handle: owner.View.Handle(), Name: at.Database.View.Database.Name,
		Finder: finder{d.config.Real, d}, Main: d.config.Rows, Texts: d.conduits.texts, Quota: d.config.Real,
	}, at, l.parameters, cmp.Or(l.ticket, &ticket{}).Real)
	if err != nil {
		return nil, err
	}
	d.conduits.mu.Lock()
	defer d.conduits.mu.Unlock()
	d.conduits.gone[s] = make(chan struct{})
	return s, nil
}

// finder implements conduit.Finder.
type finder struct {
	RealDatabases
	door *Door
}

func (f finder) Find(ctx context.Context, owner branch.Access, name string) (*conduit.Place, error) {
	database, home, err := f.door.enter(ctx, &owner, name)
	if err != nil {
		return nil, err
	} else if !database.View.IsReal() {
		return nil, branch.ErrDiscarded
	}
	server, err := f.Server(ctx, owner.View)
	if err != nil {
		return nil, err
	}
	return &conduit.Place{Owner: owner, Database: database, Home: home, Server: server}, nil
}

func (f finder) Follow(ctx context.Context, from *branch.View) (branch.Access, error) {
	return f.door.config.Directory.Follow(ctx, from)
}

// Errand gives one to all of a branch's sessions in real databases at this door.
func (d *Door) Errand(ctx context.Context, e realdb.Errand) (all realdb.Report) {
	sessions := d.conduits.find(func(s *conduit.Session) bool { return s.Handle == e.Owner })
	reports := make(chan realdb.Report, len(sessions))
	for s := range sessions {
		go func() { reports <- s.Run(ctx, e) }()
	}
	for range sessions {
		all.Add(<-reports)
	}
	return all
}

// findOwn is findDatabase for a session. A real database that the branch shares with others is first made its own.
func (d *Door) findOwn(ctx context.Context, owner *branch.View, name string) (*branch.View, error) {
	return retry.WhileBusy(ctx, func() (*branch.View, error) {
		view, err := d.findDatabase(ctx, owner, name)
		if view == nil || !view.IsReal() || !view.Database.Shared || owner.ReadOnly {
			return view, err
		}
		if err := d.config.Real.Claim(ctx, owner, view); err != nil {
			return nil, err
		}
		return nil, branch.ErrBusy // to look again
	})
}

func (d *Door) serveReal(s *conduit.Session) error {
	defer func() {
		d.conduits.count(s.Handle, -1)
		d.conduits.mu.Lock()
		defer d.conduits.mu.Unlock()
		close(d.conduits.gone[s])
		delete(d.conduits.gone, s)
	}()
	defer s.Close()
	defer context.AfterFunc(d.ctx, func() { s.Interrupt(errShutdown) })()
	return s.Serve()
}

// createReal carries out CREATE DATABASE, with a real template or none.
func (d *Door) createReal(ctx context.Context, owner *branch.View, create *pg.CreatedbStmt, template *branch.View) error {
	options := map[string]string{}
	for _, node := range create.Options {
		switch option := node.GetDefElem(); {
		case isImplied(option):
		case !slices.Contains(realdb.Options, option.Defname):
			return sqlstate.Errorf(sqlstate.Unsupported, "a database's %s is not supported in a branch", option.Defname)
		case option.Arg.GetInteger() != nil:
			options[option.Defname] = strconv.Itoa(int(option.Arg.GetInteger().Ival))
		default:
			options[option.Defname] = option.Arg.GetString_().GetSval()
		}
	}
	var from branch.Database
	if template != nil {
		from = *template.Database
	}
	err := d.config.Real.CreateReal(ctx, owner, create.Dbname, &from, options)
	if sqlstate.Of(err) == sqlstate.InUse {
		return sqlstate.Errorf(sqlstate.InUse, "source database %q is being accessed by other users", from.Name)
	}
	return err
}

func (cs *conduits) cancelByKey(id uint32, key []byte) {
	for s := range cs.find(func(s *conduit.Session) bool { return s.ID == id && subtle.ConstantTimeCompare(s.Key[:], key) == 1 }) {
		s.Cancel()
	}
}

func (cs *conduits) evict(e Eviction) bool {
	found := cs.find(func(s *conduit.Session) bool { return s.Handle == e.Owner && s.Name == e.Name })
	for s := range found {
		if e.Force {
			s.Interrupt(session.ErrTerminated)
		}
	}
	return len(found) > 0
}

func (cs *conduits) activities(ctx context.Context, owner branch.ID) (all []session.Activity, _ error) {
	for s := range cs.find(func(s *conduit.Session) bool { return s.Handle == owner }) {
		if a, err := s.Activity(ctx); err == nil {
			all = append(all, a)
		} else if !errors.Is(err, pgx.ErrNoRows) {
			return nil, err
		}
	}
	return all, nil
}

func (cs *conduits) signal(ctx context.Context, signal session.Signal) (bool, error) {
	for s, gone := range cs.find(func(s *conduit.Session) bool { return s.Handle == signal.Owner && s.PID() == signal.PID }) {
		if !signal.Terminate {
			s.Cancel()
			return true, nil
		}
		s.Interrupt(session.ErrTerminated)
		select {
		case <-gone:
		case <-ctx.Done():
		}
		return true, ctx.Err()
	}
	return false, nil
}
