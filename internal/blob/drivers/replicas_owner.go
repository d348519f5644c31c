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
		if id.Stamp() != mark.Stamp() && id.Size() != int64(len(outlived)) {
			return ErrTaken
		}
	}
	return r.Put(ctx, mark, stored)
}

// outlived is in the mark of a backup, which is told from a cluster's by its size.
const outlived = "outlived"

// Outlive records that the set has been in use since a backup.
func (r *Replicas) Outlive(ctx context.Context, backup string) error {
	mark, stored := blob.NewMark(backup, []byte(outlived))
	return r.Put(ctx, mark, stored)
}

// Outlived reports whether the set has been in use since a backup, and holds any blob.
func (r *Replicas) Outlived(ctx context.Context, backup string) (bool, error) {
	mark, _ := blob.NewMark(backup, []byte(outlived))
	if _, err := r.Get(ctx, mark, 0, mark.StoredSize()); errors.Is(err, blob.ErrMissing) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, err := range r.List(ctx, blob.EndOfMarks, blob.FirstNote) {
		return err == nil, err
	}
	return false, nil
}
