package router

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// warmFor is longer than a failover by the stand-in. After a slower one, the first moves open their own connections.
const warmFor = 10 * time.Second

// standBy waits for this node to become a host's steward in place of one that has been lost, until ctx ends. If the host is silent
// too, their machine has gone and its branches may be about to move. The wait for the promotion then serves to connect for that.
func (r *Router) standBy(ctx context.Context, s *server) {
	for was := r.Steward(s.Host()); retry.Sleep(ctx, reviewEvery); {
		now := r.Steward(s.Host())
		if now != was && was != "" && now == r.cluster.Name() && !r.answersSoon(ctx, s) {
			r.warm(ctx, s)
		}
		was = now
	}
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
