package index

import (
	"context"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Gather is for a door that has a request of that many bytes, which will end in one commit. If that would wait for the beat, the request
// waits now instead, and is then worked on together with the others. The door goes on in the new context, and uses the ticket at the end.
func (x *Index) Gather(ctx context.Context, view *branch.View, size int64) (context.Context, *beat.Ticket) {
	r := x.replica(view.Shard)
	if r == nil || view.Branch == branch.Main || size < 0 || size > blob.SmallSize || x.config.YoungBytes <= 0 { // other contents wait for a store first
		return ctx, nil
	}
	return r.group.Gather(ctx, uint64(view.Branch))
}
