package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// auditsPerUploadLife paces the audit. By default it covers ten million blobs in a day.
const auditsPerUploadLife = 100

// audit goes round the blobs that have been listed for good, a batch at a time. It
// finds those that have come back since their deletion, as on a server with an old disk.
type audit struct {
	from time.Time // the creation of the next blob to look at
	last time.Time
}

func (a *audit) step(ctx context.Context, x *Index, store *blob.Store, end time.Time) error {
	if time.Since(a.last) < x.config.UploadLife/auditsPerUploadLife {
		return nil
	}
	var batch []blob.ID
	var next time.Time
	for id, err := range store.List(ctx, a.from, end) {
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
