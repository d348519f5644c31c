package reclaim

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
	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// dropBatch is the number of branches deleted in one step.
	dropBatch    = 500
	fenceBatch   = 10_000 // few enough for fenceTimeout
	fenceTimeout = 5 * time.Second
)

// Discard removes the named branches, and returns once no store will serve them.
func (r *Reclaimer) Discard(ctx context.Context, request *manifest.Request, names []string, descendants bool) error {
	outcome, err := r.Manifest.Do(ctx, manifest.Command{Request: request, Discard: names, Descendants: descendants})
	// Wait for every discard so far on these servers: another call may have taken one of the names.
	for _, host := range append([]branch.HostID{branch.MainHost}, outcome.Hosts...) {
		if err == nil {
			wait, _ := r.fencing.LoadOrStore(host, &share.Round{})
			err = wait.(*share.Round).Do(ctx, func(ctx context.Context) error { return r.Manifest.AwaitFences(ctx, host) })
			if err != nil {
				return branch.ErrUnavailable.Withf("the branches are discarded, but not every store has heard yet: %v", err)
			}
		}
	}
	return err
}

// fence waits for discards on one server, and retires those that have gathered in one step.
func (r *Reclaimer) fence(ctx context.Context, host branch.HostID) error {
	var views []*branch.View
	if err := r.Manifest.Await(ctx, func(s *manifest.State) bool { views = s.UnfencedOn(host); return len(views) > 0 }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	fault.Point("reclaim.discarded")
	for _, view := range views {
		if view.IsReal() {
			r.recorded.Store(view.Database.Real, host)
		}
	}
	ids, err := inEveryStore(ctx, host, views[:min(len(views), fenceBatch)], r.Rows.Fence, r.Index.Fence)
	if err != nil {
		return err
	}
	fault.Point("reclaim.fenced")
	_, err = r.Manifest.Do(ctx, manifest.Command{Fenced: ids})
	return err
}

// drop deletes the branches on which nothing depends. A server that fails keeps only its own, and their ancestors.
func (r *Reclaimer) drop(ctx context.Context) error {
	var views []*branch.View
	var ended []branch.ID // handles that had moved
	r.Manifest.Read(func(s *manifest.State) {
		views = s.Unneeded()
		for _, view := range views {
			if view.Succeeds != 0 && s.Holder(view.Handle()).ID == 0 {
				ended = append(ended, view.Handle())
			}
		}
	})
	if err := r.Index.ForgetHandles(ctx, ended); err != nil {
		return err
	}
	failures := map[branch.HostID]error{}
	for batch := range slices.Chunk(views, dropBatch) {
		byHome := map[branch.HostID][]*branch.View{}
		for _, view := range batch {
			byHome[view.Host] = append(byHome[view.Host], view)
		}
		var dropped []branch.ID
		var mu sync.Mutex
		var dropping sync.WaitGroup
		for host, views := range byHome {
			dropping.Go(func() {
				ids, err := inEveryStore(ctx, host, views, r.Rows.Drop, r.Index.Drop)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					failures[host] = err
				} else {
					dropped = append(dropped, ids...)
				}
			})
		}
		dropping.Wait()
		if dropped == nil {
			continue
		}
		fault.Point("reclaim.dropped")
		slices.Sort(dropped)
		slices.Reverse(dropped) // children first
		if _, err := r.Manifest.Do(ctx, manifest.Command{Forget: dropped}); err != nil {
			return err
		}
	}
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

// inEveryStore applies one step to the branches in their home and in their shards, all at once.
func inEveryStore(
	ctx context.Context, home branch.HostID, views []*branch.View,
	inRows func(context.Context, branch.HostID, []branch.ID) error,
	inShard func(context.Context, branch.ShardID, []branch.ID) error,
) ([]branch.ID, error) {
	ids := make([]branch.ID, len(views))
	byShard := map[branch.ShardID][]branch.ID{}
	for i, view := range views {
		ids[i] = view.Branch
		byShard[view.Shard] = append(byShard[view.Shard], view.Branch)
	}
	var group errgroup.Group
	group.Go(func() error { return mishap.Contain(func() error { return inRows(ctx, home, slices.Clone(ids)) }) })
	for shard, ids := range byShard {
		group.Go(func() error { return mishap.Contain(func() error { return inShard(ctx, shard, ids) }) })
	}
	return ids, group.Wait()
}
