package router

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// FenceAfter is rows.Store.FenceAfter on the branch's home.
func (r *Router) FenceAfter(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.FenceAfter(ctx, ids, wait, work) })
}

// FenceAmong is FenceAfter on a connection that all such calls share, unless somebody is writing the branches.
func (r *Router) FenceAmong(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.batches.warden.FenceAfter(ctx, ids, wait, work) })
}

// Witness runs work, and returns once no server that lacks what that has committed on a row host can pass for the host.
func (r *Router) Witness(ctx context.Context, host branch.HostID, work func() error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.Witnessed(ctx, work) })
}

// AwaitFenced is rows.Store.AwaitFenced on the branch's home.
func (r *Router) AwaitFenced(ctx context.Context, host branch.HostID, id branch.ID) (fenced bool, _ error) {
	err := r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		fenced, err = s.AwaitFenced(ctx, id)
		return err
	})
	return fenced, err
}
