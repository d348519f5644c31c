package reclaim

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// dropsAtOnce is how many real databases are dropped together. Each waits for a checkpoint, which they then share.
const dropsAtOnce = 8

// sweepReal drops a server's real databases that no branch has, and marks the branches of any that it has lost.
func (r *Reclaimer) sweepReal(ctx context.Context, host branch.HostID) {
	looked := time.Now()
	r.Manifest.ServerDuty(ctx, host, "drop real databases", interval, paced(func(ctx context.Context) error {
		var had []branch.RealID
		for id, on := range r.recorded.Range {
			if on == host {
				had = append(had, id.(branch.RealID))
			}
		}
		var have map[branch.RealID][]*branch.View
		r.Manifest.Read(func(s *manifest.State) {
			if (s.HadReal || time.Since(looked) > manifest.RealWindow) && !s.Severed(host) { // the very first may be an orphan
				have = s.RealOn(host)
			}
		})
		if have == nil {
			return nil
		}
		looked = time.Now()
		server, err := r.Rows.Real(ctx, host)
		if err != nil {
			return err
		}
		unwanted, _, err := r.Manifest.AuditReal(ctx, host, server.List)
		if err != nil {
			return err
		}
		for _, id := range had {
			r.recorded.Delete(id)
			if have[id] == nil && !slices.Contains(unwanted, id) {
				unwanted = append(unwanted, id)
			}
		}
		for id := range have {
			r.recorded.Store(id, host)
		}
		var drops errgroup.Group
		drops.SetLimit(dropsAtOnce)
		drops.Go(func() error { return server.Tidy(ctx) })
		for _, id := range unwanted {
			drops.Go(func() error { return server.Drop(ctx, id) })
		}
		return drops.Wait()
	}))
}
