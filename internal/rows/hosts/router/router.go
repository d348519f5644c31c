// Package router presents a cluster's database servers as one.
//
// Each branch has a home, which is main's server or a row host. Its statements
// and its cuts run there, and so do merges into it. What it inherits is brought
// to its home when first needed: main by following, and other branches as mirrors.
package router

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Router is one node's handle on every server. It holds no durable state.
type Router struct {
	// Pressed is set while this node has a lasting queue. The hosts of which it is steward are then passed over.
	Pressed atomic.Bool

	manifest *manifest.Manifest
	cluster  *consensus.Host
	witness  func(branch.HostID) rowstore.Witness
	main     *server
	teams    atomic.Pointer[teams]

	mu      sync.Mutex
	servers map[branch.HostID]*server

	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New returns a Router that connects to row hosts as the manifest lists them.
func New(cluster *consensus.Host, m *manifest.Manifest, main *rowstore.Store, witness func(branch.HostID) rowstore.Witness) *Router {
	r := &Router{manifest: m, cluster: cluster, witness: witness}
	r.main = r.newServer(main)
	r.servers = map[branch.HostID]*server{branch.MainHost: r.main}
	close(r.main.opened)
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.teams.Store(&teams{})
	cutMethod.Handle(cluster.Server(), r.cut)
	hearMethod.Handle(cluster.Server(), r.hearFor)
	reportMethod.Handle(cluster.Server(), r.report)
	r.background.Go(func() { r.review(r.ctx) })
	r.background.Go(func() {
		m.EachHost(r.ctx, func(host manifest.Host) bool { return host.State != manifest.Severed }, r.attend)
	})
	return r
}

// Close ends the connections to the row hosts.
func (r *Router) Close() {
	r.stop()
	r.background.Wait()
}

// Managed reports whether main's server can be home to no branch.
func (r *Router) Managed() bool { return r.main.Managed() }

// Reach returns a branch's home, once that can show all that the branch inherits.
func (r *Router) Reach(ctx context.Context, view *branch.View) (*rowstore.Store, error) {
	home, err := r.gather(ctx, view.Host, view, nil)
	if err != nil {
		return nil, err
	}
	return home.Store, nil
}

// Enter is Reach for a caller that will ask, by Shows and Await, before it reads any of main's tables.
func (r *Router) Enter(ctx context.Context, view *branch.View) (*rowstore.Store, error) {
	home, err := r.server(ctx, view.Host)
	if err != nil {
		return nil, err
	}
	return home.Store, r.bringTables(ctx, home, view, nil, func(int64) bool { return false })
}

// Shows reports whether a branch's home is known to have some of main's tables as the branch inherits them.
func (r *Router) Shows(ctx context.Context, view *branch.View, needs follow.Needs) bool {
	if view.Host == branch.MainHost {
		return true
	}
	home, err := r.server(ctx, view.Host)
	return err == nil && home.follower.Shows(cutOfMain(view), needs)
}

// Shaped is Shows for the tables' columns, and not their rows.
func (r *Router) Shaped(ctx context.Context, view *branch.View, needs follow.Needs) bool {
	if view.Host == branch.MainHost {
		return true
	}
	home, err := r.server(ctx, view.Host)
	return err == nil && home.follower.Shaped(cutOfMain(view), needs)
}

func cutOfMain(view *branch.View) branch.RowCut {
	for view.Parent.Parent != nil {
		view = view.Parent
	}
	return view.Cut.Rows
}

// Await returns once it has.
func (r *Router) Await(ctx context.Context, view *branch.View, needs follow.Needs) error {
	home, err := r.server(ctx, view.Host)
	if err != nil {
		return err
	}
	return r.bringTables(ctx, home, view, nil, needs)
}

func (r *Router) gather(ctx context.Context, host branch.HostID, view *branch.View, cut *branch.Cut) (*server, error) {
	s, err := r.server(ctx, host)
	if err != nil {
		return nil, err
	}
	return s, r.bring(ctx, s, view, cut)
}

// bring makes a cut of a branch readable on a server, with those of its ancestors. The branch's own home needs no cut.
func (r *Router) bring(ctx context.Context, to *server, view *branch.View, cut *branch.Cut) error {
	return r.bringTables(ctx, to, view, cut, nil)
}

func (r *Router) bringTables(ctx context.Context, to *server, view *branch.View, cut *branch.Cut, needs follow.Needs) error {
	if view == nil {
		return nil
	}
	if view.Relocated && view.Host == to.Host() { // it came here only once all its ancestors' mirrors had
		for view.Parent != nil {
			view, cut = view.Parent, view.Cut
		}
	}
	if err := r.bringTables(ctx, to, view.Parent, view.Cut, needs); err != nil || view.Host == to.Host() || view.ReadOnly {
		return err
	}
	if view.Branch == branch.Main {
		return to.follower.ReachIn(ctx, cut.Rows, needs)
	}
	if needs != nil && to.follower != nil && !to.mirrorOf(view.Branch).reaches(cut) { // its rows need their columns in every table
		if err := to.follower.Pass(ctx, cutOfMain(view)); err != nil {
			return err
		}
	}
	_, err := retry.WhileBusy(ctx, func() (struct{}, error) { return struct{}{}, r.mirror(ctx, to, view, cut) })
	if err != nil {
		return err
	}
	return to.NeedReadings(ctx, func(ctx context.Context, cuts ...branch.RowCut) ([]json.RawMessage, error) {
		home, err := r.server(ctx, r.keeperOf(view))
		if err != nil {
			return nil, err
		}
		return home.Readings(ctx, cuts...)
	}, cut.Rows)
}

// Export is rows.Store.Export on the branch's home.
func (r *Router) Export(ctx context.Context, view *branch.View, w io.Writer) error {
	home, err := r.Reach(ctx, view)
	if err != nil {
		return err
	}
	return home.Export(ctx, view, w)
}
