package router

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// A sequence that a branch has made stays on its home while only that server's
// branches draw from it. After that it lives on main's server, which lends blocks
// of it to every host as it does of main's own.

// lineage returns a branch and its ancestors short of main.
func lineage(view *branch.View) (ids []branch.ID) {
	for ; view.Parent != nil; view = view.Parent {
		ids = append(ids, view.Branch)
	}
	return ids
}

// owners is manifest.State.Owners, for every merge that a cut taken before the call holds.
func (r *Router) owners(ctx context.Context, view *branch.View) (ids []branch.ID, err error) {
	if err = r.manifest.Sync(ctx); err == nil {
		r.manifest.Read(func(s *manifest.State) {
			ids = s.Owners(view.Branch)
			if s.View(view.Branch) == nil {
				err = branch.ErrDiscarded
			}
		})
	}
	return ids, err
}

// surrender moves what a cut of one of the server's branches draws from to main's server.
func (s *server) surrender(ctx context.Context, owners []branch.ID, cut *branch.Cut) error {
	if s.follower == nil {
		return nil
	}
	return s.follower.Surrender(ctx, owners, cut.Rows)
}

// borrow lets the server draw from what main's server keeps for some branches.
func (s *server) borrow(ctx context.Context, owners []branch.ID) error {
	if s.follower == nil {
		return nil
	}
	return s.follower.BorrowFor(ctx, owners)
}

// bequeath makes the source's sequences outlive it, for a target on a row host. Those
// on the target's own server move too: another node may be moving them in the source's name.
func (r *Router) bequeath(ctx context.Context, home *server, plan *branch.Merge) error {
	own, err := home.OwnSequences(ctx, plan)
	if err != nil || len(own) == 0 {
		return err
	}
	owners, err := r.owners(ctx, plan.Source)
	if err != nil {
		return err
	}
	if !plan.Upward() { // it takes none of them, and may not outlive their owner
		return errors.Join(home.borrow(ctx, owners), home.follower.Borrow(ctx, own))
	}
	var sources []branch.ID
	for view, i := plan.Source, 0; i < len(plan.Layers); view, i = view.Parent, i+1 {
		sources = append(sources, view.Branch)
		if view.Host == home.Host() {
			if err := home.follower.Surrender(ctx, []branch.ID{view.Branch}, plan.Layers[i].Rows); err != nil {
				return err
			}
		}
	}
	if err := r.main.Bequeath(ctx, sources, plan.Target.Branch); err != nil {
		return err
	}
	// The merge moves the target past what the source has drawn, so the host must know how far that is.
	return errors.Join(home.borrow(ctx, owners), home.follower.Borrow(ctx, own))
}
