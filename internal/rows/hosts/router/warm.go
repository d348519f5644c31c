package router

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// warmFor is longer than a failover by the stand-in. After a slower one, the first moves open their own connections.
	warmFor = 10 * time.Second
	// rushFor is how long it takes to move the branches whose clients have waited for a promotion.
	rushFor = 2 * time.Second
)

// standBy waits for a host to lose its steward, until ctx ends. If the host is silent too, their machine has gone and its branches
// may be about to move. The wait for the promotion then serves the new steward to connect for that.
//
// Meanwhile the host is spared all other work. Each kind would have a login waiting, and those would all be served ahead of the moves.
func (r *Router) standBy(ctx context.Context, s *server) {
	for was := r.Steward(s.Host()); ctx.Err() == nil; {
		s.spared.Store(was != "" && was != r.cluster.Name() && !r.record(s.Host()).Unwell) // in advance, since any review may make it the steward
		retry.Sleep(ctx, reviewEvery)
		now := r.Steward(s.Host())
		if now != was && was != "" && now == r.cluster.Name() && !r.answersSoon(ctx, s) {
			r.warm(ctx, s)
			if r.Hear(ctx, s.Host()) == nil && r.lodges(s.Host()) {
				retry.Sleep(ctx, rushFor)
			}
		}
		was = now
	}
}

func (r *Router) lodges(id branch.HostID) (lodger bool) {
	r.manifest.Read(func(state *manifest.State) { lodger = state.Landlord(id) != "" })
	return lodger
}

func (r *Router) answersSoon(ctx context.Context, s *server) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*reviewEvery)
	defer cancel()
	return r.Hear(ctx, s.Host()) == nil
}

func (r *Router) warm(ctx context.Context, silent *server) {
	ctx, cancel := context.WithTimeout(ctx, warmFor)
	defer cancel()
	_, _ = each(r.present(), func(id branch.HostID) (struct{}, error) {
		if id == silent.Host() {
			silent.WarmToSend(ctx)
		} else if host := r.record(id); host.State == manifest.Active && !host.Unwell {
			_ = r.on(ctx, id, func(ctx context.Context, s *server) error {
				s.WarmToReceive(ctx)
				return r.catchUp(ctx, s) // and so this node knows which of main's cuts the host has
			})
		}
		return struct{}{}, nil
	})
}
