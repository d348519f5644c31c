package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

const (
	blobBatch = 4096
	// listLag lets most uploads appear in their store, and be committed, before they are listed.
	listLag = 5 * time.Second
	// listsPerUploadLife paces those listings, each of which looks in every lane. By default they are 15 s apart.
	listsPerUploadLife = 240
)

// collector is what one node remembers between collections. It makes leftover
// uploads go sooner; without it they go when they expire.
type collector struct {
	mu     sync.Mutex
	listed [shard.Spaces]time.Time
	open   [shard.Spaces]map[blob.ID]bool // uploads that were not committed when last probed
	audits [shard.Spaces]audit
}

// CollectBlobs deletes the blobs that no kept version points into, and uploads
// that can no longer be committed. Uploads shares the store of Objects. Any
// number of nodes may collect at once, and pause for any time: a blob is deleted
// only when nothing can ever refer to it again.
func (x *Index) CollectBlobs(ctx context.Context, stores map[Space]*blob.Store) error {
	x.collector.mu.Lock()
	defer x.collector.mu.Unlock()
	statuses, err := x.statuses(ctx)
	if err != nil {
		return err
	}
	if err := x.collectReleased(ctx, stores); err != nil {
		return err
	}
	for _, space := range []Space{Files, Objects} {
		if store := stores[space]; store != nil {
			err = errors.Join(err, x.collectUploads(ctx, space, store, statuses))
		}
	}
	return err
}

var fetchSuspects = onAnyCopy("suspects", func(r *replica, _ context.Context, after *blob.ID) (*[]shard.Suspect, error) {
	now := r.applied()
	defer now.Close()
	suspects := now.Suspects(*after, blobBatch)
	return &suspects, nil
})

// collectReleased deals with the blobs that have lost their last reference in some shard.
// It takes a batch from every shard at once, so that all of a store's lanes have work.
func (x *Index) collectReleased(ctx context.Context, stores map[Space]*blob.Store) error {
	after := make([]blob.ID, 1+x.config.Shards)
	for more := true; more; {
		batches, err := eachShard(x, func(id branch.ShardID) (*[]shard.Suspect, error) { return fetchSuspects.call(ctx, x, id, &after[id]) })
		if err != nil {
			return err
		}
		more = false
		settled, garbage := make([][]shard.Suspect, len(batches)), map[*blob.Store][]blob.ID{}
		for id, batch := range batches {
			if n := len(*batch); n > 0 {
				after[id], more = (*batch)[n-1].Blob, more || n == blobBatch
			}
			if settled[id], err = x.sentence(ctx, *batch, stores, garbage); err != nil {
				return err
			}
		}
		var deletes errgroup.Group
		for store, ids := range garbage {
			deletes.Go(func() error { return mishap.Contain(func() error { return store.Delete(ctx, ids) }) })
		}
		if err := deletes.Wait(); err != nil {
			return err
		}
		fault.Point("index.collected")
		_, err = eachShard(x, func(id branch.ShardID) (branch.Version, error) {
			if len(settled[id]) == 0 {
				return 0, nil
			}
			return x.apply(ctx, id, shard.Command{Acquit: &shard.Acquit{Suspects: settled[id]}})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sentence adds the suspects that are garbage to their stores' lists. It returns those, and the ones that are in use.
func (x *Index) sentence(ctx context.Context, suspects []shard.Suspect, stores map[Space]*blob.Store, garbage map[*blob.Store][]blob.ID) (settled []shard.Suspect, _ error) {
	ids := make([]blob.ID, len(suspects))
	for i, suspect := range suspects {
		ids[i] = suspect.Blob
	}
	uses, err := x.judge(ctx, ids)
	if err != nil {
		return nil, err
	}
	for i, suspect := range suspects {
		store := stores[Space(suspect.Space).store()]
		if uses[i] == shard.Unused && store != nil {
			garbage[store] = append(garbage[store], suspect.Blob)
		} else if uses[i] != shard.Referenced {
			continue
		}
		settled = append(settled, suspect)
	}
	return settled, nil
}

// collectUploads finds blobs that were never committed, which only their store
// knows of. It lists each stretch of time twice: soon, so that a discarded
// branch's leftovers go with it, and once every shard has sealed it, for good.
func (x *Index) collectUploads(ctx context.Context, space Space, store *blob.Store, statuses []*status) error {
	c := &x.collector
	done := time.UnixMilli(statuses[branch.MainShard].Meta.Listed[space])
	sealed := statuses[0].Meta.Sealed
	for _, s := range statuses {
		sealed = min(sealed, s.Meta.Sealed)
	}
	if c.open[space] == nil {
		c.open[space] = map[blob.ID]bool{}
	}
	open := c.open[space]
	if err := x.deleteLeftovers(ctx, store, slices.Collect(maps.Keys(open)), open); err != nil {
		return err
	}
	sweep := func(from, to time.Time) error {
		var batch []blob.ID
		for id, err := range store.List(ctx, from, to) {
			if err != nil {
				return err
			}
			batch = append(batch, id)
			if len(batch) == blobBatch {
				if err := x.deleteLeftovers(ctx, store, batch, open); err != nil {
					return err
				}
				batch = batch[:0]
			}
		}
		return x.deleteLeftovers(ctx, store, batch, open)
	}
	if expired := time.UnixMilli(sealed); expired.After(done) {
		if err := sweep(done, expired); err != nil {
			return err
		}
		listed := shard.Listed{Space: byte(space), Before: expired.UnixMilli()}
		if _, err := x.apply(ctx, branch.MainShard, shard.Command{Listed: &listed}); err != nil {
			return err
		}
		done = expired
	}
	if err := c.audits[space].step(ctx, x, store); err != nil {
		return err
	}
	if c.listed[space].After(done) {
		done = c.listed[space]
	}
	if recent := time.Now().Add(-min(listLag, x.config.UploadLife/4)).Truncate(time.Millisecond); recent.Sub(done) > x.config.UploadLife/listsPerUploadLife {
		if err := sweep(done, recent); err != nil {
			return err
		}
		c.listed[space] = recent
	}
	return nil
}

// deleteLeftovers deletes those of ids that are garbage, and notes in open those that may yet be.
func (x *Index) deleteLeftovers(ctx context.Context, store *blob.Store, ids []blob.ID, open map[blob.ID]bool) error {
	for batch := range slices.Chunk(ids, blobBatch) {
		batch, err := x.uncommitted(ctx, batch, open)
		if err != nil {
			return err
		}
		uses, err := x.judge(ctx, batch)
		if err != nil {
			return err
		}
		var garbage []blob.ID
		for i, id := range batch {
			if uses[i] == shard.Unused {
				garbage = append(garbage, id)
			}
		}
		if err := store.Delete(ctx, garbage); err != nil {
			return err
		}
		for i, id := range batch {
			delete(open, id)
			if uses[i] == shard.Open || uses[i] == shard.Stirred {
				open[id] = true
			}
		}
	}
	return nil
}

// uncommitted leaves out, of ids and of open, the blobs to which their owner's
// shard has a reference. That is nearly all, and no other shard need hear of them.
func (x *Index) uncommitted(ctx context.Context, ids []blob.ID, open map[blob.ID]bool) (rest []blob.ID, _ error) {
	shares := x.byHome(ids)
	replies, err := eachShard(x, func(id branch.ShardID) (*probeReply, error) {
		if shares[id] == nil {
			return new(probeReply), nil
		}
		return probe.call(ctx, x, id, &probeRequest{shares[id], shard.Latest})
	})
	if err != nil {
		return nil, err
	}
	for home, reply := range replies {
		for i, use := range reply.Uses {
			if id := shares[home][i]; use == shard.Referenced {
				delete(open, id)
			} else {
				rest = append(rest, id)
			}
		}
	}
	return rest, nil
}

// byHome deals blobs out to their owners' shards.
func (x *Index) byHome(ids []blob.ID) [][]blob.ID {
	shares := make([][]blob.ID, 1+x.config.Shards)
	for _, id := range ids {
		home := branch.Home(id.Owner(), x.config.Shards)
		shares[home] = append(shares[home], id)
	}
	return shares
}

type probeRequest struct {
	Blobs []blob.ID
	Since branch.Version
}

type probeReply struct {
	Version branch.Version
	Uses    []shard.Use
}

var probe = onAnyCopy("probe", func(r *replica, ctx context.Context, req *probeRequest) (*probeReply, error) {
	now, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return &probeReply{now.version(), now.Probe(req.Blobs, req.Since)}, nil
})

// Needed returns those of the blobs to which something refers, or yet may.
func (x *Index) Needed(ctx context.Context, ids []blob.ID) (map[blob.ID]bool, error) {
	needed := map[blob.ID]bool{}
	for batch := range slices.Chunk(ids, blobBatch) {
		uses, err := x.judge(ctx, batch)
		if err != nil {
			return nil, err
		}
		for i, use := range uses {
			needed[batch[i]] = use != shard.Unused
		}
	}
	return needed, nil
}

// judge returns shard.Unused for each blob that nothing can refer to again, and no reader has pinned.
//
// One look at each shard is not enough, since a reference can be copied into a
// shard that has been looked at, and released in one that has not. So it looks
// twice, the second time for any reference since the first. If it finds none,
// no shard had one at the instant between the two rounds.
func (x *Index) judge(ctx context.Context, ids []blob.ID) ([]shard.Use, error) {
	uses := make([]shard.Use, len(ids))
	since := slices.Repeat([]branch.Version{shard.Latest}, 1+x.config.Shards)
	for range 2 {
		var unused []blob.ID
		var places []int
		for i, use := range uses {
			if use == shard.Unused {
				unused, places = append(unused, ids[i]), append(places, i)
			}
		}
		if len(unused) == 0 {
			break
		}
		replies, err := eachShard(x, func(id branch.ShardID) (*probeReply, error) {
			return probe.call(ctx, x, id, &probeRequest{unused, since[id]})
		})
		if err != nil {
			return nil, err
		}
		for id, reply := range replies {
			since[id] = reply.Version
			for i, use := range reply.Uses {
				if known := &uses[places[i]]; *known != shard.Referenced && use != shard.Unused {
					*known = use
				}
			}
		}
		fault.Point("index.probed")
	}
	if slices.Contains(uses, shard.Unused) {
		pinned := x.pinned(ctx)
		for i, id := range ids {
			if uses[i] == shard.Unused && pinned(id) {
				uses[i] = shard.Stirred
			}
		}
	}
	return uses, nil
}
