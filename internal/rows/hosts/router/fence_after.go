package router

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
)

// FenceAfter is rows.Store.FenceAfter on the branch's home.
func (r *Router) FenceAfter(ctx context.Context, host branch.HostID, ids []branch.ID, work func(context.Context) error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.FenceAfter(ctx, ids, work) })
}

// AwaitFenced is rows.Store.AwaitFenced on the branch's home.
func (r *Router) AwaitFenced(ctx context.Context, host branch.HostID, id branch.ID) (fenced bool, _ error) {
	err := r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		fenced, err = s.AwaitFenced(ctx, id)
		return err
	})
	return fenced, err
}
