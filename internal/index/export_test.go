package index

import (
	"context"
	"math"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

var forgetChanges = onLeader("forget-changes", func(r *replica, ctx context.Context, _ *struct{}) (*struct{}, error) {
	now := r.applied()
	through := now.version()
	now.Close()
	if _, err := r.propose(ctx, shard.Command{Retain: &shard.Retain{Horizon: through}}); err != nil {
		return nil, err
	}
	_, err := r.propose(ctx, shard.Command{Sweep: &shard.Sweep{Forget: through}})
	return &struct{}{}, err
})

// ForgetChanges does to a view's shard what changeLife with no cut does.
func (x *Index) ForgetChanges(ctx context.Context, view *branch.View) error {
	_, err := forgetChanges.call(ctx, x, view.Shard, &struct{}{})
	return err
}

// YoungBytes returns how much the shards hold, counting one copy of each.
func (x *Index) YoungBytes(ctx context.Context) (sum int64, _ error) {
	statuses, err := x.statuses(ctx)
	if err != nil {
		return 0, err
	}
	for _, s := range statuses {
		sum += s.Meta.Young
	}
	return sum, nil
}

var askAnyCopy = onAnyCopy("stalled-unless-leading", func(r *replica, ctx context.Context, _ *struct{}) (*struct{}, error) {
	if _, leading := r.group.Leading(); leading {
		return &struct{}{}, nil
	}
	return nil, r.group.WaitApplied(ctx, math.MaxUint64)
})

// AskWhileBehind makes a call that any copy of main's shard may answer, and for which all but the leader's are too far behind.
func (x *Index) AskWhileBehind(ctx context.Context) error {
	_, err := askAnyCopy.call(ctx, x, branch.MainShard, &struct{}{})
	return err
}

// FillSettling takes all of a shard's room for settles, until the result is called.
func (x *Index) FillSettling(ctx context.Context, id branch.ShardID) (release func(), err error) {
	room := x.replica(id).settling
	return func() { room.Release(settlingRoom) }, room.Acquire(ctx, settlingRoom)
}

// HasTail reports whether this node's copy has one for a branch.
func (x *Index) HasTail(view *branch.View) bool {
	return x.replica(view.Shard).tailCost(view.Branch) > 0
}
