package sqldoor

import (
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Homes finds the database server that keeps a branch's rows.
type Homes interface {
	// Reach returns once that server can show all that the branch inherits.
	Reach(context.Context, *branch.View) (*rowstore.Store, error)
}

// home is what the door has for one database server.
type home struct {
	store    *rowstore.Store
	rewriter *rewrite.Rewriter
	branches *pool
}

// homeOf returns the server on which a branch's statements run.
func (d *Door) homeOf(ctx context.Context, view *branch.View) (_ *home, err error) {
	store := d.config.Rows
	if d.config.Homes != nil {
		if store, err = d.config.Homes.Reach(ctx, view); err != nil {
			return nil, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.homes[store] == nil {
		catalogs := pgcatalog.New(store, d.databasesOf)
		hooks := rewrite.Hooks{Relation: catalogs.Relation, Expression: catalogs.Expression}
		rewriter := rewrite.New(store, rewrite.Options{MaxBytes: d.config.Limits.Bytes, Hooks: hooks})
		d.homes[store] = &home{store, rewriter, newPool(rewriter.ConnConfig(), d.config.PoolSize)}
	}
	return d.homes[store], nil
}

// liveHomes returns the servers in use, having let go of those whose stores have closed.
func (d *Door) liveHomes() []*home {
	d.mu.Lock()
	defer d.mu.Unlock()
	for store, h := range d.homes {
		select {
		case <-store.Closed():
			delete(d.homes, store)
			h.branches.close()
			for _, s := range d.sessions {
				if s.tenant.home == h {
					s.interrupt(errLost())
				}
			}
		default:
		}
	}
	return slices.Collect(maps.Values(d.homes))
}
