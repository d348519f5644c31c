package drivers

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/blob"
)

// ErrTaken is the answer to a cluster that is given another's stand-ins.
var ErrTaken = errors.New("another Tine cluster uses these stand-ins; give each cluster its own. If that one is gone for good, stop them all and empty their directories")

// Claim makes the set one cluster's for good, or returns ErrTaken.
//
// Stand-ins have no conditional put. So a cluster puts a bid and then lists the marks: of two that bid
// at once, at least one sees the other. Its deed then spares it the lists, which wait for a silent server.
func (r *Replicas) Claim(ctx context.Context, cluster string) error {
	bid, storedBid := blob.NewMark(cluster, []byte("bid"))
	deed, storedDeed := blob.NewMark(cluster, []byte("deed"))
	if _, err := r.Get(ctx, deed, 0, deed.StoredSize()); err == nil {
		return nil
	}
	if err := r.putUnopposed(ctx, bid, storedBid); err != nil {
		return err
	}
	return r.putUnopposed(ctx, deed, storedDeed)
}

// putUnopposed puts a mark, unless the set has one of another cluster.
func (r *Replicas) putUnopposed(ctx context.Context, mark blob.ID, stored []byte) error {
	for id, err := range r.merged(ctx, Stretch{To: blob.EndOfMarks}) {
		if err != nil {
			return err
		}
		if id.Stamp() != mark.Stamp() {
			return ErrTaken
		}
	}
	return r.Put(ctx, mark, stored)
}
