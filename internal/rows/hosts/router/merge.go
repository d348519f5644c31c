package router

import (
	"context"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// Diff runs on the source's home.
func (r *Router) Diff(ctx context.Context, plan *branch.Merge, limit int) (changes []branch.Change, counts map[branch.Store]int, err error) {
	home, err := r.Reach(ctx, plan.Source)
	if err != nil {
		return nil, nil, err
	}
	err = home.WithMirrors(ctx, func() error {
		if home.Managed() || !plan.Comparing { // the source may have taken its base on another server, and inherit only an earlier cut
			if err := r.Gather(ctx, plan.Source.Host, plan.Base.View, plan.Base.Cut); err != nil {
				return err
			}
		}
		changes, counts, err = home.Diff(ctx, plan, limit)
		return err
	})
	return changes, counts, err
}

// Gather makes a cut of a branch readable on a server.
func (r *Router) Gather(ctx context.Context, host branch.HostID, view *branch.View, cut *branch.Cut) error {
	_, err := r.gather(ctx, host, view, cut)
	return err
}

// Stage runs on the target's home, as if the source had always been there.
func (r *Router) Stage(ctx context.Context, plan *branch.Merge) (staging branch.Staging, err error) {
	home, err := r.Reach(ctx, plan.Target)
	if err != nil {
		return staging, err
	}
	err = home.WithMirrors(ctx, func() error {
		staging, err = r.stage(ctx, plan)
		return err
	})
	return staging, err
}

func (r *Router) stage(ctx context.Context, plan *branch.Merge) (branch.Staging, error) {
	home, err := r.gather(ctx, plan.Target.Host, plan.Source, plan.Layers[0])
	for _, at := range plan.Bases() {
		if err == nil { // main or a third branch, whose work both sides may have taken on other servers
			err = r.bring(ctx, home, at.View, at.Cut)
		}
	}
	if err == nil && home != r.main && plan.ID != 0 {
		err = r.bequeath(ctx, home, plan)
	}
	if err != nil {
		return branch.Staging{}, err
	}
	fault.Point("merge.gathered")
	return home.Stage(ctx, plan)
}

// Commit is rows.Store.Commit on the target's home.
func (r *Router) Commit(ctx context.Context, host branch.HostID, id branch.MergeID) error {
	return r.on(ctx, host, func(ctx context.Context, s *server) error { return s.Commit(ctx, id) })
}

// RolledBack is rows.Store.RolledBack on the target's home.
func (r *Router) RolledBack(ctx context.Context, host branch.HostID, xid uint64) (lost bool, err error) {
	err = r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		lost, err = s.RolledBack(ctx, xid)
		return err
	})
	return lost, err
}

// Settle is rows.Store.Settle on the target's home.
func (r *Router) Settle(ctx context.Context, host branch.HostID, id branch.MergeID, xid uint64, oldest branch.MergeID) (landed bool, err error) {
	err = r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		landed, err = s.Settle(ctx, id, xid, oldest)
		return err
	})
	return landed, err
}

// Abort is rows.Store.Abort on the target's home.
func (r *Router) Abort(ctx context.Context, host branch.HostID, id branch.MergeID) error {
	return r.on(ctx, host, func(ctx context.Context, s *server) error { return s.Abort(ctx, id) })
}

// Staged is rows.Store.Unsettled on a server.
func (r *Router) Staged(ctx context.Context, host branch.HostID) (ids []branch.MergeID, err error) {
	err = r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		ids, err = s.Unsettled(ctx)
		return err
	})
	return ids, err
}
