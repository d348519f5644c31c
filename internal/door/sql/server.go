package sqldoor

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Homes finds the database server that keeps a branch's rows.
type Homes interface {
	// Enter returns once that server can show all that the branch inherits, but for the rows of main's tables.
	Enter(context.Context, *branch.View) (*rowstore.Store, error)
	session.Copies
}

// server is what the door has for one database server. No part of it connects until it is used.
type server struct {
	keeper         *pool.Keeper
	main, branches *session.Home
	closedAt       time.Time // when its store was first seen closed
}

// homeOf returns where a branch's statements run.
func (d *Door) homeOf(ctx context.Context, view *branch.View) (_ *session.Home, err error) {
	store := d.config.Rows
	if d.config.Homes != nil {
		store, err = d.config.Homes.Enter(ctx, view)
		if err != nil {
			return nil, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.servers[store] == nil {
		d.servers[store] = d.newServer(store)
	}
	if view.Branch == branch.Main {
		return d.servers[store].main, nil
	}
	return d.servers[store].branches, nil
}

func (d *Door) newServer(store *rowstore.Store) *server {
	config := session.HomeConfig{
		Node: d.config.Node, Store: store, Keeper: d.newKeeper(store), PoolSize: d.config.PoolSize, Limits: d.config.Limits, Discards: d.config.Rows.Discards,
		Writers: d.config.Writers, AnswerBytes: d.config.AnswerBytes, KeptBytes: d.config.KeptBytes, Room: d.config.Room, Census: census{d}, Follow: d.follow,
	}
	if store.Host() != branch.MainHost {
		config.Copies = d.config.Homes
	}
	config.HomeOf = d.homeOf
	if d.config.Databases != nil {
		config.Databases = databases{d}
	}
	catalogs := pgcatalog.New(store, d.databasesOf)
	hooks := rewrite.Hooks{Relation: catalogs.Relation, Expression: catalogs.Expression}
	return &server{keeper: config.Keeper, main: session.NewMainHome(d.ctx, config), branches: session.NewBranchHome(d.ctx, config, hooks)}
}

func (s *server) close() {
	s.keeper.Close()
	s.main.Close()
	s.branches.Close()
}

// liveServers returns the servers in use, having let go of those whose stores have closed.
func (d *Door) liveServers() (live []*server) {
	var closed []*server
	d.mu.Lock()
	for store, s := range d.servers {
		select {
		case <-store.Closed():
			if !d.awaitsLeavers(s) {
				delete(d.servers, store)
				closed = append(closed, s)
			}
		default:
			live = append(live, s)
		}
	}
	d.mu.Unlock()
	for _, s := range closed {
		d.interrupt(session.ErrLost, func(g *guest) bool { return g.Home().Keeper == s.keeper })
		s.close()
	}
	return live
}

// leaversGrace is how long a server that has been removed is kept for the sessions of branches that have moved off it.
const leaversGrace = 5 * time.Second

// awaitsLeavers needs d.mu. It sends on the sessions of a closed server that have another to go to, and ends the rest.
func (d *Door) awaitsLeavers(s *server) (waits bool) {
	if s.closedAt.IsZero() {
		s.closedAt = time.Now()
	}
	for _, g := range d.sessions {
		switch {
		case g.Home().Keeper != s.keeper:
		case g.MayFollow():
			g.Relocate()
			waits = true
		default:
			g.Interrupt(session.ErrLost)
		}
	}
	return waits && time.Since(s.closedAt) < leaversGrace
}

func (d *Door) newKeeper(store *rowstore.Store) *pool.Keeper {
	keeper := pool.NewKeeper(store.Pool())
	keeper.Node = d.config.Node
	if d.config.Others != nil {
		keeper.Failed = d.config.Others.Failed
	}
	return keeper
}
