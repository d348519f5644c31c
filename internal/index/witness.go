package index

import (
	"context"
	"errors"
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
// It has two shards. Either may take a testimony, so that no commit waits for an election, and both are read. Neither is main's,
// which every node follows: a testimony costs three copies' work, however large the cluster.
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

// Record returns once Recall is sure to ask for all that t does. It reports false if another process than t's was admitted last.
func (w *Witness) Record(ctx context.Context, t branch.Testimony) (bool, error) {
	err := w.inEither(ctx, shard.Command{Testimony: &t})
	if errors.Is(err, shard.ErrUnadmitted) {
		return false, nil
	}
	return err == nil, err
}

func (w *Witness) inEither(ctx context.Context, command shard.Command) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := int(w.quicker.Load())
	other := (first + 1) % len(w.shards)
	second := make(chan error, 1)
	hedge := time.AfterFunc(askBothAfter, func() {
		_, err := w.index.apply(ctx, w.shards[other], command)
		second <- err
		if err == nil {
			cancel()
		}
	})
	_, err := w.index.apply(ctx, w.shards[first], command)
	if hedge.Stop() || err == nil {
		return err
	}
	if err = <-second; err == nil {
		w.quicker.Store(int32(other))
	}
	return err
}

// Admit returns once both shards take testimony from one process of the server, and from no other.
func (w *Witness) Admit(ctx context.Context, server branch.ServerStart) error {
	for _, id := range w.shards {
		if _, err := w.index.apply(ctx, id, shard.Command{Admit: &shard.Admit{Host: w.host, Server: server}}); err != nil {
			return err
		}
	}
	return nil
}

// Recall returns what each shard has, as of an instant during the call.
func (w *Witness) Recall(ctx context.Context) (parts []branch.Testimony, _ error) {
	for _, id := range w.shards {
		part, err := fetchTestimony.call(ctx, w.index, id, &w.host)
		if err != nil {
			return nil, err
		}
		parts = append(parts, *part)
	}
	return parts, nil
}

var fetchTestimony = onLeader("testimony", func(r *replica, ctx context.Context, host *branch.HostID) (*branch.Testimony, error) {
	if _, err := r.confirm(ctx); err != nil {
		return nil, err
	}
	now := r.applied()
	defer now.Close()
	return new(now.Witnessed(*host)), nil
})
