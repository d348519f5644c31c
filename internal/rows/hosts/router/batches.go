package router

// Moving a branch takes some forty round trips to two servers, and after a failover hundreds of clients wait for that at once.
// Each move keeps its own protocol. Here those that reach the same step together take it in one transaction.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	// A second lane keeps a slow batch from stopping all. More would each be another backend to start on a new primary.
	batchLanes, batchMost = 2, 64
	// linger is how long a step waits for company while a lodger is being emptied.
	linger = 10 * time.Millisecond
)

// batches are one server's.
type batches struct {
	cuts    share.Batch[*cutting]
	warden  *rowstore.Warden
	fences  share.Batch[[]branch.ID]
	mirrors sync.Map // a *share.Batch[[]*rowstore.Mirrorable] for each *server that it sends to
}

type cutting struct {
	lineage []branch.ID
	cut     branch.RowCut
}

func batchOf[T any](r *Router, s *server, b *share.Batch[T], work func(context.Context, []T) error) *share.Batch[T] {
	b.Lanes, b.Most, b.Work = batchLanes, batchMost, work
	b.Linger = func() time.Duration {
		if r.lodges(s.Host()) {
			return linger
		}
		return 0
	}
	return b
}

func (r *Router) prepareBatches(s *server) {
	batchOf(r, s, &s.batches.cuts, s.cutAll)
	s.batches.warden = s.NewWarden()
	batchOf(r, s, &s.batches.fences, func(ctx context.Context, ids [][]branch.ID) error { return r.fence(ctx, s, slices.Concat(ids...)) })
}

func (s *server) cutAll(ctx context.Context, all []*cutting) error {
	lineages := make([][]branch.ID, len(all))
	for i, c := range all {
		lineages[i] = c.lineage
	}
	cuts, err := s.CutsOf(ctx, lineages)
	for i, c := range all {
		c.cut = cuts[i]
	}
	return err
}

// sendLight copies some branches between two row hosts, with others. Mirror must copy those that it does not report, for whatever reason.
func (r *Router) sendLight(ctx context.Context, from, to *server, parts ...*rowstore.Mirrorable) (sent []*rowstore.Mirrorable) {
	if from.Host() == branch.MainHost || to.Host() == branch.MainHost || fault.Slow("light-mirrors") {
		return nil
	}
	batch, ok := from.batches.mirrors.Load(to)
	if !ok {
		batch, _ = from.batches.mirrors.LoadOrStore(to, batchOf(r, from, new(share.Batch[[]*rowstore.Mirrorable]),
			func(ctx context.Context, parts [][]*rowstore.Mirrorable) error {
				return to.MirrorLight(ctx, from.Store, slices.Concat(parts...))
			}))
	}
	if batch.(*share.Batch[[]*rowstore.Mirrorable]).Do(ctx, parts) != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(parts), func(part *rowstore.Mirrorable) bool { return !part.Done })
}
