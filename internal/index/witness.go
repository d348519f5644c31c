package index

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// askBothAfter is far above a shard's usual commit, and far below an election.
const askBothAfter = 200 * time.Millisecond

// Witness remembers how far one database server has got. See journal/witness.md.
//
// It has two shards. Either may take a marker, so that no commit waits for an election, and both are read. Neither is main's,
// which every node follows: a marker costs three copies' work, however large the cluster.
type Witness struct {
	index   *Index
	host    branch.HostID
	shards  []branch.ShardID
	quicker atomic.Int32 // which of them last answered first
}

// Witness returns that of a server. The choice of its shards is part of their format.
func (x *Index) Witness(host branch.HostID) *Witness {
	n := x.config.Shards
	shards := []branch.ShardID{branch.ShardID(1 + 2*int(host)%n), branch.ShardID(1 + (2*int(host)+1)%n)}
	return &Witness{index: x, host: host, shards: slices.Compact(shards)}
}

// Record returns once Recall is sure to give this marker, or one that follows all the commits that it does.
func (w *Witness) Record(ctx context.Context, marker branch.RowCut) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := int(w.quicker.Load())
	other := (first + 1) % len(w.shards)
	second := make(chan error, 1)
	hedge := time.AfterFunc(askBothAfter, func() {
		err := w.recordIn(ctx, other, marker)
		second <- err
		if err == nil {
			cancel()
		}
	})
	err := w.recordIn(ctx, first, marker)
	if hedge.Stop() || err == nil {
		return err
	}
	if err = <-second; err == nil {
		w.quicker.Store(int32(other))
	}
	return err
}

func (w *Witness) recordIn(ctx context.Context, n int, marker branch.RowCut) error {
	_, err := w.index.apply(ctx, w.shards[n], shard.Command{Marker: &marker})
	return err
}

// Recall returns the latest marker that was recorded before the call, or zero.
func (w *Witness) Recall(ctx context.Context) (latest branch.RowCut, _ error) {
	for _, id := range w.shards {
		marker, err := fetchMarker.call(ctx, w.index, id, &w.host)
		if err != nil {
			return branch.RowCut{}, err
		}
		if marker.Marker != 0 && marker.Snapshot.Covers(latest.Snapshot) {
			latest = *marker
		}
	}
	return latest, nil
}

var fetchMarker = onLeader("marker", func(r *replica, ctx context.Context, host *branch.HostID) (*branch.RowCut, error) {
	if _, err := r.confirm(ctx); err != nil {
		return nil, err
	}
	now := r.applied()
	defer now.Close()
	return new(now.Witnessed(*host)), nil
})
