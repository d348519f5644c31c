package router

import (
	"context"
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Horizon is rows.Store.Horizon on one server.
func (r *Router) Horizon(ctx context.Context, host branch.HostID) (cut branch.RowCut, err error) {
	err = r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		cut, err = s.Horizon(ctx)
		return err
	})
	return cut, err
}

// Fence is rows.Store.Fence on the branches' home, which alone serves them.
func (r *Router) Fence(ctx context.Context, host branch.HostID, ids []branch.ID) error {
	if host != branch.MainHost && fault.Planted("skip-host-fence") {
		return nil
	}
	return r.on(ctx, host, func(ctx context.Context, s *server) error {
		if host == branch.MainHost {
			return r.fence(ctx, s, ids)
		}
		return rowstore.Classify("fencing branches", s.batches.fences.Do(ctx, ids))
	})
}

func (r *Router) fence(ctx context.Context, s *server, ids []branch.ID) error {
	gaps := make([]branch.ID, len(ids))
	var evicted []branch.RealID
	r.manifest.Read(func(s *manifest.State) {
		for i, id := range ids {
			b := s.Branch(id)
			gaps[i] = b.Gap
			if b.Database != nil && b.Database.Real.IsSet() {
				evicted = append(evicted, b.Database.Real)
			}
		}
	})
	if err := s.Fence(ctx, ids, gaps...); err != nil {
		return err
	}
	return s.real.Evict(ctx, evicted)
}

// Drop is rows.Store.Drop on the branches' home. Their mirrors go in a later Prune.
func (r *Router) Drop(ctx context.Context, host branch.HostID, ids []branch.ID) error {
	return r.on(ctx, host, func(ctx context.Context, s *server) error { return s.Drop(ctx, ids) })
}

// Prune is rows.Store.Prune on one server. It also drops the mirrors of forgotten branches.
func (r *Router) Prune(ctx context.Context, host branch.HostID, keep *branch.Retention) error {
	if keep.Horizon.Rows.Marker == 0 || keep.Horizon.On(host).Marker == 0 {
		return nil
	}
	return r.on(ctx, host, func(ctx context.Context, s *server) error {
		if s.follower != nil {
			if err := s.follower.Reach(ctx, keep.Horizon.Rows); err != nil {
				return err
			}
		}
		return errors.Join(s.Prune(ctx, keep), r.sweep(ctx, s))
	})
}

func (r *Router) sweep(ctx context.Context, s *server) error {
	ids, err := s.Guests(ctx)
	r.manifest.Read(func(state *manifest.State) {
		ids = slices.DeleteFunc(ids, func(id branch.ID) bool { return !state.Forgotten(id) })
	})
	if len(ids) == 0 {
		return err
	}
	return s.Drop(ctx, ids)
}

// Auditor is that of main's server. Row hosts take its descriptions.
func (r *Router) Auditor() func(context.Context) error { return r.main.Auditor() }
