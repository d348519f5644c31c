package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// auditsPerUploadLife paces the audit. By default it covers ten million blobs in a day.
const auditsPerUploadLife = 100

// audit goes round all of a store's blobs, a batch at a time. It finds those that listing by
// time misses: brought back by an old disk, or dated in the future by a wrong clock.
type audit struct {
	from time.Time // the creation of the next blob to look at
	last time.Time
}

func (a *audit) step(ctx context.Context, x *Index, store *blob.Store) error {
	if time.Since(a.last) < x.config.UploadLife/auditsPerUploadLife {
		return nil
	}
	var batch []blob.ID
	var next time.Time
	for id, err := range store.List(ctx, a.from, blob.EndOfTime) {
		if err != nil {
			return err
		}
		if len(batch) >= blobBatch && id.Created().After(batch[len(batch)-1].Created()) {
			next = id.Created()
			break
		}
		batch = append(batch, id)
	}
	if err := x.deleteLeftovers(ctx, store, batch, map[blob.ID]bool{}); err != nil {
		return err
	}
	a.from, a.last = next, time.Now()
	return nil
}
