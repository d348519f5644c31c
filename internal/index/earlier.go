package index

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// unrepeatedBranches bounds Index.unrepeated.
const unrepeatedBranches = 1 << 16

// Leave is Fence for a branch whose handle has moved. Its requests are remembered until ForgetHandles.
func (x *Index) Leave(ctx context.Context, view *branch.View) error {
	_, err := x.apply(ctx, view.Shard, shard.Command{Fence: []branch.ID{view.Branch}, LeftBy: view.Handle()})
	return err
}

// ForgetHandles lets go of what Leave has kept for handles that have since been discarded.
func (x *Index) ForgetHandles(ctx context.Context, handles []branch.ID) error {
	for batch := range slices.Chunk(handles, branchBatch) {
		_, err := eachShard(x, func(id branch.ShardID) (branch.Version, error) {
			if id == branch.MainShard {
				return 0, nil
			}
			return x.apply(ctx, id, shard.Command{ForgetHandles: batch})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Earlier returns ErrApplied, and any answer, if a request took effect before its handle moved to the view's branch. The
// earlier branches were fenced before anybody could use this one, so what they know can no longer change.
func (x *Index) Earlier(ctx context.Context, view *branch.View, attempt Attempt) ([]byte, error) {
	if view.Succeeds == 0 {
		return nil, nil
	}
	if _, unrepeated := x.unrepeated.GetIfPresent(view.Branch); unrepeated && !attempt.Repeat {
		return nil, nil // only its repeat can have overtaken a first attempt
	}
	replies, err := eachShard(x, func(id branch.ShardID) (*shard.Earlier, error) {
		if id == branch.MainShard {
			return &shard.Earlier{}, nil
		}
		return fetchEarlier.call(ctx, x, id, &shard.Query{Branch: view.Handle(), Request: string(attempt.Request[:])})
	})
	if err != nil {
		return nil, err
	}
	repeated := false
	for _, reply := range replies {
		if reply.Applied {
			return reply.Answer, ErrApplied
		}
		repeated = repeated || reply.Repeated
	}
	if !repeated {
		x.unrepeated.Set(view.Branch, struct{}{})
	}
	return nil, nil
}

var fetchEarlier = onAnyCopy("earlier", func(r *replica, ctx context.Context, q *shard.Query) (*shard.Earlier, error) {
	now, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return new(now.Earlier(q.Branch, q.Request)), nil
})
