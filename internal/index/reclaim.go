package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// changeLife is how long a shard remembers who wrote what, and request ids.
const changeLife = 5 * time.Minute

// mainsSweepKeys keeps each sweep of main's shard, for which main's writers wait, to about the time of a write.
const mainsSweepKeys = 96

// branchBatch bounds the branches in one command.
const branchBatch = 1024

type status struct {
	Version branch.Version
	Meta    shard.Meta
}

var fetchStatus = onAnyCopy("status", func(r *replica, ctx context.Context, _ *struct{}) (*status, error) {
	now, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return &status{now.version(), now.Meta()}, nil
})

func (x *Index) statuses(ctx context.Context) ([]*status, error) {
	return eachShard(x, func(id branch.ShardID) (*status, error) { return fetchStatus.call(ctx, x, id, &struct{}{}) })
}

// Versions returns each shard's version, which no later cut precedes.
func (x *Index) Versions(ctx context.Context) (map[branch.ShardID]branch.Version, error) {
	statuses, err := x.statuses(ctx)
	if err != nil {
		return nil, err
	}
	versions := map[branch.ShardID]branch.Version{}
	for id, s := range statuses {
		versions[branch.ShardID(id)] = s.Version
	}
	return versions, nil
}

// MainsHorizon returns the version of main's shard from which every cut is intact.
func (x *Index) MainsHorizon(ctx context.Context) (branch.Version, error) {
	status, err := fetchStatus.call(ctx, x, branch.MainShard, &struct{}{})
	if err != nil {
		return 0, err
	}
	return status.Meta.Horizon, nil
}

// Usage counts every version but main's current ones, and the sizes of the blobs
// that they keep or that have yet to be deleted. One that several versions share is counted once.
func (x *Index) Usage(ctx context.Context) (map[Space]branch.Usage, error) {
	statuses, err := x.statuses(ctx)
	if err != nil {
		return nil, err
	}
	usage := map[Space]branch.Usage{}
	for _, s := range statuses {
		for space := Files; space <= Uploads; space++ {
			sum, more := usage[space], s.Meta.Usage[space]
			usage[space] = branch.Usage{Versions: sum.Versions + more.Versions, Bytes: sum.Bytes + more.Bytes + s.Meta.Undeleted[space]}
		}
	}
	return usage, nil
}

// Fence makes Read and Update of the shard's branches return ErrDiscarded, for
// ever. Their cuts can still be read.
func (x *Index) Fence(ctx context.Context, id branch.ShardID, branches []branch.ID) error {
	for batch := range slices.Chunk(branches, branchBatch) {
		if _, err := x.apply(ctx, id, shard.Command{Fence: batch}); err != nil {
			return err
		}
	}
	return nil
}

// Drop deletes every version of fenced branches on which nothing depends.
func (x *Index) Drop(ctx context.Context, id branch.ShardID, branches []branch.ID) error {
	for batch := range slices.Chunk(branches, branchBatch) {
		if _, err := x.apply(ctx, id, shard.Command{Drop: batch}); err != nil {
			return err
		}
	}
	fault.Point("index.dropped")
	_, err := prune.call(ctx, x, id, &pruneRequest{})
	return err
}

// Prune deletes the closed versions that retention lets go, in all shards.
func (x *Index) Prune(ctx context.Context, retention *branch.Retention) error {
	requests := make([]pruneRequest, 1+x.config.Shards)
	for id, cuts := range retention.Cuts {
		req := &requests[branch.Home(id, x.config.Shards)]
		oldest := shard.Latest
		for _, cut := range cuts {
			req.Cuts = append(req.Cuts, shard.Cut{Branch: id, At: cut.Index})
			oldest = min(oldest, cut.Index)
		}
		if retention.Retired[id] {
			req.Retired = append(req.Retired, shard.Retire{Branch: id, Oldest: oldest})
		}
	}
	main := &requests[branch.MainShard]
	for _, revert := range retention.Reverts {
		narrow := shard.Narrow{Before: revert.Before.Index, After: revert.After().Index, Wide: !revert.Known}
		for _, key := range revert.Around {
			narrow.Around = append(narrow.Around, keyOf(Files, key))
		}
		main.Reverts = append(main.Reverts, narrow)
	}
	_, err := eachShard(x, func(id branch.ShardID) (*struct{}, error) {
		requests[id].Horizon = retention.Horizon.Index[id]
		return prune.call(ctx, x, id, &requests[id])
	})
	return err
}

// pruneRequest is one shard's part of a Retention. The zero value releases nothing.
type pruneRequest struct {
	Horizon branch.Version
	Cuts    []shard.Cut
	Retired []shard.Retire
	Reverts []shard.Narrow
}

var prune = onLeader("prune", func(r *replica, ctx context.Context, req *pruneRequest) (*struct{}, error) {
	r.reigning() // so that a quiet shard's first write does not wait for it
	if err := r.endLapsed(ctx); err != nil {
		return nil, err
	}
	now := r.applied()
	var commands []shard.Command
	if req.Horizon != 0 {
		if plan := now.PlanRetain(req.Horizon, req.Cuts, req.Reverts...); plan != nil {
			commands = append(commands, shard.Command{Retain: plan})
		}
	}
	for _, retire := range req.Retired {
		if now.NeedsRetiring(&retire) {
			commands = append(commands, shard.Command{Retire: &retire})
		}
	}
	sweep := r.marks.sweep(now.version(), r.index.config.UploadLife)
	if r.home.Shard == branch.MainShard {
		sweep.Keys = mainsSweepKeys
	}
	if len(commands) > 0 || now.NeedsSweep(sweep) {
		commands = append(commands, shard.Command{Sweep: sweep})
	}
	now.Close()
	for _, command := range commands {
		for more := true; more; {
			result, err := r.propose(ctx, command)
			if err != nil {
				return nil, err
			}
			more = result.More
			fault.Point("index.prune")
		}
	}
	return &struct{}{}, nil
})

// marks remembers where a shard's log and the wall clock stood at past instants.
// Ages are measured on the monotonic clock, so a jump of the wall clock neither
// forgets changes early nor seals the future.
type marks struct {
	mu   sync.Mutex
	past []mark // oldest first
}

type mark struct {
	at      time.Time
	version branch.Version
}

// sweep returns the Sweep that expires old changes and uploads.
func (m *marks) sweep(version branch.Version, uploadLife time.Duration) *shard.Sweep {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if len(m.past) == 0 || now.Sub(m.past[len(m.past)-1].at) >= min(changeLife, uploadLife)/16 {
		m.past = append(m.past, mark{now, version})
	}
	for len(m.past) > 1 && now.Sub(m.past[1].at) >= max(changeLife, uploadLife) {
		m.past = m.past[1:]
	}
	sweep := &shard.Sweep{Recent: true}
	for _, old := range m.past {
		if now.Sub(old.at) >= changeLife {
			sweep.Forget = old.version
		}
		if now.Sub(old.at) >= uploadLife && old.at.UnixMilli() <= now.Add(-uploadLife).UnixMilli() {
			sweep.Seal = old.at.UnixMilli()
		}
	}
	return sweep
}
